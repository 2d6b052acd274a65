# K3684: a finished key within a site can be fetched again after a lost disk, if its keepers had not heard

**Known issue.** It goes only to its own slave, marked as a possible repeat, and stays on disk until it expires. It takes an old or empty disk while the key's keepers are down, or within about 0.1 s of the reading. It is what the fix of [W3722](W3722.md) leaves.

**Found by** a model checking a record of clients.

**Promise.** KEY19.

**Cause.** Finishing the key deletes its deed at the recorder at once. The keepers' deposits then restore it as waiting.

**A fix to try.** Keep the deed at the recorder, as ended, until a keeper has erased its pad.

**Test.** `and_is_not_served_again` in `bugs/cases/w3722_finished_key_within_a_site_expires.py`.
