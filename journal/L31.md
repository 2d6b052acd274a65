# L31: a crash of all a node's machines loses half a second of audit entries

**Open.** It was carve-out C27, and a model that read the carve-outs listed it as a bug. The keys whose entries are lost are still listed as `in-doubt`.

**Cause.** A reply does not wait for its entry, which joins the next lazy commit.

**Test.** `a_crash_of_all_of_a_nodes_machines_loses_no_entry` in the simulator's `scripted/trail.rs`, expected to fail.

## The attempt

Three small changes made that test pass:

- `Ledger::issue` returns `env.journal.once_durable(served).and(bound)` for every call, and not only for one with an `Idempotency-Key`. `service/replies.rs` already holds such replies in order.
- `service/collect.rs` holds what `hand_over` returns with `once_durable`. At the call's deadline it reports `Progress::Unsent` to the ledger, and refuses as `overloaded`.
- Both refuse at once, and take no key, while a commit has been outstanding for longer than a reply may wait.

`drill steady --duration 20` ran once each, without standbys, on four cores that other work shared. A sync took 0.5 to 0.8 ms. Eight quiet cores were not to be had, so only the CPU figures are firm.

| | Nodes' cores | Wait: median, p99.9 | Missed |
|---|---|---|---|
| `--load 0.3`, before | 1.03 | 2.0 ms, 13 ms | 0 |
| `--load 0.3`, after | 1.39 | 7.4 ms, 35 ms | 0 |
| Full load, before, on busier cores and disk | 1.80 | 13 ms, 201 ms | 64 of 60,000 |
| Full load, after | 2.70 | 8.8 ms, 77 ms | 0 |

So it costs a third to a half more CPU, and nothing here shows that it breaks the 200 ms. It is left out because it is unfinished:

- Of 291 scripted tests, two failed. One asserts that entries are lost. The other, `calls_through_a_standby_that_stalls_do_not_lock_their_pair_out`, stalls a standby within 0.6 ms of a call, and was not traced.
- The scenario `a_shortage_does_not_come_back_with_the_next_dip` failed, with refusals 40 s after the rush. It was not traced, nor run on the same commit without the change.
- Seed 1099511627860 broke the order of IDs, and passes without the change. A paused machine wakes after its standby and all its witnesses have gone back to backups.
  That matches W34, whose fix came after the attempt's base. The seed was not run again with both.
- Most other scenarios and searches, the process tests, the drill with standbys and `demo` on two cores were not run. A slower disk, shared by 60 nodes, may matter most to the last.

Once it is in, `record_doubt` and `has_all_entries` can go, though old `in-doubt` entries must stay readable. A disk that hangs at a node with no standby then refuses `dec_keys` too.

[L31.patch](L31.patch) is the attempt, against the parent of `1b68dc6`.
