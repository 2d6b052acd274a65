# W764: `plan` takes keys within a site for free, and reports ample supply in a shortage

**Found by** a model doing a bank's daily work.

**What happens.** A site with no standby has 8 kbit/s of links. One pair within it asks for 5.1 kbit/s, and another asks for 0.5 to a far site. About a third of the first pair's calls get `shortage`. Both `plan scenario.toml` and `plan --dir --peak` give a **supply of over 15**, and `--peak` adds "No single lost link or node would cause a shortage". Plain `plan --dir`, which measures the stocks, gives the true 0.59.

**Trigger.** Plain use: a pair within a site that has no standby, or that has a recovery node. Step 2 of `docs/production.md` relies on `plan`.

**Promise broken.** `docs/planning.md`: the bound is "the most that any routing could carry", and `plan` overlooks no loss that takes supply below 1 (RTE27, RTE28, TRL20).

**Cause.** `crates/operator/plan/src/flow/mod.rs:158` drops each demand whose ends are one node, although it still counts in the totals. Such a key costs at least 2.5 times its size on the site's own links (`docs/keepers.md`).

**The same elsewhere (by reading).** `generate --supply` and the checker's excuses for a shortage, if they rest on this bound. Guarantees under-book such keys: see P760. An episode of shortage within a site has no `links` in `report`, which was seen.

**Runs.** 2 of 2, and `--peak` once by hand. The control, a shortage between two sites, held.

**Fix.** `Phase::demands` turns keys within a site into a pad, 64 bits longer, with each of its two best neighbours, unless it has a standby and no recovery node. A measured network leaves such traffic out, since its stocks already have those pads.

**Test.** `keys_within_a_site_take_two_pads_unless_it_has_a_standby`, and the script. `traffic_that_cannot_be_carried_is_explained` demanded the bug, and now uses a site with no link.

**Not changed.** The single losses do not include a machine of a covered site, after which it wraps its keys too. An auditor's folder does not say which sites have recovery nodes.

`generate --supply` still sets the supply of traffic between sites, so that no generated workload changes. Its test, `every_recipe_gives_valid_files_at_its_supply`, now says so.
