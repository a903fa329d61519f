# 3148. A malformed request is logged with its content

**Status:** fixed

**Found by:** an independent tester, with `store/malformed_request_is_logged_whole`

**How it showed.** A box's log had a rider's address, road and time, and a phone's had GPS fixes.

**Cause.** aiohttp logs the line that it cannot parse.

**Fix.** The server's logger drops those errors. The caller still gets 400, with the cause.

**Cost.** The log does not show such requests at all.

**Test.** `tests/client/test_malformed_requests.py`
