# Checks changed since 0.3.0, reviewed

A model that wrote none of the changes read each test, judge and script that lost lines between `39c58c8e` and `da69a505`, and the later ones named here. It ran no Rust test.
A second such model read the rest, from `5a7ec097` to `993be506`, with the scripts that were both added and changed there. It ran nothing.
[Those of unseen keys](unseen-keys.md) have their own review, where three items are not restored.

## Looser

| Check | What passes now | What restores it |
|---|---|---|
| `search/clients.rs`, in the new seeds only | A 400 for any retry that has had its keys | Allow it only once the slave has begun to collect |
| `l684_several_operators_at_random.py` | A race with two spare nodes, which `pull` does not settle. Seed 1 still fails with them. | Drop `has_spare`, and either mend `pull` or force it after just that refusal. Comparing only `edition.json` is right, since the other JSON files are local. |
| The same script's `may_be_w1190` | An ID that falls or repeats between two nodes with different editions, if either has had the `recovered` alarm in the last two minutes | Drop it. Mark just the seeds that show [W1190](../bugs/W1190.md). |
| `w1021_*` | Anything. It returns if `retire-node` is refused, which the fix of [L1000](../bugs/L1000.md) now does, so no disk is lost. Only the simulator tests W1021's fix. | Stage the refusal, retire with `--force`, and go on |
| `then_the_site_is_retired`, in `s1025_*` | Exits with 1 and 2 for any reason, and a retry that gets other keys. It uses no token, although it can now fail CI. | Demand "has yet to fetch its masters' tokens" of both commands. Get keys under a token first, and compare a retry after `sync`. |
| `w725_*` | Any count between the clients' and the trail's. Neither it nor the exact test in the simulator was seen to fail without the fix. | Demand the clients' count, plus at most the calls that failed. See it fail on the old program. |
| `busy_pair.rs` | A standby that cannot leave while a busy pair has a bare key | Stage one by pausing the keepers, as `issue_after_a_lapse` does, and demand `unwrapped > 0` |
| `standbys/exposed.rs`, `a_local_key_that_comes_back…` | A read key that returns unmarked with both old disks, at a site that was not cut off | Run it with no cut too. The read key must be marked or refused, and the waiting one served. |
| `recorders.rs`, `a_wrapped_key_outlives_both…` | Any fault after `finalise`, since it runs only under protocol 4. `standbys/fire.rs` has no read key, and no second restore. | Run it under protocol 5 too, without the waits for the recorder to go |
| `delivery/visits.rs`, `expired` | `unknown` for the key of a slave that never moved, and `expired` for a moved slave's | Count each event apart, as `delivery/moved.rs` does |
| `a1014_*`, its first function | A warning that shows for a moment, or up to 20 s late. It had to be there after 5 s. | Sleep for 5 s, and then demand it |
| `s1010_*` | 20 s of refusals, where it allowed 5 s | Allow 5 s again, after `wait_for_books` if the start is slow |
| `a937_*`, its first function | A 401 that ends within 3 s of `sync` | Put that sleep back |
| `a706_*`, `only_east_has_the_rule` | A `pull` that needs `--revoked-operator keep` although the rule lost | Allow that only where the rule wins |
| `l936_*` | Keys that are lost if west is retired once it is back | Run that `retire-node` again, before Bob collects |

## Looser, and restored

| Check | What was mended |
|---|---|
| P760's scripts | They made no call, since their rate was refused. They now lower it until it is accepted. The plain pair runs at 1,851 bit/s, and fails on 0.3.0. The shielded pair is granted no rate, so its script still makes no call. |
| The gateway search | It sends an ID to a second pair at any time again. Its judge now allows one pair the key unmarked, in either order ([K664](../bugs/K664.md)). |
| `amid_a_revocation` | It forgives a closed connection only before a 401 |
| `https`, `review` | It closes a connection that was ever in good standing, and not only one that began so |
| The lost-site search's test | It excuses no collected key that is still stored |
| T560 | Its two dropped seeds must pass. The call that goes on to the other machine still has one seed, and no script. |
| `a_patient_retry…` | It repeats the second token's call, and compares |
| `w906_*` | A test in `upgrade/tokens.rs` replaces it, and starts from disks that 0.3.0 wrote. It was not seen to fail without the fix. |
| `s23_*` | The stock must be under a twentieth of the backlog, and each pair's last key must get 400 |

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
| `audit/operate.py` | Stricter: it copies again only after a refusal of a damaged store |
| `p760_*`, `p531_*` | The second model read these too. The first now makes calls, and the second must now show. |
| `p3_*`, `p460_*`, `k382_*` with `restarted.sh` for `unkeyed.sh` | Stricter: each bug must show. No `timing_bug` or `by-timing` mark is new anywhere. |
| `scenarios/lines.rs`, `search.rs`, `bad_lines.rs` | Stricter: no far pair may starve in the hundred seeds, and S420 has a floor. Seeds were only added. |
| `p769_*`, `p800_*`, deleted | They could not fail. `supply/ample.rs` allows no refusal, although in virtual time only. |
| The scripts of A935, K957, K1002, K1012, K1091, L721, L736, L782, L785, L1000, L1080, P761, P1004, S1003, S1013, A1011, W900, W1007, W1022 to W1024, W1082 | They must now hold, with the same judges. K957's control waits for both tunnels, as S966's fix gives. |
| `a788_*`, `a934_*`, `k948_*`, `k1093_*`, `s641_*`, `s702_*`, `s966_*`, `w924_*` | Each adds a case, and keeps its judge |
| `k733_*`, `s1020_*`, `w532_*`, `w720_*`, `l727_*` | Stricter: a refused `add-node`, a need for a second `--stopped`, a final 401 or a missing alarm no longer passes |
| `l680_*`, `departures.rs` | They demand L1000's refusal, force it, and keep what followed |
| `monitoring.rs`, `collectors.rs`, `l702_*`, `p1001_*`, `w1040_*`, the first function of `s1025_*`, the bare keys of `last_copies.rs` | The staging follows a fix, and the outcome demanded is the same |
| The gateway scripts that now share `KeyManager` and `two_networks` | Their shapes, limits and judges are the same. The mock peer now always listens. |
| The gateway search's `applications.rs`, `faults.rs`, `mixed.rs`, `mod.rs` and `world.rs` | No seed or planted bug was dropped, and each seed now repeats exactly |
| `endings.rs`, `recovery/masks.rs`, `scripted/standbys.rs`, `moves/tokens.rs` | Each keeps its case and adds one. K793's and K795's must now hold. |
| `scripted/recovery.rs`, its silent recorder | Stricter: it demands 503 and then the first keys, where it demanded a second key |
| `keepers/deposits.rs`, `keepers.rs`, `delivery/moved.rs`, a standby's pads in `plans.rs`, the rest of `recorders.rs` | They demand the new behaviour as closely as the old: 503 for K789, pads and a recorder beside a standby, `unknown`, and S614's wait for the record |
| `editions.rs`, `guarantees.rs`, `trail.rs`, `only_two.rs`, `delivery/released.rs`, `upgrade/tokens.rs`, the two `.golden` files | Cases were added, or code followed a new interface. The golden bytes are the same. |

One run of L684's second seed failed, which led to [W1190](../bugs/W1190.md).

## Changed since, and not reviewed

| Check | Change |
|---|---|
| `last_copies.rs`, two tests | They wait until east is west's recorder, and kill the two together |
| T560 | Its last seed no longer showed it, and must now pass. A scripted call shows it. |
| `w677_*`, `s191_*` | Staging only: up to ten slow calls to get one refused, and a count of files that allows for one vanishing |
| The dashboard's `all_that_the_advice_quotes…` | It looks for the directory after `audit`'s own command, where that takes it |
