# Views

[`views.patch`](views.patch) lets one register on the witnesses decide roles, serials, grants and changes of witnesses. It deletes votes, stamps and rosters, and converts formats 2 to 5.
It is one commit on `e138e314`, of 2,573 lines added and 3,787 removed. Apply it with `git am -3`. **It has not landed, because tests fail and its gate has not been run.**

The gate is the old protocol and the new on the same 100,000 fresh seeds. Views must show no new kind of failure, no lost or reused key, and at most 1.5 times as many failures. `drill takeovers --standbys` must miss nothing.

## The design

The patch's `docs/takeover.md` has the states, titles, timers and six numbered invariants. Read that first. Paths are under `crates/site/core/src`.

| File | Job |
|---|---|
| `view/register` | Paxos and quorums. It is on main already, with its models. |
| `succession.rs` | What the next view holds, and what a view says of a disk |
| `machine/election.rs`, `voters.rs` | Ballots, retries, going wide, naming runs and changing lists |
| `machine/notes.rs` | The voter. Its notes are outside the node's commits and copies. |
| `machine/waiting.rs` | Who may propose: `Title` |
| `machine/active.rs`, `term.rs` | The leader's `Partner` states, positions, and which commits a base has reached |
| `node/standing.rs` | Applies rulings and leases to the node |
| `crates/site/store/src/convert/views.rs` | Turns stamps and rosters into a first view with no leader |

Choices that the code does not explain:

- **There is no `Seal` message.** A member seals a view by waiting, and an offer to follow does so for a restarted machine. A run may follow again unless it has proposed a view with another member, who could lead from the old base (`is_sealed`). That hole was argued, and has no test.
- **A leader stops at any view that is not its own,** so pad whose grant is pending dies with it.
- **A base never falls,** so an old disk that leads needs no new lineage. Doubt is a base above every disk, so it needs no stored flag.
- **`take-over` keeps the lineage** if a named quorum agrees, since the base covers every grant.
- **A lone machine moves its position only in commits that await a base.** `Place::has_more` then stops it from passing for its partner's equal.
- **Challenges, seats and `latest.rs` remain.** They choose which of two copies stops.
- **A leader that restarts while its dead standby is still a member waits** for that or for `take-over`. So does `ece3a7b`.

| First try | What went wrong | Now |
|---|---|---|
| A note's sync ahead of the node's batch | Calls waited for three syncs, and 3 of 200 were refused at 85 ms | The batch stays open meanwhile, and notes wait 2 ms to share a sync |
| A wide quorum without the partner | Two copies of a sole witness let both machines win | It needs both machines, or the operator's word |
| A sleeper that goes on from memory among restored witnesses | 124 of 600 seeds that aim at roles failed | It starts again from its disk (`is_forgotten`) |
| A lone node reads its peers before it is admitted | A peer with an old disk discarded their frozen reserve | It reads nothing for up to 50 ms |

## What passes and fails

"Earlier" means the same patch before hybrid shipments, on `1a2ba468` or before.

| Run | Result |
|---|---|
| `scripted` | 553 of 562. Earlier, 546 of 549. |
| `search` | The ranges for roles, witnesses, both, settings and the budget pass. `the_seeds_of_open_bugs_…` fails, unread. Stopped unfinished: the first 2,000 seeds, and `naming_a_follower_that_is_behind`, whose plant may be harmless. The other plants are caught. |
| Process tests of upgrades, standbys, voters, recovery, moves and departures, earlier | 102 of 104. One was a list of record kinds, since corrected but not run again. |
| 1,000 seeds from 3 × 2⁴⁰ + 50,000, and from 5 × 2⁴⁰ + 50,000, earlier | 0 and 1 failures. The old protocol had none. |
| 3,000 seeds from 1,000 in each of the first three ranges, earlier | 2 failures |
| Not run | The gate, the drill, `scenarios`, the other process tests, doctests, `bugs/`, clippy beyond the core, and any measure of CPU |

| Fails | What is known |
|---|---|
| `single_faults`: a pause, a power cut and two cuts | A key takes one path when the fault comes 1 ms before a handover. They passed earlier. Not traced. |
| `bad_lines::a_change_of_role_on_a_slow_line_…`, `supply::a_flood_elsewhere_…` | They passed earlier. Not traced. |
| Two `bad_lines` tests of lossy machines | P51 and P52 no longer show, probably by chance |
| `one_voice::resuming_after_a_takeover_would_…` | Its plant no longer causes a wrong answer, so it needs another |
| Earlier: `readiness::nor_does_it_if_the_other_disk_…` | 5 refusals for 3 allowed. A handover takes two more syncs at the successor. |
| Earlier: `bad_lines::nor_does_the_sites_own_line` | One handover, when the standby reached peers that the active machine did not |
| `upgrade::each_node_alone_finds_…` | It starts one machine of a pair by `take-over`, with no witness running |
| Seed 5497558189560 | A slave gets 400 within the fault budget. A copy gave a retry a key within the node, under the original's serial. The original, cut off, seems to deny it with no roll call, as the serial is in its own lease (`may_be_bound_unheard`). **Main has the same code.** |
| Seeds 3298534883710 and 3298534883754 | A missed rekey when every site loses a machine. The first is 6 ms late. |
| Seeds 3811 and 2199023257186 | A false `quota`, and a collected key left on a disk. Not traced. |

It closes L84 and P43. These stay open:

- **L15's unmarked repeat** is gone for a false `take-over`, but not for a lone machine's copy that a quorum admits. That needs a recorder, or a roll call in `dec_keys`.
- **S70.** An empty disk whose settings name a list that never heard of the node begins a second history. A leader tells the wanted list of its view, which helps only if it has those settings. The settings must keep the former list.
- **L78** was not looked at.

## Service that it gives up

Only the first was agreed beforehand.

1. A node that restarts among a minority of its witnesses delivers no keys either. So does a site there whose standby restarts ([S90](../bugs/S90.md)), or whose leader is stopped.
2. `take-over` needs a quorum.
3. A machine that a false `take-over` has replaced needs another to come back.
4. No takeover is possible while most witnesses' disks hang.
5. A lone node has no quorum if most of its witnesses lose their first machines at once. It should get witnesses without standbys, as a pair does.
6. One witness can depose a leader by reporting a false later view. Only absurd numbers are refused.

## Tests that it changes

None of these has had an independent check.

| Change | Tests |
|---|---|
| Deleted | The models of votes and changeovers; `a_new_list_is_cleared_only_…`; `nor_does_one_whose_disk_is_of_store_format_4`, which needs a successor for the conversion; five plants, for which there are two new |
| Add a `take-over` | Two in `rivals.rs`, one in `leases.rs` |
| Bring witnesses back, or hang fewer | `a_machine_that_waits_for_the_vote_…`, `a_handover_costs_no_miss_…`, one row of `a_machine_holds_on_only_while_…` |
| 500 seeds for 260, to reach the same count | `a_false_take_over_issues_no_key_…` |
| Expects `rolled-back` for frozen key | `a_standby_that_slept_through_a_restore_…` |
| Staged anew | `with_a_copy_that_leads_nobody`, `wake_an_outdone_process`, `they_would_without_lineages`, two in `hostile.rs`, L15's repeat |

The fuzzer of records still starts a bare `Node`, which is now never admitted. It should start a `Machine`.

## Next

1. Trace the failures, and decide on the list above.
2. Let a leader propose its successor's view in its own first ballot. A handover would then take one sync for three.
3. Run the gate and the drill, and measure CPU. Each roll call now carries whole views.
4. Split `election.rs` and `active.rs`. Rename `WitnessMessage`, which now only asks for memos, and the remaining "votes" and "stamps" in the manual and comments.
5. Recorders. `View::followers` can name any machine. `Active` has one `Follower` and one `Partner`, and needs one of each for a recorder. A lone machine's title then needs the recorder's answer.
