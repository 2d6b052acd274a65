# Checks that changed between 0.2.0 and 0.3.0

A model that wrote none of the changes read the diff, since `ece3a7b`, of each test, judge, model, audit, bug script and CI file that lost a line. It also compared all Rust tests by name and body, to find those that had gone or moved.
Verdicts come from reading, unless a row says that something was run. A [second model](#checked-by-a-second-model) read what it [restored](#restored).

## Really looser

**Because the promise is narrower**

1. **A node among a minority of its witnesses** is refused where tests demanded keys: after a restart, in a hand-over, after a false `take-over`, and while most witnesses' disks hang. A move waits for most of its old node's witnesses. See [what views refuse][service].
2. **A moved slave's new home** refuses earlier keys until the old one is known to have stopped. It had to serve them.
3. **A lone source** may issue through 3 s of its destination's silence. It had to refuse.
4. **A reply that 0.1.0 stored** is erased within a key's lifetime, not 4 s.
5. **Reports say less.** A cut link has no forecast ([W94](../bugs/W94.md)), a stuck device is `unknown` with no alarm ([W19](../bugs/W19.md)), and so is a lost key in one trail ([W46](../bugs/W46.md)). One refusal lists a pair for 30 s, not 600. A keeper's trail names a pad, not its key.
6. **Three expected failures became stated limits,** whose tests demand the limit: [C17](../bugs/C17.md), [L21](../bugs/L21.md) and half of [L15](../bugs/L15.md).

**In the judges**

7. **Shortage** excuses more refusals: 2 s of key in hand, key held for critical pairs, and 3% of overheads for a bystander.
8. **Past the fault budget,** a recorder's lost disk is one more excuse. Within it, the old excuses for disks and copies are gone.
9. A copy's quota ([T11](../bugs/T11.md), [T220](../bugs/T220.md)), and a lifetime that no disk could store ([T9](../bugs/T9.md)), are excused.
10. **The wire checker cannot undo a mask.** It compared a key with its sole keeper's bytes, and now checks only that nobody was given it. Scripted stories compare every byte.
11. **More refusals are waited out:** `warming_up` in the audit and in `once_recovered`, and `overloaded` in `served_after_a_crash` and one test of keepers.

**In coverage**

12. **Two checks have no planted bug** to show that they can fail: `nor_for_one_whose_stamps_never_reached_them`, and the search's for a node that is shut out for ever. The first was run with its old plant, and did not notice it.
13. **No seed shows [P8](../bugs/P8.md) or [S76](../bugs/S76.md),** which are open. S60's shows another symptom. A planted unfenced move needs ten times the range of seeds, and a false `take-over` twice the storms.
14. **No test** has an edition take over a minute on a real connection, or reaches the comparison's `MAX_UNCHECKED`.
15. **Staging is kinder** in two places. A hoarding master gets 10 s of link key for each slave. Tests of L33, L66 and L76 wait until keys are wrapped before a disk is lost, but they had been expected to fail.

Some tests that are newer than 0.2.0 were loosened after they were written: those of P51, P52 and P140 [may fail by timing][distance], as may [K490](../bugs/K490.md)'s. S95's [asks half as often][last].
The gateways' test of 1,000 rekeys a second runs only on request. A draft of another lost a key with three disks in 0.7 s, past the fault budget, and now waits between its losses.

## Restored

| Check | Had become | Now |
|---|---|---|
| The wire checker's wraps | It passed a masked wrap whose text or pad was the key. No test showed that it caught a wrong wrap. | It catches both, and a test has five wrong wraps |
| 0.1.0's stored reply | Erased within 700 s | Within the test's lifetime of 30 s |
| `ids_increase_whatever_restarts_…` | Its guard counted any `catching_up` | Only those at a node that is not ready |
| The seeds of P8, S76 and [S460](../bugs/S460.md) | Any violation passed beside the known one, even a wrong key | Only that one. P8's seed 450191820 must pass again. |
| The 21 seeds with slow disks | Each could leave any pair without keys, with no mark | None may. All pass. |
| The seeds of K420, S300 and P420; S420's test | Deleted once fixed; it could pass or fail | Five seeds must pass; it must show its bug |

## Checked by a second model

It wrote none of these changes. Its verdicts come from reading them.

| Commit | Check | Verdict |
|---|---|---|
| `14ed3a18` | The wire checker's wraps | Stricter. It only adds a violation, for keys of 8 bytes or more. Its test has two sound wraps beside the five wrong ones. |
| | The stored reply; `ids_increase_whatever_restarts_…` | Stricter: 30 s for 700, and fewer refusals count toward the same 200 |
| `cc764c6a` | The seeds of P8, S76, K420, S300 and P420; S420's test | Stricter. Seed 450191820 is still run, and must pass. The seeds of P8 and S76 still pass whether or not their bug shows (13). |
| `51ced2b6` | The seeds with slow disks | Stricter, on the same seeds. S460's also passes if its bug does not show. |
| `c71821c0` | The audit's wait for a killed process | Stricter: it is gone only once all its threads are. No judge changed. |
| | The probe `quota_in_all` ([T530](../bugs/T530.md)) | As strict on the quota: its counts, three checks and sabotage stand. **Its workload is kinder.** The node has no link, so the probe does not show that wrapped keys count toward that limit. |
| `3dd7463d` | L560's test | Only added. It demands all 160 keys after the site is retired. |
| `86527f17`, `39831219` | W530's two tests | Only added; `lose_books` removes the same files. The second takes any 503 as the refusal, but then demands the key. |

## By file

Files that changed only in imports, names, types or added tests are left out. "Must pass" means that an expected failure became a plain test. A number refers to the list above, and a link to an earlier review.

| File | Change | Verdict |
|---|---|---|
| **`crates/lab/sim/tests/`** | | |
| `models/changeover.rs`, `models/views.rs` | Deleted with the vote | `models/register` drives the code that replaced it, with one to three witnesses, changes of list and seven planted mistakes. It adds copies, but takes a request and its answer as one step. `commits.rs`, which says who may reply, models only the design. |
| `search.rs` | Six plants replaced or deleted, and seeds moved | [12, 13][last]. The vote's plants gave way to plants for views. Each new case that the first 2,000 seeds need not reach is demanded of other seeds. |
| `devices.rs` | W19 | [5][retries] |
| `scenarios/classes.rs`, `recipes.rs` | Eight seeds for one; a new shape left out | [Stricter][distance]; [as strict][cities] |
| **`scripted/`** | | |
| `witnesses.rs` | Six tests of loans | 1. Two demand a refusal and then rising IDs, two became one that must pass, and two went with loans. |
| `readiness.rs` | Three tests of loans; two rows; P29 | [1][views]. No row has a dead-slow disk beside a hung quorum. P29 must pass, in six cases. |
| `voters.rs` | `a_new_list_is_cleared_only_…` deleted; P46 | Its messages have gone. The register's model and `a_machine_restored_with_the_old_list_…` cover a change of list. Half of P46 must pass. |
| `keepers.rs`, `keepers/` | Shares became pads and a deed | 5. L33, L83 and W88 must pass, though two of L33's four cases run without the checker. A key that was read under a token is denied at once. |
| `leaving.rs` | A leaving keeper's order has gone | Its successor retires the keeper, and then loses the disk |
| `moves.rs`, `one_voice.rs`, `leases.rs`, `standbys.rs` | Refusals, and added `take-over`s | [1][views]. As strict in safety. |
| `rivals.rs` | Silent witnesses mark a key, and a silent source no longer does; L15 | [6][proofs]. The other half must pass. |
| `copies.rs` | The other copy wins in one test; new staging | 13. Exactly one must still stop. S70, L84 and L85 must pass. |
| `crashes.rs` | A silent destination | [3][views] |
| `frozen.rs` | The plant moved; P43 must pass | [12][views] |
| `behind.rs`, `hostile.rs` | New formats and messages | As strict, once [restored][views] and [mended][ledgers] |
| `sleepers.rs`, `tampering.rs` | The recorder is killed; views' packets are forged too | As strict |
| `hybrid/attacker.rs`; `areas.rs` | It takes each epoch's mask; P380 must pass | As strict; stricter |
| `recorders.rs` | W430's expected failure became three tests | Stricter: a refusal, and then the first keys |
| `standbys/exposed.rs` | A retry gets its keys in place of a refusal, and they outlive a disk | Stricter |
| `supply/hitches.rs` | P34, P39 and P45 must pass; W50 is a script | [Stricter][retries] |
| `delivery/moved.rs` | Three tests became one of 16 cases; K15 must pass | [2][distance]. Each case still demands the mark. |
| `delivery/released.rs` | A converted store | [4][retries]. Stricter on who gets the key. |
| `delivery/quota.rs` | S54 looks at the disk and counts erasures | 15. Its old assertion was run, and cannot hold: that count includes keys that were ready at the restart. |
| `delivery/resending.rs` | L21 | [6][proofs] |
| `delivery/dropped.rs`, `revocation.rs` | W87, A34 and A48 must pass | Stricter |
| `delivery/evidence.rs`, `repeats.rs`, `visits.rs` | Each move is settled | 2. No assertion changed. |
| **`crates/keybraid/tests/processes/`** | | |
| `daemon/service.rs` | Eight tests of editions | [14][heads]. The other seven have successors in `catch_up.rs`. |
| `last_copies.rs`, `departures.rs`, `busy_pair.rs` | A leaving standby's keys are wrapped | [1, 15][views]. A refusal is still demanded for a key that cannot be. |
| `upgrade.rs` | Format 5 is added; A43 and L33 must pass | [15][gathering]. Otherwise stricter. |
| `open_bugs.rs` | Deleted | [6][proofs] |
| `moves.rs`; `races.rs` | `unknown` for `lost`; a shorter list of witnesses | [5][retries]; 1 |
| `audit.rs`, `monitoring.rs`, `certificates/revocations.rs` | A CA or a waiver; new limits | [As strict][heads] |
| `atomic.rs`, `up.rs` | `mask.key` | [As strict][hybrid] |
| `harness/calls.rs` | `warming_up` | [11][upgrades] |
| `daemon/mod.rs`, `daemon/delivery.rs` | They ask again after `overloaded`, which any stall of the host gives | 11. A needless one would pass. The keys are still demanded. |
| `gateway/` | Two tests are staged anew, one issues its own certificate, and links are slower | As strict, but for the two named above |
| `editions.rs`, `editions/deltas.rs`, `daemon/revocation.rs` | A revoked caller's connection may be closed once | As strict: the first answer still counts |
| **`crates/lab/`** | | |
| `check/src/wire/` | Mixers, wraps, and binds ahead of their block | 10. A pad is now held to one use as its deed is sent. |
| `check/src/service/`, `check/tests/shortage.rs` | Three allowances | [7][distance], each with a test of [its bound][deltas] |
| `check/src/safety/`, `outage.rs`; `sim/src/search/`, `lab.rs` | Excuses; the fault budget; a lost site | [8][views], [9][retries]. A lost site is [a new fault][sites]. |
| `sim/src/world/`, `scenario/`, `generate/`; `drill/` | Lines, threads, new faults and a check of second members | No check was dropped. The demo's fixed load, and its test, gave way to a rehearsal. |
| `sim/src/world/host.rs` | It allowed one commit in flight, and now `COMMITS_IN_FLIGHT` | The design has changed. A crash keeps any first few of them. |
| `fuzzing/` | `catch_up` follows the new exchange | As strict |
| **Elsewhere** | | |
| The core's golden bytes | Split by protocol. 70 of 123 samples changed or went, all of them messages between machines. | Protocol 4 is new. Every kind still needs a sample. |
| Unit tests of `serials/`, `shown.rs`, `engine/editions.rs` and `reconcile.rs` | Deleted with loans and hearsay; two became one | [A search][heads] replaces hearsay's; [14][ledgers] |
| Unit tests of `refused.rs` and the model's `witnesses.rs` | New rules | 5; as strict |
| The router's `links_that_come_into_hearing_…`; the dashboard's `server.rs` | One had demanded P380's cause; the other counts more calls | Stricter; still exact |
| `store/tests/audit.rs` | L71 must pass; an export may repeat lines | Stricter; [no forgery gains][gathering] |
| The dashboard's `overview.rs` and `troubles.test.js` | Two checks of a link's forecast | [5][retries] |
| The other browser tests | They wait for a state where they read it once. Clients keep to the clock. | As strict, but that a state may now come late. Keys must flow during a cut, and a forecast needs a real shortage. The warning is staged with three clients, since six outrun it. |
| `audit/` | `--allow-unsigned`, which was the default; `warming_up` | As strict; 11 |
| `bugs/` | A53, A54, P4, P6, P7, P11 and P44 must pass; lists are generated | [Stricter][last] |
| `.ci/run` | Steps run side by side, in their own namespaces, and more of them in memory | Every step is kept. Its functions were run on a nested step that fails, and reported it. |

## After that review

A model that did not write the first two read them. Nobody else has read the rest.

| Change | Verdict |
|---|---|
| [T531](../bugs/T531.md): the audit makes up to five copies of a running machine, until one starts | Every promise is judged as before, and five refusals still fail. It no longer notices a node that wrongly refuses a sound copy now and then. |
| [T530](../bugs/T530.md): `quota_in_all` uses a node with no link | The same counts and checks, but wrapped keys are not tested against that limit |
| The browser tests run before the others, on every core | No check changed. They meet less load. |
| [P4](../bugs/P4.md)'s burst failed, so the bug is open again | **Looser:** its limits and workload are the same, but it may now fail by timing |

[cities]: cities.md#changed-checks
[deltas]: deltas-and-guarantees.md#changed-checks
[distance]: distance-and-supply.md#changed-checks
[gathering]: gathering-and-the-promises.md#changed-checks
[heads]: heads-and-atomic-changes.md#tests-that-were-replaced
[hybrid]: hybrid-keys.md#changed-checks
[last]: after-the-last-fixes.md#changed-checks
[ledgers]: ledgers-and-roles.md#changed-checks
[proofs]: impossibility-proofs.md
[retries]: retries-conversion-and-leases.md#changed-checks
[service]: service-under-views.md
[sites]: lost-sites.md#changed-checks
[upgrades]: upgrades-and-history.md#changed-checks
[views]: views-recorders-and-wraps.md#the-changed-checks
