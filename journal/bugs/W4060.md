# W4060: a site that has lost its quorum names no silent witness if their standbys answer

**Found by** a model tracing why the script of [L3720](L3720.md) could not be staged in two of three runs of CI.

**How it showed.** `east` has three witnesses, each with a standby. Stop the first machines of two, less than a second apart. `east` serves on with no recorder, and raises `no-witnesses`. But `keybraid_silent_witnesses` is 0, and its status lists none.

**Cause.** `Election::silent` asked about the machine that the next view would name, which is the standby. That has no vote until a view names it, and no view can be chosen.

**Fix.** It asks about the machine that the view in force names. A site also logs when a witness's standby gets its vote, so that an operator knows when the next first machine may stop.

**Cost.** None.

**Why the site cannot go on by itself.** A witness's notes are on the machine that votes. The two stopped machines are a quorum, and for all that `east` knows they have chosen a view of a second copy of it. Their standbys could not tell. So this is the documented loss of most witnesses, of which `status` warns beforehand, and it ends when either machine is back.

**The script was wrong.** It stopped the second witness as soon as that had a copy of one entry. On a fast host that was within the second for which a site waits before it names a standby. On real processes, a gap of 0.2 s left the entry with no copy, and gaps of 3, 15 and 20 s did not. It now waits for the line in the log, and no longer takes another key when one gets no copy.

**Tests.** `crates/lab/sim/tests/scripted/witnesses/paired.rs`. The second was not run without the fix, but the same steps on real processes listed no witness. The first shows that a site with no calls keeps its quorum when those machines fail 6 s apart.
