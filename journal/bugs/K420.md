# K420: a collected key stays at its master's node

**Known issue.** In about one seed in 15,000, a master's node keeps a collected key long past its lifetime, after the slave's node and another come back from old disks together.

**Found by** the fault search: `keybraid search --seed 51007586`.

**Cause.** Not traced. The two nodes go on naming the key to each other, nine seconds apart.

**Test.** `the_seed_of_k420_would_erase_every_collected_key` in `crates/lab/sim/tests/search.rs`.
