# L4043: once a dead site is retired, its waiting keys stay on one disk

**Known issue.** If the other end then loses its disk too, the key is lost. A key within that site needs its recovery node and every keeper. Once it is lost a retry gets new keys, even if its slave had it, unless that node still holds it for him. `one-copy` is raised until the keys are collected or expire, unless the master's site died before it had said whose they were. Release 0.5.0 has it too, with no alarm.

**Found by** a model testing moves and recoveries. It is what the fixes of [L3902](L3902.md) and [L4121](L4121.md) leave.

**Promise.** DSK2, if a retirement is taken to end the first fault. Otherwise it is two lost disks, as in [L2444](L2444.md).

**Cause.** A key belongs to the stock between two nodes, and only those store it.

**No code was tried,** since neither way is a small change.

| Way | What it lacks |
|---|---|
| Send it to the slave's new home | A guest is not stored across a restart, and is in no comparison of ledgers, so nothing would send it back to an empty disk. If the master's site has gone, the key is at the slave's home already. |
| Wrap it under keepers' pads | Only a source wraps, and only keys within its site. A destination has no deeds, so after a lost disk it would not know what to ask for. |

**Tests.** `such_a_key_would_be_sent_to_a_second_disk` in `crates/lab/sim/tests/scripted/restoring.rs`, and `such_a_key_would_outlive_one_keepers_disk` in `recovery/heirlooms.rs` beside it.
