# 3212. Going back a release drops every deposit, with no warning

**Status:** partly fixed

**Found by:** an independent tester, as a lead with no script. It was not run again.

**How it showed.** 0.8.0 started on a `deposits` file that 0.9.0 had converted. It gave no warning, and every deposit was gone, also after upgrading again. The manual said that the older version could not open the files.

**Cause.** It is the older release that drops what it cannot read. And the manual spoke of a conversion of the store, which that upgrade did not have.

**Fix.** Only the manual is mended. It says never to start an older version on converted files, what happens if you do, and how to go back from a backup.

**What is left.** The loss itself. A released version cannot be changed, and no way to make it refuse a newer folder was tried.

**Test.** None, since it needs an older release installed.
