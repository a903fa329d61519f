# 1400. A table became whole without the deposits that it had passed over

**Status:** fixed

**Found by:** a reading of the code for bug 1212, and then a story

**How it showed.** Two of three boxes were installed again, and gave a phone a receipt. All three then started together. The third had no deposits of its own, and took its table for whole without that phone's.

**Cause.** A keeper passes over the figures of a fellow that has another [origin](../origins.md) and is not whole, and its pulls move on. It pulled from the start again only after cutting deposits down.
With none to cut, it just took the origin once the fellow was whole.

**Fix.** It notes the zones in which it has passed over a fellow's figures, and pulls anew as soon as it may merge one of them, for whatever reason.

**Cost.** One more pull of all records' numbers, when two origins become one.

**What failed.** Nothing.

**Test.** `tests/deposits/test_forgetting.py::test_a_table_with_nothing_to_cut_down_fetches_what_it_passed_over_before_it_gave_way`
