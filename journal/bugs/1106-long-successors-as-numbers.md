# 1106. `ask --json` printed long `successors` as numbers

**Status:** fixed

**Found by:** the independent test of the clients and connectors, with no script

**How it showed.** JavaScript would round them to another road's id. HTTP gives strings.

**Cause.** The command had an encoder of its own, to keep the reply's `id` a number.

**Fix.** Only the `id` is an exception.

**Cost.** A program that reads successors over 2^53 now gets strings.

**Test.** `tests/client/test_printed_replies.py`
