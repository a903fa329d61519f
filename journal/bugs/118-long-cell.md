# 118. A cell of over 131,072 characters stopped an import

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** The message blamed a quote.

**Cause.** The `csv` module has a limit of its own.

**Fix.** It is raised to the limit for a line.

**Cost.** That limit is the process's, so it rises in an app that embeds a node too.

**What failed.** Nothing.

**Test.** `tests/files/test_observation_files.py::test_a_cell_may_be_as_long_as_a_line`. Its script passes on
an installed build.
