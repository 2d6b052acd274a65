# W3724: a collected key is recorded as `expired` if its slave has moved away and back

It takes a node that stops, or loses its disk, before it has reported a moved slave's collection. The slave then returns to his first node, and the key ends.

**Found by** a model testing the audit trail, on bc15efe4. Release 0.5.0 has it too.

**Promise broken.** TRL7: a node records `unknown` if it cannot tell that a key went uncollected, as when "the slave has moved". No disk need be bad.

**Steps.** Alice gets a key for Bob at `east`. Move him to `north`, let him collect it, and kill `north` at once. Move him back with `--stopped`, and revoke him. The script stops `west` and `east` for the collection, so that it needs no timing.

**Expected** `unknown`. **Got** `expired`, beside the `delivered` at `north`.

**How often.** Every run of the script. It also showed in 2 of 2 with a plain move back, where `north` had lost its disk at the reply. **Control:** it holds if he moves on to a third node.

**Cause,** by reading. `Issued::audit_end` (`stock/ledger/key.rs`) takes the word of the slave's present home for proof. It does not ask whether he has lived elsewhere since the key was issued.

**Fix.** A key ends as `unknown` if its slave has lived at any third node since he first lived at the key's destination. A stay has no date that a key's could be compared with.

**Cost.** Once a slave has returned to a former node, all of his keys that end uncollected there are `unknown`, however much later they were issued. A move of a slave with a recovery node counts as a stay at that node too.

**Test.** `bugs/cases/w3724_expired_after_a_move_and_back.py`, which failed without the fix.
