# W1111: `status` warns of voids for a pair that both sides have revoked

**Found by** a model testing the second fixes to gateways and tunnels.

**Promise.** The warning means that [keys can be collected abroad](../../docs/gateways.md#after-a-revocation). By [A1014](A1014.md), a pair that both sides revoke stays quiet.

**How it showed.** Two Keybraid networks, with no fault. Theirs revokes Zoe. Alice asks for a key and is refused. Ours revokes Zoe, and `status` warned for all of the 40 s that it was watched. Without Alice's call it clears. So it does in a build from before the fix of A1014.

**Cause.** A refused export stays in our book, so the revocation voids it. The peer never stored that ID, and its own voids have already dropped our older keys. So `has_any` is false in `on_void_of_revoked` (`crates/site/gateway/src/serve.rs`), and it answers 401, which now warns.

**Fix.** A revoked pair's void is acknowledged whatever its IDs, if the directory shows that the pair was this peer's ([A1112](A1112.md)). Once the foreign name has been enrolled behind another peer, or as ours, it is another's application, and gets 401.

**What failed.** At first such a void stored nothing. The [search](../decisions/gateway-search.md) then had the name enrolled again, and a voided ID was called `relayed` (seeds 8 and 9). So every machine that has served the pair bars the IDs first.

**Not chosen.** Asking the book whose the pair was. It forgets that after two hours, or with a disk.

**Cost.** Such a void gets 503 while one of those machines is silent or runs release 0.3.0, so its sender warns until then. It takes a commit at each, which was not timed.

**Test.** `bugs/cases/w1111_warning_stays_after_both_revoke.py`.
