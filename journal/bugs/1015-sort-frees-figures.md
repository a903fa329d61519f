# 1015. Erased figures stayed in the blocks that a sort had freed

**Status:** fixed

**Found by:** the third independent test of the operator's tools

**How it showed.** All 20 erased records were on the raw disk 65 s after their receipt.

**Cause.** The old file was freed as it was.

**Fix.** It is overwritten first, unless a backup has a hard link to it.

**Cost.** A sort writes twice as much.

**What failed.** Nothing. A kill between the rename and the overwriting still frees them.

**Test.** `tests/deposits/test_shelf.py::test_a_sort_leaves_no_value_in_the_blocks_that_it_frees`.
