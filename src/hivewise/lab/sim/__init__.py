"""The shipped routing code on a simulated network, in virtual time. A seed reproduces a run."""
