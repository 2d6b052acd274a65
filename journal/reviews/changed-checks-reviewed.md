# Checks changed since 0.3.0, reviewed

A model that wrote none of the changes read each test, judge and script that lost lines between `39c58c8e` and `da69a505`, and the later ones named here. It ran no Rust test.
[Those of unseen keys](unseen-keys.md) have their own review, where three items are not restored.

## Looser

| Check | What passes now | What restores it |
|---|---|---|
| The lost-site search's test | A collected key that is still stored, in any of its 200 seeds | `open_bug_seed` for just the seeds of [K975](../bugs/K975.md), in place of `retain` |
| T560 | Any violation in two dropped seeds | Demand that 8796154032450 and 10995189278042 pass. Script the call that goes on to the other machine. |
| `search/clients.rs`, in the new seeds only | A 400 for any retry that has had its keys | Allow it only once the slave has begun to collect |
| `a_patient_retry…` | A retry that gets other keys. The 503 after a void is as documented. | Repeat the second token's call, and compare |
| `l684_several_operators_at_random.py` | A race with two spare nodes, which `pull` does not settle. Seed 1 still fails with them. | Drop `has_spare`, and either mend `pull` or force it after just that refusal. Comparing only `edition.json` is right, since the other JSON files are local. |
| `w906_*` | Anything, since CI never stages it | An archive of 0.3.0 with a half-collected batch, in `tests/released` |
| `s23_*` | As many issued keys as the stock had, with no bound on that | Stage that the stock is under half the backlog, and demand 400 for each pair's last key |

## Looser, and restored

| Check | What was mended |
|---|---|
| P760's scripts | They made no call, since their rate was refused. They now lower it until it is accepted. The plain pair runs at 1,851 bit/s, and fails on 0.3.0. The shielded pair is granted no rate, so its script still makes no call. |
| The gateway search | It sends an ID to a second pair at any time again. Its judge now allows one pair the key unmarked, in either order ([K664](../bugs/K664.md)). |
| `amid_a_revocation` | It forgives a closed connection only before a 401 |
| `https`, `review` | It closes a connection that was ever in good standing, and not only one that began so |

## Looser on purpose, for a host that stalls

- `unless_stalled` repeats a call up to three times. The 503 must have a passing reason and take 150 ms, while a core stalled.
- `.ci/run` runs the tunnels and the upgrade apart from other load, and each ping's script on one core. No limit has changed.
- P531's script no longer demands that its ten first calls are served. Its judge is the same, and it must now show.

## As strict

| Check | Why |
|---|---|
| `released/make.sh`, `upgrade.rs`, `gateway/drill.rs`, `catching_up.rs`, `outward.rs`, store's `audit.rs`, report's tests, ETSI's `client.rs`, the tunnel's `rules.rs`, the scripts' harness, the tunnels' examples | Code moved or followed a new interface |
| `restarted.sh`, `waits.rs`, `w531_*`, `release_0_3_0_can_take_the_book_back`, the other seeds in `search.rs` | Stricter: a missing table or a bug no longer passes |
| `departures`, `races`, `moves`, `held_back`, `moves/evacuation.rs` | Each adds a step or demands a refusal, and keeps what followed |
| `scripted/recovery.rs` | `only_a_quorum_of_witnesses_moves_anybody` has the dropped test's claims, and one from a node that is no witness |
| `recovery/estates.rs`, `mid_call.rs`, `a_change_that_is_too_large…`, the settlement sender in `clients.rs` | The staging follows a fix, and the outcome demanded is the same |
| `search/moves.rs`, `budget.rs` | Earlier seeds have no recovery node there, so they draw and judge as before |
| `s952_*`, `s954_*` | They run in CI and must hold. Both only imitate release 0.3.0. |
| L15 and L21 | They still fail if the outcome changes |
| `booking.rs`, `damage.rs`, the gateway's and history's `book.rs`, `tally.rs`, `plans.rs`, `recipes.rs` | They demand the fixed behaviour as closely as they did the old |

One run of L684's second seed failed, which led to [W1190](../bugs/W1190.md).
