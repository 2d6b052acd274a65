# S3077: a recorder that was replaced while it was down puts a stopped home's tokens in doubt for an hour

**Found by** a model testing the core's fixes. It came with the fix of [W2321](W2321.md), and was in no release.

**Promise broken.** RTY17: after `--stopped` the old home's recorders stand in for it. Here the one recorder of its last view has run throughout, and is whole.

**Takes** one node down for maintenance, and then a dead site.

**Steps.** Alice gets a key under a token at `west`. Stop its recorder in order. `west` names another, sends it a copy and frees the first. Kill `west`. Start the former recorder. Run `move alice --node new --stopped`.

**Expected** service, as on 0.5.0. **Got** `catching_up` for every new token, for all 15 s of the test, and by the rule for an hour or more. Known tokens are served. A plain `retire-node west` is accepted, since that goes by the last view, so the two commands disagree.

**How often.** 2 of 2. **Controls:** it holds if the former recorder stays down, and on 0.5.0.

**Cause.** `Inquiry::recorders` joined the last view's `named_recorders` with every machine whose `Testimony::recorder` is set, which is `recordings.has_any_of(home)`. The former recorder never heard the view that freed it, so it still has facts. It was listed in the stay and answered as not whole, so `Tokens::on_page` set `is_partial` for the whole fetch.

**Fix.** `Inquiry::recorders` leaves out a machine that its own last view names as a recorder, if a later view names others and not it. A view drops a recorder only once the next has a whole copy. A machine that has deeds and knows of no view that names it is still listed, since it may be the recorder of a view that nobody who answered has heard of.

**Cost.** None.

**Two more cases.** A former recorder that missed the view that named it, or that stopped between accepting the view that frees it and hearing that it was chosen, still raised the doubt. Each machine now says in which view it was last sent deeds, and is left out if that is before the last known one. `a_machine_whose_deeds_are_from_before_the_last_view_is_no_recorder` in `crates/site/core/src/inquiry.rs` has the rule.

**Test.** `nor_does_one_that_was_down_from_then_until_its_node_had_stopped`, in `crates/lab/sim/tests/scripted/moves/tokens.rs`.
