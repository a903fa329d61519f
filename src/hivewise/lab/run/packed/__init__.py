"""Many devices to a process, on the real clock and real UDP. docs/scale.md says what is left out.

dealing    which process runs which device
switch     a process's socket and event loop, with city links beneath its devices
devices    their routers, models and events
apps       their riders' questions and observations
worker     one process from start to end, which `director` keeps in step with the others
journal    what a process records
launcher   forks one machine's processes
"""
