# 2121. The first days of a change get the earlier time with no label

**Status:** limit

**Found by:** the list of the manual's limits

**How it showed.** For four to six days of holidays, and on the first three market days, the usual time was given with no label.

**Cause.** Nothing was said until the change was proved.

**Fix.** [A device says when its last two dates stand out](../unsettled.md), and the reply is `disputed`.

**Cost.** See there.

**Proof of what is left.** It holds alike for the start of holidays, the end of a lull and a day of the week. In each case two cities give the keeper the same input, so it gives both the same reply and label.

1. Before the first changed date, the trips are those of a city where nothing changes. Only a calendar of school holidays could tell, and there is none.
2. After one date, they are those of a city with one odd day, as for an accident, whose next day is usual. To label the first city is to label the days after every odd day. On a phone that label would also tell of one trip, which promise 3 forbids.
3. After two dates, a device has yet to publish them if under three trips wait. Anything that it changed then would rest on one or two new trips, and the checker counts that as a breach of promise 3. A commuter's step therefore comes after the second, third or fourth date.
   A day of the week with figures of its own makes steps of its own, so there it is up to four of its dates.

A change of under a quarter, or within two deviations of the road's days, or after fewer than seven dates, is not covered by this proof. There it is a matter of odds, and the journal has the labels that looser rules cost. So it is where under a third of the experts have seen the change.

**A second reader's verdict.** Steps 1 and 2 hold, so the first two dates are a limit. Step 3 does not follow from promise 3. That forbids giving away a trip's time, and a bit that says only that two dates stood out gives less than a step does.
It follows from the checker's rule of three trips, which is our own way of keeping the promise. The manual also listed small changes and few experts under this limit, though the proof leaves them out. All three are now [bug 2160](2160-later-dates-of-a-change.md).

**Two other lines of the manual's limits** were read later. One says that a slow week looks like a lasting change for six usual days, and one that a day of the week needs three to seven dates.
Neither has a proof. Steps 1 and 2 cover only the first two dates, of the return or of that day. The rest is the model's choice of odds, which is measured [for weeks](501-an-odd-week.md) and [for days](../weekdays.md). Where those dates have no label, that is bug 2160.

**Test.** `tests/model/test_unsettled.py` asserts the very days of the proof.
