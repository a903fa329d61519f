# 3175. A line whose parts do not meet is driven to and fro

**Status:** fixed

**Found by:** an independent tester, in `field/line_in_parts_is_driven_to_and_fro`

**How it showed.** A `MultiLineString` with every other part reversed gave 764 s for 402, with no label.

**Cause.** The parts were strung together unchecked.

**Fix.** A part that begins over 30 m from the end of the last is refused, by its number.

**Cost.** So is a line with a true gap between its parts. As one `LineString` it is taken as before.

**Test.** `tests/rides/test_doubts.py`.
