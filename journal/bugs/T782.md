# T782: some tests on real processes passed a needless refusal

Tests on real processes asked again after `overloaded` or `warming_up` for 30 s, whatever had happened. No test had an edition take over a minute on a real connection. Those were what was left of items 10 to 14 of `journal/reviews/changed-checks-0.3.0.md`.

**Found by** a model reading the journal against the code.

**Fixed** in two steps. The first:

| Judge | It used to pass | What shows that it now fails |
|---|---|---|
| The audit | Any exit 2 of a machine's copy. Now the node must have refused the store as damaged, before it served. | `bugs/cases/t782_audit_copies_again.py` plants two other failures |
| The search's lost sites | Other keys for a retry that began before `evacuate --back` | Seed 21990232555524, once `Stays::lacking` was made to find nothing. That plant was run once, and is not in CI. |
| The search | New keys for a retry just after its keys were collected, if the master's node had restarted | `a_crash_excuses_the_same_key_twice_but_no_new_keys_for_a_retry` |
| The search | New keys for a retry after any two lost disks. Now the source, its recorder and every keeper must have lost theirs ([T2142](T2142.md)). | `new_keys_for_a_retry_are_excused_only_if_…` in `crates/lab/check/src/safety/answers.rs` |
| The search | Any retry after a move, unless the seed lost a site. Now every family's masters follow their move. | No plant of its own |
| The wire checker (item 10) | Any masked wrap that did not show its key. It is now given each node's masks, and compares the key. | `a_wrap_that_is_wrong_…` in `crates/lab/check/src/wire/stock.rs` |
| Two checks with no plant (item 12) | | `they_would_if_they_trusted_any_disk`, and `a_node_that_is_shut_out_for_ever_is_caught` |
| `MAX_UNCHECKED` (item 14) | No test reached it | `a_peer_that_splits_ranges_without_end_…` |

With the stricter search, 300 seeds of each of nine families passed, as did 200 that aim at views. Five needed the excuse for lost disks. The two families with poor lines were not among them.

The audit's `quota_in_all` still has no wrapped key, but `a_master_with_many_dead_slaves_…` holds wrapped keys to that limit in virtual time. For item 13, see [T780](T780.md).
The audit's list of reasons rightly has `warming_up`, since that judge may blame no slowness of its host.

**The second step.** A test now asks again after those two refusals only within 2 s of a stall of one of its cores, or of its own kill, pause or restart of a process. That is the checker's own excuse.
The stall need not fall within the call, since a node may shed one just after it. To see what the rule would refuse, the old waiter logged each such refusal through 541 tests on two cores of a host with a load of 130. It logged none.

**Tests.** `a_lack_of_time_is_waited_out_only_after_a_stall_or_a_fault` in `crates/keybraid/tests/processes/harness/calls.rs`, and `bugs/cases/t782_edition_that_takes_over_a_minute.py`.
That edition took 27, 83 and about 170 s at 62.5, 20 and 10 kB a second, so no limit of time cuts it short.
