# 346. An expert that restarted twice had others' answers labelled

**Status:** fixed

**Found by:** the independent test of the clients, files and store, as a lead

**How it showed.** In the simulator, a box restarted twice and came back with a poor offer or none. Of the
next 60 answers, all from the best device left, 21 to 27 were labelled `expert_lost`. 0.5.0 labelled 15 to 23.

**Cause.** Both dead runs kept an entry in the row. Each ask was addressed to the later of them, even after
the device had named its live run in a refusal (bug 204). And the device's answer corrected only one entry,
while the query could not visit it again for the other.

**Fix.** A run that the device named, and that has no entry, is kept. A fresh answer corrects the offers of
all the device's runs. At most 2 of the 60 are now labelled.

**Cost.** If the run that a keeper last knew has left the row, one more ask may be refused. Among runs that
all have an entry, the one last reported as present is still preferred.

**What failed.** Nothing.

**Test.** `tests/sim/test_after_restarts.py::test_a_box_that_restarts_twice_corrects_both_of_its_old_offers`.
