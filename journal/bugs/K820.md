# K820: a false `rolled-back`, and perhaps a key issued twice

**Found by** a model following other models' leads.

**Seen once.** With no old disk, a site's second machine wrote a `rolled-back` entry, and `audit verify` failed. Nodes were 8 ms apart, so stocks were far, and the machine was short of CPU.
By the entry's number, it came in the first seconds, after a pause of the first machine for at most 120 ms, and long before any power cut there. No key was lost or repeated. Eight short reruns and about 200 aimed rounds did not show it again.

**A possible cause, by reading.** `Active::write` (`core/src/machine/active.rs`) sends a commit about a pledged stock to the standby, and holds it back from its own disk. If a copy is under way, `Standby::copy_part` then reads that disk's older records, and
`Following::obey` lets them overwrite the commit's writes in the copy. `release_held` sends the commit again only if it was held before the session began. The standby would then confirm a commit that it lacks:
its position would be too low, and an heir could take an issued key for a pledged one. It needs a session that begins with a copy while the partner is still a member.

Eleven more aimed runs, with syncs of 12 to 15 ms and the partner's connection broken in mid-commit, did not show it. They could not confirm that a commit was held while its page was copied.

**Fix.** The guess was right. In the simulator the standby confirmed a commit that a part of its copy then undid. No part of a copy is now sent while a commit has gone to the standby and is held back from this disk.

**Test.** `a_standby_has_a_commit_that_was_made_during_its_copy` in `crates/lab/sim/tests/scripted/mid_call.rs`. It loses one message, so that a member takes a copy, and tries a call at twelve moments of that.
