# W1190: in a race, a home and its recovery node both issue to one master

**Found by** a model reviewing changed checks. Seed 2 of `l684_several_operators_at_random.py` failed once with "anna's ID fell", on a busy host. It makes the same two changes, so a stall of west is the likely trigger there. That run was not traced.

**Promise broken.** A recovered application's IDs rise (`docs/recovery.md`). No machine is bad.

**Trigger.** Alice has been recovered from west. One operator gives Anna, at west, `recovery = "east"`, and every node but west takes that. Later another runs `evacuate west --back`, which only west takes. Before anyone runs `pull`, west restarts slowly. East and west then both answer Anna's `enc_keys` with keys.

**Cause,** by reading. A recovery covers every stay at its home with a stamp up to `up_to` (`Recovery::covers`, in `crates/site/core/src/recovery.rs`). That is the highest stamp in the home's own edition: here Alice's new one. It takes the home to know every lower stamp, which holds only along one line of editions. East takes Anna for recovered. West knows of no recovery node for her, and serves on.

**Fix.** Every stay with a recovery node now begins by ending the last, even at the same home (`begin_stay`, in `crates/operator/cluster/src/deployment/moves.rs`). A first `recovery` was the only change that did not.
So no node issues to the master until its home has testified that it has the change. A home that names another recovery node counts as not having it.

**Not chosen.** Naming the guarded stays in the view would change its stored form, and do nothing before `finalise`. A recovery node that issued nothing during a race would stop a lost site's applications until `pull`.

**Cost.** A first `recovery` for an enrolled application is like a move. It gets no key as a master between two editions, and under approvals between two proposals. That needs the home and most of its witnesses, and after `--offline` a `sync`. Keys that were waiting for it may be marked as possible repeats. It was not timed alone.

**Tests.** `bugs/cases/w1190_home_on_a_losing_edition.py`. Its control signs the two changes in the other order. No test has a home that names another recovery node.
