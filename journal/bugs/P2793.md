# P2793: in a shortage, a modest pair with large keys loses a third or more of them

**Known issue.** No fix has landed.

**Found by** a model testing supply.

**Promise.** RTE11: those who ask for little, or seldom, are served.

**Takes** plain use: a lasting shortage, and keys of 2,048 bits or more.

**Steps.** `supply/check.py KEYBRAID p2793`. On a diamond, six pairs each ask for 20 bytes a second, in keys of 8,192 bits. Two greedy stocks get about 1,600 bytes a second each.

**Expected** all served. **Got** 104 of 225 refused over five seeds, and 29% to 78% in each. At the same rate in keys of 256 bits, 1 of 7,315 was refused.

**Cause,** traced. Greedy stocks take whatever rises above their floor, so a whole kilobyte is seldom free on every link of a path at once. Links held up to 8 kB of savings meanwhile, which only a slight stock may borrow. This one never counts as slight:

1. `served_per_second` (`policy/demand.rs`) counts the coming key over 10 s, so it claims 102 bytes a second.
2. `slightness` (`policy/admission.rs`) is set against a fixed 12 bytes a second, and not against the link's ration.

**Fix.** Count a key over the time since the stock was last served, as `Fairness::enter` does for pairs. Lend to any stock under half of the ration. A trial of the first, with `slight_bytes_per_s=40`, refused 3 of 90. Either alone refused 24% or more.

**Elsewhere.** By reading, a pair that seldom asks for a batch.

**Test.** `bugs/cases/p2790_refused_although_there_is_key.py`.
