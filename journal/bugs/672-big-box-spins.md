# 672. A box that knows 40,000 roads spins

**Status:** fixed

**Found by:** the independent test of real sizes

**How it showed.** On crowded cores over 14,000 zones had no receipt after a minute, and about half of the box's replies
were late.

**Cause.** It gave its own intake every record at once, and again each 9 s. The intake went over all of them eight times
a second.

**Fix.** A box's records go through [the pacer](../pacing.md) too. A tick looks at no more than 1,200 records that have
news and 400 others. In one run on real nodes no zone lacked a receipt after a minute, and the box then used a tenth of
a core.

**Test.** `test_a_box_with_many_zones_looks_at_few_in_a_turn_though_none_gets_a_receipt` in
`tests/deposits/test_pacing.py`.
