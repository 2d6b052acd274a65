# Checks that changed after release 0.5.0

A model that wrote none of these commits reviewed them, from `3fa2b11f` up to `9e2f576c`. It only read them, and ran nothing.
Tests that only gained cases, and scripts that only went from "open" to "fixed", are left out. `.ci/run` only gained two programs for the scripts.

## Looser than before

| Check | What changed | Verdict |
|---|---|---|
| The scripts of P2430, P2432, P2435 and S2700 | Half of the pairs, one fault for four or eight, and a quarter of the hub's load. | A lighter load than showed the bugs, which all stay open. A call that hangs still counts. |
| T780's script | It expected P2201 alone | Loosened. It now lists 19 bugs that have only tests that cannot fail, and no other may join them. |
| P2201's script | Replaced by one that needs only refusals | Narrower. Only a model of the gateway checks how much is still served in time. |
| P460's two scripts | Replaced by one that needs only the alert | Narrower on real processes. The limit on silence is tighter, but checked only in virtual time. |
| `a_busy_machine_that_runs_late_…` | Its 75 ms is now an expected failure, and it must keep to 100 ms | That part of P2430's fix was undone, since it made P2435 worse. The bug is listed as open. |
| W2878's script | Deleted, as the manual's sentence was corrected | The promise is weaker, and the node is unchanged. The sentence was wrong, and no key was at risk. |

## As strict, or stricter

| Check | What changed | Verdict |
|---|---|---|
| `may_be_forgotten` (K2322) | A reader at the key's source must tell its destination | Right. It had taken one node for both holders. The excuse widens only for that case. |
| The search's calls to a copy (W2320) | Only for a slave that the copy would admit | Right. A daemon would not pass such a call to its core. The random draws are the same. |
| `Excuse::QuotaFull`, and `Run::recover` | Deleted, with the extra time | Stricter |
| `a_master_that_lost_its_replies_…` | Keys within 15 s, and not after a lifetime | Stricter |
| `keys_that_count_after_they_have_expired_are_caught` | Replies are lost for longer than a lifetime | As strict. The quota must still be full then, and the same 3 s is caught. |
| The seeds of W2320, W2321 and K2322, and S88's test | They must pass | Stricter |
| The order's model | A successor fetches by position, as the code does | Stricter, with a new planted bug |
| P1224's test | 570 s as well as 600 s | Stricter |
| `its_recorder_is_waited_for_…`, `such_a_site_holds_up_…`, `a_keeper_that_stays_silent_…` | The 20 s is now signed in the map. Two also set a shorter lifetime. | As strict, with the same limits. The product's wait has grown to an hour or more. |
| `a_key_that_a_copy_has_overwritten_…` | An outage of 700 s too | Stricter |
| `a_peer_is_held_to_its_rate` | Keys are refused only once they have spent their half | As strict for the new rule, which lets voids and keys together reach 1.5 times the rate |
| The gateway's search | A late retry by the slave, and keys for every pair at the end | Stricter |
| The door's tests | Moved to `turns.rs`. The patient caller has 300 others. | Stricter |
| `test_needless_second_tries_have_a_budget` | Conditional tries are counted apart | As strict for full tries, and a call may make two conditional ones |
| The scripts of S2417 and S2418 | Deleted for `standbys/stalls.rs` | Stricter on timing. S2417's test checks every retry and key, and S2418's only the roles. |
| P1330's script | An alert is no answer | Stricter |
| `a_reply_that_timed_out_…` | It is marked L2452, and not L1200 | The same. L1200 keeps its own tests. |
| The proxy's ring, and the partner's hints | They follow the new calls and constants | The same |
| `a_whole_estate_stands_for_its_site_…` and `one_that_is_not_whole_does_not` | The first gains empty disks, and waits 10 s for 3 s before the move. The second's recovery node is down from the start. | The limits are the same. The second's old staging now gives a whole estate, so it moved to the first. |
| S2650's second script, and the alert for callers that are shut out | They follow the new wording | The same |
| W2622's script | Two of its three faults must no longer show | Stricter |
| The browser's test of a full quota | It takes the one call that is let through | As strict for the new rule |
| S2739's script | It stands in for the unit's credentials | The same |
| The fixtures' scripts | A second call shows the reading, and SKIP's caller refuses one path | As strict. Earlier fixtures are unchanged. |
| Tracing | It keeps a lone sync as one | A fix, with a test |
| The other deleted scripts | Each was a fixed bug's | Each page names a plain test. Not all of those were read. |

## Beside release 0.5.0

| Change | What 0.5.0 does |
|---|---|
| The alarm `no-recovery` | Its commands could not read the status. It is now a field, which they ignore ([S3075](../bugs/S3075.md)). |
| The record `UnfinishedCopy` | It does not start. An orderly stop now erases the record, but a crash leaves it ([S3090](../bugs/S3090.md)). |
| A recovery node tells of recoveries ahead of its answer ([P3022](../bugs/P3022.md)) | It does not. Just after a recovery and on a new connection, an upgraded node could give a final 401 for a good key. The changelog says to upgrade recovery nodes first. |
| The proxy's urgent record | It resets that connection |
| `finalised_by` in the map | Its nodes ignore it, and its commands refuse to rewrite the map. Only `finalise` writes it. |
| `TokenPage::is_whole` and `Custody::recorded` | It sends neither, so new tokens wait and `retire-node` refuses |
| `Duty::Withdraw`, withdrawn rows and the void's extension | It drops, refuses or ignores them, and the void goes on |
| A spent wrap, and `Withdraw` to a keeper | It opens no such wrap, and keeps the pad |
| `recall_from`, `Stays` at a recorder, new fields of the status, conditional tries and hints | It ignores them, or answers 404, which the clients pass over |

## The core's fixes

Reading found no way for them to lose a key or give a wrong answer, other than P3022's above. That shows little: it missed [W3080](../bugs/W3080.md), which a tester found.
