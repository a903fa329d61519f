"""The lab's public names, for scripts. The code is in `hivewise.lab.run`."""
