# 3190. The TypeScript `ask` throws for `explain`

**Status:** fixed

**Found by:** an independent tester, in `clients/typescript_ask_refuses_explain`

**How it showed.** A question with `explain` got status 400.

**Cause.** `ask` uses `ask-many`, which lacked the field.

**Fix.** `ask-many` takes `explain`, and the client's types have it and `steps`.

**Cost.** A box of 0.9.0 still refuses it.

**Test.** `test_each_call_goes_to_one_box_and_ends_in_time_as_boxes_fail` in `tests/installs/test_typescript.py`.
