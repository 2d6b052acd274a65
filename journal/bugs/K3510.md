# K3510: an heir issued earmarked keys that crossed a link which has just been retired

**Found by** a model testing takeovers. New in `fb670b04`, and run on `93bc404b`.

**Promise broken.** DEV13, and B10. By reading, `replace --force` and a replaced device take the same path ([K21](K21.md), [K5](K5.md)). Those were not run.

**Takes** two ordinary faults, one of them in a short window. The window also needs a commit that issues and binds nothing. The script's is for a refused call of a capped master. By reading, a link's intake or a grant makes one too, but two tries with five more links did not meet one.

**Steps.** West has a standby, and ready keys that crossed `north` and `south`. Kill east. Run `retire-link west north`. Once west's active machine has the edition, make a capped call there, and kill it. Start both again, run `sync`, and ask for keys.

**Expected.** Keys over `south` only, marked as single-path.

**Got.** `sync` exits with 0, and all 20 keys are unmarked. The trail shows that they crossed `north`. In longer runs so did all of 60, with up to 248 of a key's 256 bits.

**How often.** 7 of 8 runs. With the kill a second later, 0 of 3. On `749389c6` and on 0.5.0, 0 of 3 each.

**Cause,** by reading. `Node::follow_links` puts `Record::Generations` in the next commit, but the erasures of `ReadyKeys::discard_by_path` are stored only by the next tick, issue or bind. Nor do the keys leave the standby's list. So the heir finds generations that match its map, skips the sifting in `Node::inherit`, and renumbers keys that its ledger still has. Only the destination's report that it lacks them would stop that. A pledge is safe, since it is rewritten on any withdrawal.

**Fix.** A source that ends any listed key releases its whole list, and a release goes ahead of the next commit. So a standby that has the generations has no list from before them, and one that lacks them sifts as it starts. Storing the erasures at once would have mended only this cause of an ending, in one long turn.

**Cost.** The stock has no earmarks until a commit later.

**Test.** `an_heir_has_no_key_that_crossed_a_retired_link`, in `crates/lab/sim/tests/scripted/standbys/heir.rs`, fails without the fix. The script that first showed it held in its eight tries.
