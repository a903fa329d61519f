"""An index in a Kademlia DHT on the fog boxes, followed by asking the expert."""
