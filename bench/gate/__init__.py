"""The queue behind `make test`, `make check` and `.ci/run`."""
