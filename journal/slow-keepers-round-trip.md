# An entry never learned a slow keeper's round trip

**The problem.** The story of a slow keeper counted 9 stores and 10 replies. Its trace showed every record going to every keeper twice, even after twelve deposits.
The story had passed in the other mode only because each needless store got a reply too, so the counts were equal.

**The cause.** The entry measured a round trip only from a batch that was sent once, since a reply to a repeated batch may answer either sending.
A keeper slower than the first wait was therefore never measured.

**The choice.** If a batch was sent twice and gets two equal replies, neither was lost, and the first reply gives the round trip.
Measuring every repeated batch from its first sending was not tried: a lost packet would then lengthen all waits.
The story now also counts the stores of the last record, which must be one for each keeper. The fault schedules have not been played with this change.

**A wrong guess** was that the story's window merely cut an exchange in two. It did, but that hid the fault.

## Schedule 21131, found beside it

A wiped box got its former record back from a fellow, and passed it on. The recorder held it to the box's new, empty model, and reported an unpublished confidence.
The box had published that very figure before the wipe. A record now counts as a box's own only in zones where it has deposited since it started.
