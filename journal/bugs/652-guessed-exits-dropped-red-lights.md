# 652. Exits that were guessed from a log of several cars dropped half of the red lights

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** With twelve cars an hour and no `journey`, each road was right, but the route took 327 s for 437.

**Cause.** A leg got an exit only if the very next row was the same car's. So mostly quick legs had one, and the turn's figures were theirs.

**Fix.** The next leg is the one that begins at its junction within 2 s of its end, whatever rows lie between.

**Cost.** In a dense log, a car that left by a road that is not logged may take another car's exit.

**What it missed.** Denser logs, and rows on a beat: [737](737-usual-traffic-lowers-a-route.md).

**Test.** `tests/rides/test_minutes.py`
