# 51. A device that was revoked while the authority was being replaced got back in

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A phone had its certificate from the new authority, and was revoked with the old one. It
linked again once hubs stopped trusting the old one.

**Cause.** Nodes forget the revocations of an authority that they no longer trust, and the successor inherited
only the list of hubs.

**Fix.** The old ledger records where its successor is, and each revocation is made in both, the successor's
first. The successor also refuses every key and name that the old one has revoked. If it is gone, `revoke`
fails until given `--no-successor`. An `Authority` whose folder now holds another refuses to sign.

**Cost.** A replacement that was begun with 0.5.0 has no such record, so its operator must revoke in both
folders.

**What failed.** Nothing was tried in vain. Having nodes keep the old authority's revocations was rejected: a
box enrolled later would lack them, and a thief with the old key could shut devices out for good.

**Test.** `tests/secure/test_succession.py`. Its script passes on an installed build.
