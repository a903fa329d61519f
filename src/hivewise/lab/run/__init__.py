"""A world played on real sockets, in real time, on one machine or several.

`cluster` gives each device a process, and `packed` puts many in each. The modules here serve both.
"""
