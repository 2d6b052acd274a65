# K1361: a key that crossed a gateway stays on its master's disks

**Found by** two models that checked records of clients against the promises.

**Promise broken.** A key that its slave has read is erased.

**How it showed.** In one run, a key was on both machines of its master's site 174 s after it was read. In another, four were. A disk had been lost around each reading: in the second run, the gateway's, under a second after it.

**Cause.** Not traced. It resembles [K726](K726.md).

**Test.** None, since nobody has staged it. The bug is open.
