# K1363: a standby takes a used pad for a ready key

**Known issue.** If a site's active machine is cut off just after sending a wrap to one keeper, its standby can take the wrap's other pad for unused, so those bits may be used twice. One seed of the fault search has shown it, past the fault budget, but it may need fewer faults.

**Found by** the fault search, in seed 10995316290907, which has slow disks.

**Promise broken.** No key bit is used twice.

**How it showed.** At 7.469 s, node 5 sends a wrap to keeper 4, while its standby's disk is slow. It is cut off at 7.508 s. At 8.117 s the standby renumbers the pad that keeper 3 holds, as it does a ready key. The site then loses a disk and takes the wrap back from keeper 4, and only then does the judge see it.
The trace does not show that the renumbered pad was issued. Nobody followed it further.

**Cause.** By the trace alone, the wrap leaves before the standby has stored that its pads are spent. The code was not read, and no fix was tried.

**Fix to try.** Send a deposit only once every member has stored its commit. Have the judge read deposits too, and not only a recorder's deeds.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` expects the failure.
