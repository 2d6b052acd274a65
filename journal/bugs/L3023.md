# L3023: moving a master to the recovery node loses an acknowledged key of a lost site

**Found by** a model checking a record of clients.

**Promise broken.** REC4, REC8, KEY3 and B1.

**Takes** one lost site, and plain commands that each exit with 0. No `--force`, and no other fault.

**Steps.** Alice and Anna are at `west`, and Anna's recovery node is `south`.

1. Alice gets a key under a token. Then `move alice --node new`.
2. Anna's recovery node is changed to `east`, so `west` wraps the key again.
3. `west` dies and is recovered. Run `evacuate west --to east --stopped` and `retire-node west`.
4. `move alice --node east`.
5. Anna asks for the key at `east`.

**Expected** the key. **Got** 400.

**How often.** 4 of 4, one with step 4 before the evacuation. Anna then gets `peer_unreachable` until `west` is retired, as she does if she had no recovery node before step 2. **Control:** if step 4 moves Alice to another node, Anna gets the key (3 of 3).

**Cause,** by reading. `new` keeps the deed of step 1 for its token, and nothing updates that copy. The recovery gives `east` the later deed, wrapped for it. In step 4 `east` fetches Alice's tokens from `new`, and `Estates::take` (`stock/deeds/estates.rs`) replaces any deed that has not ended. So the only wrap that `east` can open is overwritten by one for `south`.

**Fix.** `Estates` orders the copies of a deed by their wraps and readings, and none replaces a later one. An ended copy that comes with a master's tokens ends no wrap: its keepers are asked. Once the site is retired, a home whose copy has no such wrap asks the slave's recovery node before it frees the token. [The decision](../decisions/ending-an-estate.md#copies-of-a-wrap) has the options.

**Cost.** None.

**Test.** `a_masters_older_deed_does_not_replace_a_recovered_wrap` in `crates/lab/sim/tests/scripted/recovery/heirlooms.rs`.
