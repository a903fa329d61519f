# Hubs that label before a world begins

On a crowded machine, the test of `metropolis` once had every answer labelled. No promise broke. The hubs had begun to label while the phones joined,
and the lab started its five seconds of play regardless. A sleeping city is initialised before its phones join, so a stall or a shut door then costs two minutes of labels.

We did not find what set that run off. Stopping its processes for 4 s gives the same progress lines.
The lab now waits up to 140 s for such labels to end. The test is unchanged. Labels that never end still fail it.
