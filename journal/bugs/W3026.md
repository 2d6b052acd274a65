# W3026: after a lost disk, a retry gets a second key if its slave has moved and the pair has been shielded

**Found by** a model checking a record of clients.

**Promise broken.** RTY1, RTY3, RTY8 and KEY30 (a key keeps the terms on which it was issued).

**Takes** a move, a change of terms, and one lost disk.

**Steps.**

1. Alice, at `west`, gets a key for Bob under a token.
2. `move bob --node south`.
3. Alice's enrolment gets `shielded`, and `sync` exits with 0.
4. `west` restarts on an empty disk. Its recorder runs on.
5. Alice retries.

**Expected** the same key. **Got** 200 with another. Bob can collect the first one too.

**How often.** 2 of 2. **Controls:** with any one of steps 2, 3 and 4's wipe left out, the retry gets the same key (once each). It also showed once for a key within `west`, and once with a recovery of Bob's site and `evacuate --back` in place of the move.

**Cause.** `Ledger::untie_if_foreign` (`stock/ledger/retries.rs`) takes a recalled deed for a forgery unless its stock suits the request. For a former home of the slave's, that compares the stock with `request.grade.shielded`, which has the pair's *present* terms. So it unties the token from a sound key, whose voucher it has checked, and the retry passes for new.

**Fix.** A key whose deed this node's mask vouches for is never untied, since no other node could have made that up. That also covers a key that was bound with the slave's recovery node, while the restored node has yet to hear of the recovery. A key at a former home that nothing vouches for gets `catching_up`, and is no longer untied.

**Cost.** At a node with no mask, such a retry is refused until its key ends.

**Test.** `a_token_outlives_a_disk_although_its_slave_has_moved_…` in `crates/lab/sim/tests/scripted/moves/tokens.rs`.
