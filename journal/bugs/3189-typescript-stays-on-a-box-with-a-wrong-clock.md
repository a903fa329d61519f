# 3189. The TypeScript client throws for ever at a box whose clock is ahead

**Status:** fixed

**Found by:** an independent tester, in `clients/typescript_stays_on_a_box_with_a_wrong_clock`

**How it showed.** One box of four took each fresh token for expired, and about a quarter of the clients threw at every call.

**Cause.** The client left a box only from status 500 on.

**Fix.** That of [bug 3403](3403-typescript-stays-on-a-suspended-box.md). Only 400, 413 and 429 blame the request.

**Cost.** The call that meets such a box still throws. A token that has truly expired moves the client to another box.

**Test.** `test_it_leaves_a_ready_box_that_refuses_through_its_own_trouble` in `tests/installs/test_typescript.py`, which tries every reason.
