# S2454: a gateway refuses every peer's key while most keepers of its register are down

**Known issue.** Those keys get 503, where release 0.4.0 took them. So do some true repeats of collected keys.

**Found by** a model listing what release 0.5.0 left open, as a cost of the fixes of [K664](K664.md) and [W790](W790.md).

**Cause.** Without most keepers, a gateway cannot show that an ID has not gone to another pair. Without its digests, it cannot show that a repeat has the same bytes.

**A fix to try.** Take the key, and mark it as a possible repeat. That gives up the promise that no ID goes to two pairs, for slaves that ignore the mark. [S1742](S1742.md) and [S1743](S1743.md) are the cases in which the refusal is needless.

**Test.** `a_peers_key_would_be_taken_while_most_keepers_of_the_register_are_down`, in `crates/site/gateway/src/search/shortfalls.rs`.
