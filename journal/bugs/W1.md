# W1: a final 400 or 401 from an old directory

**Found by** a model testing the delivery of keys. A node that had yet to hear of a move or an enrolment turned away the slave of an acknowledged key.

**Cause.** A name that was missing from the local directory was taken as proof.

**Fix.** Before such an answer the machine asks its contacts, and the node that could know better, which editions they hold (`key_service/finality.rs`). The question goes over the connections that are open anyway, and calls share it. If one is ahead, the call gets `catching_up` and the edition is fetched at once.

**Cost.** A wrong call takes a round trip, or 50 ms beside a silent neighbour, and gets 503 while the node that could know better is down. A revoked name and a key that is not found wait for nobody, so that a revocation and a second fetch are refused in any outage. So a name that is enrolled again can still get 401 from a node that hears no other machine, and so can a key whose edition only a dead machine of its source has.

**Test.** `a_node_that_has_yet_to_hear_of_an_enrolment_gives_no_final_answer` and `a_final_answer_waits_for_the_node_that_could_know_better` in `crates/keybraid/tests/processes/editions.rs`.
