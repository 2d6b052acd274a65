# L822: a lost site that returns with another `mask.key` makes its recovery node erase the masks that it needs

**Found by** a model following other models' leads.

**How it showed.** The lost site started on an empty disk with a new `mask.key`. A key that waited at the recovery node then got `catching_up`.

**Cause.** Any masks from a later view replaced the stored ones.

**Fix.** Masks are erased only when the home goes on to its next, which it does only once no key needs an earlier or a foreign one. Any that a deed names is kept, and all are while the estate is incomplete.

After `evacuate --back` the site itself still could not open those wraps. It now asks their recovery node for the mask, keeps that in memory, and wraps the keys anew. A wrong answer ends no key.

**Test.** `a_site_that_returns_with_another_mask_erases_none_at_its_recovery_node` and `a_site_that_returns_with_another_mask_gets_its_old_one_from_its_recovery_node` in `crates/lab/sim/tests/scripted/recovery/masks.rs`.

**Cost.** A replaced mask stays at the recovery node until the next renewal. It keeps at most 64 such.
