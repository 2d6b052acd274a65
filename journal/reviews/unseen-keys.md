# Checks that changed when unseen keys stopped being given up

A model that wrote none of them read the checks that `5101dfb9` changed. It takes as intended that [a refused call's keys stay](../decisions/one-authority.md) for their lifetime. It did not run the Rust tests. Paths are in `crates/lab/sim/tests/`.

| Check | Change | Verdict |
|---|---|---|
| `scripted/keepers/given_up.rs`, four tests | A lifetime of 10 s ends the keys, in place of giving them up. | **As strict.** Every assertion and wait is the same, and expiry is how such keys now end. |
| `scripted/keepers.rs`, `calls_that_a_slow_disk_refused_do_not_fill_the_quota` | A further rekey must succeed. Exactly 8 keys had to be left. | **Looser alone.** The count had to go, but 8 keys fit a quota of 16 even if one refused batch still counts. The next row covers that. |
| `scripted/delivery/quota.rs`, `keys_that_a_slow_disk_kept_from_their_master_fill_no_quota` | It replaces two tests of erasure. | **As strict about quotas on a kept disk.** Each call takes a whole quota, over 256 keys pile up, and it tries a refused retry, a restart and the pause. **It drops two things,** listed below. |
| The same file, `keys_that_a_third_attempt_has_had_outlive_a_restart` and `keys_that_a_refused_calls_retry_has_had_outlive_an_old_disk` | Renamed, and a helper is written out. | **As strict.** The steps and assertions are the same. |
| `search.rs`, the seeds of [T560](../bugs/T560.md) | 9895689651336 replaces 10995189278042. | **Looser.** Both seeds that are left show the first of T560's two causes. The second, a client that goes on to the other machine, is still open and has no test. The old seed no longer has to be free of other violations either. |

## To restore

1. **The case in which only the recorder knew** that keys were unseen, a restart after 40 ms, went with the behaviour. Only an empty disk ([S905](../bugs/S905.md)) now checks that they stay out of the master's bound when the node's own disk lacks the mark.
2. **Script T560's second cause.** Seed 10995189278042 must pass again.

The old test also searched the disk for the refused call's token. `given_up.rs` now searches every disk for the token and the keys.

## On real processes

The first scripts of K612, L613, W603, L600 and L628 hold. The new rule for short batches caused [W906](../bugs/W906.md) and [W907](../bugs/W907.md).
