# 3202. With a million retired keys, each reinstall stalls every box

**Status:** fixed

**Found by:** an independent tester, with `upkeep/fleet`

**How it showed.** One more retired key took 126 ms on each box's event loop, and rewrote a file of 53 MB.

**Cause.** The keeper copied and compared all the marks to find the new one, and the file had only one way to be written.

**Fix.** The keeper asks for the marks beyond those that it has. A new list of the service's is appended to `revocations-added`, with its length and a checksum.
The two files are joined at a start, when a series expires, and when the second is an eighth of the first.
With a million keys and 750 sessions the script gives 1.0 ms to accept a list, and 0.08 ms for the keeper. The script also times the whole file, which is no longer written for one key.

**Cost.** Joining the files still takes one turn of about 150 ms with a million keys. By arithmetic that is once in about 10,000 reinstalls, and one key costs about 6 kB of writes.
A start checks up to an eighth more bytes of lists. 0.9.0 ignores the second file, and fetches those lists again.

**Test.** `tests/secure/test_growing_file.py`, and the last test of `tests/enrolment/test_many_retired.py`.
