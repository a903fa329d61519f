"""Request and reply through a NATS server, beside which a directory holds every device's answers.

asker -> NATS -> the directory, and back
"""
