# The commit order, the hub's changes, and the last changed checks

A model that wrote none of these changes read them, at `f76e370b`. **It built nothing and ran nothing**, so each sequence below is from reading alone.

## The changes

It found no lost key or audit entry, no key or pad used twice, no falling ID, and no revocation that fails to hold. It found these:

### A failed command says that nothing was changed, after its revocation has gone ahead

`806f2508`. Sure. The network is finalised, has no approvals, and has 10,000 applications or more.

1. Another command holds the directory's lock.
2. `keybraid admin batch -` is given an `enrol` with a mistyped node, and then `revoke amy`. Both lines parse.
3. After 0.4 s the revocation is saved and sent ahead.
4. The batch gets the lock, and line 1 is refused. No batch was made, so the error lacks `Begun`.
5. The command exits with 2, which says that nothing was changed. Amy is revoked, and her keys are dead.

Before a whole edition, step 3 needs no wait. The process may then end before it has sent or printed anything, and the next change of any kind takes the revocation in.
A lone `revoke` that goes ahead and then fails also exits with 2.

`docs/operations.md` says that such a revocation holds. But it also says that a mistake ends the batch, and that the error names the last line that took effect.
A remedy is to exit with 1, and to name in the error what has gone ahead.

### A slave's node can have a row that its gateway lacks

`095a8292`. Fairly sure, and narrow. `hide` in `import.rs` now sends `Put` to the other holders before its own book has taken the job. `latest_keys` in `voids.rs` still assumes that every key is in a gateway's book.

1. The gateway has one machine, which has caught up. It sends a new key's row to the slave's node, which stores it.
2. Its own book's queue has just filled, at 4,096 jobs. So it refuses the peer's call, and has no row.
3. The peer voids all of the pair's keys. The gateway lists its own book alone, and ends the keys up to the highest pad there.
4. The new key's pad is higher, so the slave can still collect that key.

The key was never called `relayed`. A void by ID ends it, a retry marks it as a twin, and a restart copies the row back. A remedy is to send to the others only once the own job is queued.

### Two things are sent before `finalise`

Both break the rule for new fields and kinds, and neither harms release 0.4.0.

| What | Release 0.4.0 |
|---|---|
| `Substream` packets, `Open` and then `Close` (`a5baf2b9`) | Skips the unknown kind, with no alarm |
| `is_patient`, always as a last zero byte (`20d50e58`) | Ignores what follows its last field |

### What was read

| Commits | What was followed |
|---|---|
| `b3d79640`, `20d50e58`, `d1579add` | A withheld token in records, logs and pages. Tickets across a change of recorder. Receipts at a lone machine with a pledge. Deeds that come home. |
| `095a8292` | The look at tags before a collection, and early rows at other holders |
| `006d51f0` | Races between a quiet sync and a turn, that sync's earlier date, and polls that skip the other parts |
| `787c5710`, `63bdb25c`, `6113fa9f`, `b18891ad`, `a11b3b03` | Readings that go straight to the log, entries that wait for a standby, and the new tables against the old |
| `806f2508`, `a5d16fda`, `a5baf2b9` | Marks when a name is revoked twice or enrolled again, when a node lets go of such an edition, and who may use a substream |
| `37900592`, `44af035a`, `dce20f54` | The standby's waits, and what counts as copied during the pause |

It did not read the model of the order, the streaming of large files in `806f2508`, or the end of `pairs.rs`.

## Checks that the [earlier review](changed-checks-for-0.5.0.md) did not cover

These lost lines between `9f06c6ed` and `f76e370b`, or were named for a second review.

| File | Change | Judgement |
|---|---|---|
| `check/src/safety/answers.rs` | New keys for a retry are excused although the destination kept its disk | **Looser**, for a traced cause ([T2142](../bugs/T2142.md)). Source, recorder and keepers must still all be lost. Its unit test now loses every node but one holder. |
| `sim/src/search/disks.rs` | A deposit may also go with a keeper's second copy | **Looser**, for that page's other cause. It counts only if no keeper's own disk had the deposit. |
| `sim/tests/search.rs` | The seeds of S60 and P8, and that of S796 which is now P8's, need not fail | As strict about any other failure. It no longer shows those bugs, but S60 and P8 each have a script that must. |
| `scenarios/thin_supply.rs` | The 0.1% limit is for the sum of seeds 8 to 15 | **Looser for any one network.** Seven more must pass with no refusal. P550's 1.2% is on record for seed 8 alone, which would be about 0.15% of the sum. No run of the new form without the fix is recorded. |
| `scripted/standbys.rs` | A spreading cut at the active machine may mark keys if two relays go first, and for a second after | **Looser** in that. Refusals and late rekeys still fail it, and both pairs now rekey after each cut. That new load also draws other cuts. It passes for one start time, and [P2040](../bugs/P2040.md) must show at another, so its name claims more than holds. |
| `scripted/guarantees.rs` | P761 must show in a round after 1 s, at one of 20 starts | As strict. The four rounds that must hold come at the same times as before, at each start that is tried. The round after 3 s is no longer run. |
| `processes/harness/calls.rs`, `stalls.rs`, `daemon/mod.rs` | `overloaded` and `warming_up` are waited out only for 2 s after a fault or stall | Stricter. A stall of any core counts, so on a busy host they are as before. |
| `t782_refusals_waited_out.py` | Deleted | It marked that bug as open. The unit test in its place covers `once_recovered`, but not `served_after_a_crash`. |
| `scripted/moves/tokens.rs` | K2144's mark became an assertion | Stricter. The new `so_it_is_if_its_source_had_missed_that_…` also passes if the key is refused, and runs without the checker. |
| `k1093_…py` | A second case, whose gateway retires by `--force` | Stricter. The first case is unchanged. |
| `gateway/src/search/world.rs` | Builds registers with the product's function. A machine can miss a change. | As strict |
| `w2123_…py`; `test_clients.py`; `processes/gateway/repeats.rs`, `trail_ends.rs`; `gateway/src/search/repeats.rs`; `scripted/counts.rs`, `delivery/visits.rs`, `endings.rs`, `recorders.rs`, `starving.rs` | Only imports and a type were rewritten | As strict |
| `check/src/report/summary.rs`, `measurements/large_directory.py` | Print more | They judge nothing |
| `messages.golden`, `recorder.golden` | New fields in the decoded text | As strict. The bytes are the same. |
| `links/tests/simulator.rs`, and the unit tests of `link.rs`, `gossip.rs`, `areas.rs`, `policy/`, `reconcile.rs`, `turns.rs` and `engine/handle.rs` | New fields and signatures | As strict. No assertion changed. |
