# 906. A box with a large CSV map starts late

**Status:** limit

**Found by:** the independent test of the operator's tools

**How it showed.** With 500,000 roads it took [5.4 s](../outside-scripts.md), where 5 s is promised. Its late replies during a reload are bug 566.

**Cause.** A node's first start on a CSV builds a map from it. That takes 6 to 9 s of processor time for a million roads. Later starts use the built map.

**Fix.** None was needed at that size. In four runs of the finder's script on a crowded machine, the box was ready in 3.5 to 4.8 s, and a phone in 2.9 to 4.7 s. With a million roads they took 8.5 and 8.2 s.

No design can bound that. The last row of the file may add a zone or change the map's digest, so a node can neither join nor place one zone until it has read them all, and a map may have 16 million.
`hivewise map build` does the reading ahead of time.

**Test.** `tests/editions/test_new_editions.py::test_a_csv_is_read_once_and_no_node_s_loop_goes_over_a_whole_map`
