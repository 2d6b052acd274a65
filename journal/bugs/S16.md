# S16: a machine whose disk had just hung took the node

**Found by** a model testing the core.

**How it showed.** The standby's disk hung just before a change of role. It became active, never started the node, and never gave way. Both machines reported `covered`.

**Cause.** A disk counted as working until a write had been outstanding for 100 ms. Giving way looked only at the node's commits, of which there were none.

**Fix.** A claim needs a commit that has ended since the partner fell silent, and the machine makes an empty one to find out. That also stops one whose disk is full, and would exit with the vote.
A handover needs no claim, so an active machine also gives way when its disk keeps the node from starting. `covered` needs a running node.

**Cost.** One sync in a takeover after a closed connection. After silence it is done while the machine waits.

**Test.** `single_faults::a_hung_disk`, and `single_faults::a_machine_that_could_not_serve_takes_no_vote_while_its_partner_is_held_up`.
