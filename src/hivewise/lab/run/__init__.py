"""A world played on real sockets, in real time, on one machine or several. Start at `runner`.

plan      who runs which device, on which machine
packed    hosts many devices in each process, where `lab.cluster` gives each its own
lives     reads what either kind of host recorded
gather    makes one run of that, with the machines that were lost
slices    the same for a world in parts, a slice of the map at a time
"""
