# W2400: a retry gets new keys if a site loses both disks within 1.5 s of its recorder's restart

**Known issue.** It is past the fault budget, and is [L782](L782.md) made wider than it need be.

**Found by** the fault search, in fourteen seeds. A model traced them.

| Seeds | Cause |
|---|---|
| 1800000607, 1101311628383, 3300334884904, 3300534884527, 3300634884545, 9897704651201 | Beside a standby, `Recorder::tell` (`machine/roles/choice.rs`) waits 1.5 s before it replaces a recorder, even one that is known to have restarted. Meanwhile tokens are only at the site. |
| 1800000008, 9897404649992, 35186172088840, 2100001212, 35186472090044, 2100001319, 9897704651303, 35186472090151 | The judge is wrong. Source and destination have both lost the bytes, so nobody can give them again. `retry_got_new_keys` does not count that as an ending. |
| 3301676383546 | Not traced. It is past the budget too. |

Those seeds are of release 0.5.0, and run differently since.

**A fix to try.** [One patch](../unfinished/W2400-recorder.patch) replaces the recorder at once if it answers under another run, or if its connection has closed and a quorum has answered since. It shifts the timing of takeovers, and a silent recorder keeps its 1.5 s. [Another](../unfinished/W2400-judge.patch) mends the judge. It reverses one of [T782](T782.md)'s assertions, so someone else must check it.

**Test.** `a_token_would_outlive_both_disks_just_after_the_recorder_has_restarted`, in `crates/lab/sim/tests/scripted/standbys/fire.rs`.
