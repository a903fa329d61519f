# 803. Handing zones over swamped slow boxes after a mass wipe

**Status:** fixed

**Found by:** the fault schedules, before the fix for bug 706 was released

**How it showed.** Of 79 slow boxes, 49 were wiped. One of the last 188 questions got a good answer, and pulls brought over 100 MB every 10 s, for good.

**Cause.** Each box had stood in for most zones. It asked every keeper of each to pull its whole log, every second. A page that could not be
fetched at once was pulled again.

**Fix.** A stand-in hands each zone to one keeper, and holds mere live offers for 20 s. A hub that is behind names the zones that it wants. Pulls that get nowhere
back off to 16 s, and a hub pulls from at most four a second that share no zone with it. They now bring 43 MB in the worst 10 s, and 1.5 MB after 20 s more.

**Cost.** An erase that only a stand-in took reaches the other keepers up to 4 s later.

**What failed.** Naming zones and backing off were not enough: 27 of the last 188 answers were good.

**Test.** `python -m bench.schedules 21468`.
