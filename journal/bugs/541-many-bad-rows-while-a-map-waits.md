# 541. While a new map waited for its reload, over 100 bad rows stopped an import

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** Of 4,000 rows, 3% were impossible. None of the 3,878 good ones was stored, and no line was named.
0.5.0 stores them. Also, the last 30 rows of a log of 5,030, which were on a new road, were refused, as in 0.5.0.

**Cause.** With another map on the disk, the command leaves the node to judge the rows (149). The node named one bad
row a call, and the command gave up after 100 calls. A last, short batch of new roads alone looked like wrong ids.

**Fix.** The node names all of a batch's bad rows to the command at once, so there is no limit to reach.
Where the command does not know the map, a short rest goes with the batch before it.

**Cost.** A batch with bad rows is sent twice. While a map waits, a whole batch of 5,000 rows on new roads alone
is still taken for wrong ids, and named. Otherwise that takes 50,000.

**What failed.** Nothing.

**Test.** `tests/client/test_import_counts.py::test_any_number_of_bad_rows_is_named_while_a_new_map_waits`, and the
two below it.
