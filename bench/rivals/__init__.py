"""Other designs for the same job, as routers that run in the same node, lab and checker."""
