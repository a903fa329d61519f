# 10. A hub repeated a reply by its id alone, whatever the road

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Forked workers drew the same ids, and 680 of 1,000 answers were another road's, vouched
for.

**Cause.** The app's id went into the network as it was. Hubs remember replies by it, and every node matches
replies and pending queries by it.

**Fix.** The asker's node XORs the id with 63 random bits of its own, so no app's choice makes two queries
alike. The bits travel as `salt`, and the lab still records visits under the app's id.

**Cost.** A field of the wire, and up to 14 bytes a query and an ask.

**What failed.** Keying the hub's memory by id, road and sender was rejected on paper: a late reply would
still match the asker's next question, and the same question would get a reply 11 s old.

**Test.** `tests/routing/test_query_ids.py`. `clients/forked_workers_swap_answers` passes on an installed
build.
