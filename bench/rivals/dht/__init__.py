"""Every device's answers in a DHT on the fog boxes, which are also the phones' gateways.

asker -> a gateway -> a replica, unless the gateway is one, and back
"""
