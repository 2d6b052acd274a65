# One authority ends a key

**Decision.** A key is never ended because nobody seems to have seen it.

## Keys of refused calls

A call with a token can be refused after it has taken its keys. They used to be given up after 10 s, lest they fill the master's quota ([S54](../bugs/S54.md)).
But "no reply has carried them" is one run's word. A copy ([L233](../bugs/L233.md)), a lost run ([L628](../bugs/L628.md)) or a recovery node ([L600](../bugs/L600.md)) may have answered a retry.

| Option | Result |
|---|---|
| Spare them after a recovery or a rollback | Not built. It adds exceptions to L233's. |
| Only the run that refused the call gives them up | Not built. That run may have been recovered without knowing. |
| **Keep them for their lifetime, outside every quota** | Kept |

Memory is bounded another way. Once a pair has more than a quota of such keys, it takes none for a new token within 1 s of leaving another. So it adds about a batch a second at most, for a lifetime.
The cost is that those keys stay on both disks for `key_lifetime_s`.
