"""The enrolment service, `hivewise ca serve`. A node's side of it is in `node/enrolling.py`.

tokens.py     what the app's backend signs
register.py   the phones that the service has signed, and the keys that it has retired
gaps.py       whether the register may have lost a phone
orders.py     what the authority has told the service
retiring.py   which keys are shut out, and the lists that say so
issuer.py     who gets a certificate, and what else a node is told
server.py     HTTP, and following the service's other copies
"""
