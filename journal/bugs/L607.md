# L607: a key within a site rests on keepers that the site's loss cuts off

**Found by** a model testing the core.

**How it showed.** Two rings met at the site, and both keepers were on the one without the recovery node. After the loss the slave got `catching_up` for good.

**Cause.** Keepers were ranked with no regard to the slave's recovery node.

**Fix.** Only neighbours that reach that node without the site are asked. A wrap counts as lacking once a change of the map breaks that, so the key is wrapped anew.

**Test.** `no_pad_is_kept_behind_the_site` and `a_key_is_wrapped_anew_once_the_map_leaves_its_keepers_behind_the_site` in `crates/lab/sim/tests/scripted/recovery/keepers.rs`.

**Cost.** With one such neighbour, keys are marked as single-path, or refused if their pair refuses that.
