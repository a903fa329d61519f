# 1820. A phone that reaches only a very slow box is missed with no label

**Status:** open

**Found by:** the schedules with a sick box

**How it showed.** One box's packets take 1.5 s each way for 14 s, and some phones are blocked from every other box. In 25003, 25066 and 25077 their receipts are late.
In 25066 a box also gives a poorer answer with no label.

**Cause.** No handshake ends over a round trip of 3 s, so the phone gets no link. The slow box can warn the phones that ask it, but boxes that ask do not label for it.

**Fix.** None yet.

**What failed.** The schedules were first changed to strand no phone on a slow box, and the case was put under [limit 85](85-labels-assumed-away.md). A second reader undid that.
That proof needs every packet of the expert to be lost. Here they all arrive within 1.5 s, and the grace is 10 s.

Raising `DIAL_TIMEOUT_S` from 3 to 8 s changed none of the three verdicts.

**Test.** Those three schedules, in `tests/known/schedules.toml`
