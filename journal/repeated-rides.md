# One ride, exported twice

A ride with no id is named by a digest of its fixes. A longer or rounded export therefore counted as another ride,
and three copies were enough to publish one trip.

Nobody is on two rides at once. A phone now refuses a ride whose timed legs span the middle of another ride's stored leg.
The refusal names that journey, which can be erased to make way for a better export. The check and the commit share one lock,
so copies that arrive together are caught too. A box makes no such check, since it may be sent a whole fleet's rides.

We considered storing only the part that does not overlap, and did not build it. One ride would become two journeys, and erasing either
would leave the other. The check passes over the phone's rows once for each ride. Its cost has not been measured.
