# 1840. A handover waited out a back-off whose cause had ended

**Status:** fixed

**Found by:** a story of a list that doubles twice over slow links

**How it showed.** One former keeper held its table for 15 s after every heir had caught up. The others held theirs for 3 to 6 s.

**Cause.** A keeper fetches from one fellow at a time, and leaves the others' pages unused. Each such pull doubles the wait for the next, up to 16 s.
An heir that had spent a minute on one fetch therefore had everything, but did not say so to the former keeper until that wait was over.

**Fix.** When the last page of a fetch is in, the waits of the fellows that it put off begin anew. That table now goes after 6 s.

**Cost.** At most a few more pulls from each such fellow, after each whole fetch.

**Test.** `test_a_list_that_doubles_twice_over_slow_links_loses_nothing`, in `tests/deposits/test_handover.py`
