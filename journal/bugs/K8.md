# K8: the settlement example accepts a replayed or spliced stream

**Found by** a model testing the clients and connectors.

**How it showed.** A recorded stream of payments was accepted by a second receiver, with no fault or after a hand-over. So were the start of one stream and the rest of another.

**Cause.** The receiver never told its node that it had read its last key, and could not see the mark of a possible repeat ([K10](K10.md)). Nothing tied one key to the next. The node also forgot that a key was read when its role changed ([W4](W4.md)).

**Fix.** Every message is sealed with the ID of the stream's first key. The receiver refuses a first key that is a possible repeat, and calls `close`. A key can be marked although nobody has had it, as after a takeover, so a stream opens with a message that has no payment, and the sender starts again under another key if the receiver objects.

**What failed.** Sending payments at once, and again after an objection, was rejected: whoever copies the stream to a second receiver gets a true objection, and so has them paid twice.

**Cost.** One round trip before the first payment.

**Test.** `a_settlement_stream_cannot_be_replayed_or_spliced` and `a_settlement_stream_can_start_just_after_the_receivers_node_has_crashed` in `crates/keybraid/tests/processes/clients.rs`.
