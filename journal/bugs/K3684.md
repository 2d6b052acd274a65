# K3684: a finished key within a site can be fetched again after a lost disk, if its keepers had not heard

**Known issue.** It goes only to its own slave, marked as a possible repeat, and stays on disk until it expires. It takes an old or empty disk while the key's keepers are down, or within about 0.1 s of the reading. It is what the fix of [W3722](W3722.md) leaves.

**Found by** a model checking a record of clients.

**Promise.** KEY19.

**Cause.** Finishing the key deletes its deed at the recorder at once. The keepers' deposits then restore it as waiting.

**An attempt mended one case of three.** [The patch](../unfinished/K3684-keep-a-closed-deed.patch) keeps the deed at the recorder until a keeper has answered. An ended deed has no seal, so a recorder could make one up. This one is sealed as read under a token that no call has, which needs no new format. In the simulator, with the keepers down and then an empty disk:

| The finished key | With the patch |
|---|---|
| Had no token | Gets 400 |
| Had none, and its node restarted in between | Is served again. The list of such deeds is only in memory, so the next recorder is not told them. |
| Had its master's token | Is served again. The patch leaves those out, since their deed is replaced by an ended one and deleted 3 s later. |

It was not landed. Each key within a site would cost one more fact at the recorder, and the key still comes back onto the disk. The rest needs a stored record for each such deed, and a second way for a token's deed to end.

**Test.** `and_is_not_served_again` in `bugs/cases/w3722_finished_key_within_a_site_expires.py`.
