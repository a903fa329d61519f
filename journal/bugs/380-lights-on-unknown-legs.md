# 380. Unknown short legs made a route's interval far too wide

**Status:** fixed

**Found by:** the independent test of the model's fixes, third pass

**How it showed.** A route of 20 legs of 60 m, 8 of them unknown, got 124 to 291 s. 0.5.0 gave 124 to 186, and real trips
took 126 to 161.

**Cause.** The fix of bug 247 allowed for a red light on every short leg that is filled from the map, even where the route's
known legs had none.

**Fix.** It allows for one only as far as the known legs have frequent stops, or too few trips to tell. On a like route with
no lights, `high_s` is 114 s, against 233 before and 115 in 0.5.0. Where one trip in 20 stops, it is 190, against 267 and 177.

**Cost.** If no leg is known, the route allows for one light in all: 207 s, against 358 before and 190 in 0.5.0. If every one of
those 20 unknown legs has a light, the interval covers 4%, against 51% before and 3% in 0.5.0. Such a trip is `degraded`.

**What failed.** Taking the allowance out. A sole rider's routes over lights that are mostly red then covered 64%.

**Test.** `tests/model/test_routes.py::test_unknown_short_legs_get_lights_as_the_known_legs_have`. The finder's script was
lost, so the figures are of a case rebuilt from its description.
