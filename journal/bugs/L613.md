# L613: a site with a standby returns without the deeds that its recovery node has used

**Found by** a model testing the core.

**How it showed.** Both of `west`'s machines die during Alice's call for a key with Anna, who lives there too. Alice's retry at the recovery node gets the key, with 200. Both machines start again on their own disks, and `evacuate --back` exits with 0. Anna gets a final **400** at `west`. The wrap is still at the recovery node, and the pads at the keepers.

**Trigger.** A power cut of the site, after a call's deed has reached the recorder and before either disk has its commit. The script pauses the standby for the last 20 ms to stand for that. The keepers are 3 ms or more away, so no deposit has left yet. Then come the manual's steps, and a slave that collects after `--back`. No machine is bad.

**Promise broken.** Both ends get a key or neither. "Every acknowledged key can be collected" (`docs/recovery.md`), and a moved application keeps its acknowledged keys (`docs/operations.md`).

**Cause.** In `crates/site/core/src/`:

- `machine/recorder/recall.rs:54` (`is_spared`) skips the recorder when the site's own machines fence the last view, since they have every commit that the *site* acted on. A recovery node acts on the recorder's deeds too (`stock/salvage.rs:24`).
- `stock/end/forwarding.rs` (`is_source`) then keeps the heirloom from the home, which "gets it back by itself".

A site with one machine always recalls, and so is not affected.

**The same mistake elsewhere.** K612 and L600 have the same root: the home never learns what its recovery node has given out. Clearing `is_heir`, as K612 needs, does not mend this one.

**Runs before the fix.** `l613_site_returns_without_its_recorders_deeds.py`: shown in 3 runs of 3. The control held.

**Fix.** As for [K612](K612.md): [commit, then record](../decisions/commit-then-record.md). Both disks have every deed that the recorder has, so sparing the recorder is sound.

**Test.** `a_site_returns_with_every_key_that_a_retry_has_had_at_the_recovery_node` in `crates/lab/sim/tests/scripted/mid_call.rs`.
