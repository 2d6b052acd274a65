# T782: the judges skip retries after a move or two lost disks

**Known issue.** Past the fault budget, the search excuses new keys for a retry after two lost disks, even if the recorder has its own. Only the seeds that lose a site retry after a move. `quota_in_all` has no wrapped key. Items 10 to 14 of `journal/reviews/changed-checks-0.3.0.md` are still looser.

**Found by** a model reading the journal against the code.

**Partly fixed.**

| Judge | It used to pass | What shows that it now fails |
|---|---|---|
| The audit | Any exit 2 of a machine's copy. Now the node must have refused the store as damaged, before it served. | `bugs/cases/t782_audit_copies_again.py` plants two other failures |
| The search's lost sites | Other keys for a retry that began before `evacuate --back` | Seed 21990232555524, once `Stays::lacking` was made to find nothing. That plant was run once, and is not in CI. |
| The search | New keys for a retry just after its keys were collected, if the master's node had restarted | `a_crash_excuses_the_same_key_twice_but_no_new_keys_for_a_retry` |

**Tried.** With no excuse for lost disks, and with every seed's masters retrying after a move, 2 of 2,400 seeds failed: 55 and 937. In both, the master's node, its recorder and the key's other holder had all lost their disks.
So the excuse can probably demand all of those. Neither change was run on the other families of seeds, so they are not in.

**Test.** `one_lost_disk_excuses_no_new_keys_for_a_retry_while_the_first_wait` expects the failure for two disks.
