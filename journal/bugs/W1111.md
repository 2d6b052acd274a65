# W1111: `status` warns of voids for a pair that both sides have revoked

**Known issue.** If a Keybraid peer revokes its application, our master asks for one more key, and we then revoke it too, `status` warns of voids until they lapse, after two hours by default. No key is alive.

**Found by** a model testing the second fixes to gateways and tunnels.

**Promise.** The warning means that [keys can be collected abroad](../../docs/gateways.md#after-a-revocation). By [A1014](A1014.md), a pair that both sides revoke stays quiet.

**How it showed.** Two Keybraid networks, with no fault. Theirs revokes Zoe. Alice asks for a key and is refused. Ours revokes Zoe, and `status` warned for all of the 40 s that it was watched. Without Alice's call it clears. So it does in a build from before the fix of A1014.

**Cause.** A refused export stays in our book, so the revocation voids it. The peer never stored that ID, and its own voids have already dropped our older keys. So `has_any` is false in `on_void_of_revoked` (`crates/site/gateway/src/serve.rs`), and it answers 401, which now warns.

**Fix to try.** Acknowledge a revoked pair's void if the book shows that the pair was this peer's, whatever the IDs. That would mend [A1112](A1112.md) too.

**Test.** `bugs/cases/w1111_warning_stays_after_both_revoke.py`.
