# L234: a successor threw away the facts that it had fetched

**Found by** the fault search, in seed 20032737, past the fault budget.

**How it showed.** A node and its recorder both went back to old disks. The node fetched its deeds from a former recorder, then learnt of a later view without that one, and dropped them.

**Fix.** A run keeps what any recorder has sent it until it takes a role. Facts from an earlier view's recorder count as the oldest.

**Test.** `the_seeds_of_l230_to_l234_and_t230_pass` in `crates/lab/sim/tests/search.rs`.
