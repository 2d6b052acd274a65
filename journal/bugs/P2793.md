# P2793: in a shortage, a modest pair with large keys loses a third or more of them

**Found by** a model testing supply.

**Promise.** RTE11: those who ask for little, or seldom, are served.

**Takes** plain use: a lasting shortage, and keys of 2,048 bits or more.

**Steps.** `supply/check.py KEYBRAID p2793`. On a diamond, six pairs each ask for 20 bytes a second, in keys of 8,192 bits. Two greedy stocks get about 1,600 bytes a second each.

**Expected** all served. **Got** 104 of 225 refused over five seeds, and 29% to 78% in each. At the same rate in keys of 256 bits, 1 of 7,315 was refused.

**Cause,** traced. Greedy stocks take whatever rises above their floor, so a whole kilobyte is seldom free on every link of a path at once. Links held up to 8 kB of savings meanwhile, which only a slight stock may borrow. This one never counts as slight:

1. `served_per_second` (`policy/demand.rs`) counts the coming key over 10 s, so it claims 102 bytes a second.
2. `slightness` (`policy/admission.rs`) is set against a fixed 12 bytes a second, and not against the link's ration.

**Fix.** A shipment counts over the time since its stock was last served, up to 160 s. Any stock under half of the ration may borrow three tenths of what a slight one may. Lending it all let greedy stocks empty the savings while the ration was still too loose. A slow stock whose links are short also fetches its next call's key between calls, from its second call on.

**Cost.** Greedy stocks lose what these pairs now get. A pair's first two calls still depend on what the links hold at that moment.

**Test.** `modest_pairs_with_large_keys_are_served_in_a_shortage`, in `crates/lab/sim/tests/scenarios/refusals.rs`. It allows one refusal on the first seed and five over five seeds, where there were 104 without the fix. The test itself was seen to fail with the fix taken out.
