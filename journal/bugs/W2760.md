# W2760: `explain` blames a healthy site's start or witnesses for refusals that an unfinished move causes

**Found by** a model doing a settlement house's work.

**Promise.** DIA1: it names why a pair is refused, where, and what mends it.

**Takes.** Plain use under approvals, where every `move` and `evacuate` waits for a second proposal.

**Steps.** Move Alice to `north`, and approve only the first proposal. She calls `north` for 12 s, and gets `catching_up`. Run `explain alice bob --since 10s`.

**Expected.** It names the unfinished move, and the approval that is awaited.

**Got.** "north refused calls while it started, changed machines or lacked its witnesses." None of those happened. It refers to `status`, which names the move only in a drift line, and only in a directory that has that change. For a moved slave, `status` also listed the new node as a slow site, with "start its other machine and its witnesses", although all were up.

**How often.** 3 of 3, and twice by hand: a slave's move, and `evacuate --back`. The control, with both approvals, passes.

**Cause, traced.** `refusals` in `crates/operator/dashboard/src/explain/refusals.rs` gives one text for every `Refusal::CatchingUp`. `diagnosis/mod.rs` does the same for `Stage::Recovery`.

**Fix.** A node's answer about a pair's whereabouts also says whether each has a stay with no ceiling. `explain` then names the move, and the approval or `sync` that ends it. Other refusals with `catching_up` are put down to catching up, with examples, and waits in the `recovery` stage have words of their own.

**Cost.** None. A move has the `cause` `forbidden`, so that no new word is added.

**Test.** `an_unfinished_move_is_named`, in `crates/keybraid/tests/processes/explain.rs`.
