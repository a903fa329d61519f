"""What an app and its own node say to each other. Both the client and the node import it."""
