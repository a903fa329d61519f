# 1205. A keeper that was passed over went on pooling a replaced answer

**Status:** fixed

**Found by:** the random schedules, with `23033 --most-boxes 40 --sleep --routes`

**How it showed.** A box was blocked from the others, with gaps of under a second. It pooled an answer 12 s after the change, though the phone could reach it throughout.

**Cause.** A phone looks for another side only if its entry calls a hub absent. The gaps kept this one present, and the receipt came at once, since it was
already being passed over.

**Fix.** The entry names such keepers before the receipt, and the phone gives them its changes.

**Cost.** One brief link for each phone with a change, while a keeper is passed over and the entry has time. Phones of 0.7.0 only ping it.

**What failed.** Counting it as absent was rejected on paper, since askers would then label for two minutes.

**Test.** `tests/deposits/test_blocks.py::test_a_phone_tells_a_keeper_that_is_passed_over_of_a_change_that_has_its_receipt`
