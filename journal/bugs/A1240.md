# A1240: voids that the peer refuses keep later ones from being sent

**Found by** a model testing the fixes to gateways, as a lead from reading.

**Promise.** A revoked name's keys are [voided at the peer](../../docs/gateways.md#after-a-revocation), and `status` warns until then.

**How it showed.** Two simulated networks, ours with `synchronous`. Alice has had 2,200 keys and is revoked, while the standby of Zoe's node is down. The far gateway voids what it is sent, and answers 503. Zoe could still collect the oldest keys.

**Cause.** `go_through` (`crates/site/gateway/src/chores.rs`) takes any failure for silence, and begins again. So only the first page of 16 duties, or 2,048 IDs, is ever sent.

**The same mistake elsewhere.** Read, not run: 16 acknowledgements owed to one dead machine of the peer's hold up every void.

**Fix.** A round ends early only if all of the peer's machines are silent.

**Cost.** A peer that refuses every void is sent all of them again and again, at up to 500 IDs a second, until they lapse.

**Test.** `voids_that_get_503_hold_up_no_others`, in `crates/site/gateway/src/search/stories.rs`.
