# 1480. The enrolment service logs a traceback for a caller that it has just closed

**Status:** fixed

**Found by:** CI

**How it showed.** With 200 silent callers and room for 42, the service's log sometimes had `RuntimeError: Connection closed`. No call was lost. 60 such crowds in a row gave 5 tracebacks.

**Cause.** aiohttp starts a handler one round of the loop after it has parsed the request's head. If the listener closed the connection in that round, to make room, aiohttp had no request to cancel. The handler's read then raised `RuntimeError`, where the service expects `ConnectionError`.

**Fix.** The service looks for the connection before it reads. A node's API did so already. 180 crowds then gave no traceback.

**Cost.** None.

**Test.** `tests/enrolment/test_hanging_up.py` closes a caller in each of the 20 rounds after its request.
