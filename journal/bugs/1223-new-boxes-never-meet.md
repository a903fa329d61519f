# 1223. Two boxes that were added on two sides of a cut never meet

**Status:** fixed

**Found by:** the random schedules, with `841063 --most-boxes 10 --sleep`

**How it showed.** The two were then cut off together. A phone erased its trips at one, and the other served them for 17 s, until the cut ended.

**Cause.** Neither knew the other's address, and every box and seed that did was out of reach. A phone that reached both took them for two sides, and carried only the newer list across.

**Fix.** A phone that reaches several sides gives each its roster. A box that lacks two thirds pings the addresses of up to eight seats that it has never heard of. The handshake shows who is there.

**Cost.** One roster for each side. An enrolled phone can have such a box ping addresses of its choice, within the box's usual 24 pings a second. With no phone that knows both, they still cannot meet.

**What failed.** Nothing.

**Test.** `tests/deposits/test_new_boxes_apart.py`
