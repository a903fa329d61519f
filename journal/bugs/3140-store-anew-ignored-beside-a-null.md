# 3140. `if_erased` is ignored beside a null

**Status:** fixed

**Found by:** an independent tester, with `store/store_anew_is_ignored_beside_a_null`

**How it showed.** Three erased observations came again with `if_erased: "store"` and a null exit. None was stored.

**Cause.** An object that is not exactly as documented is read by a second path, which accepted four fields and dropped them.

**Fix.** Both paths read `if_erased`, `repeat`, `map_told` and `logged_road`.

**Cost.** A bad value of one of them is now refused, where it was ignored.

**Test.** `tests/store/test_exact_erases.py::test_how_to_treat_a_row_is_read_beside_any_field`
