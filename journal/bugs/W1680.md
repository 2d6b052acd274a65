# W1680: `plan --dir` calls one busy pair "674 pairs"

**Found by** a model using the dashboard.

**How it showed.** One pair asked for 40 keys a call, 17 times a second, and the plan had a pair for each key a second.

**Cause.** A stock counts bytes, so `measure` made up as many pairs as would ask for that at one key a second.

**Fix.** The rates are still the stocks'. The number of pairs is that in the history, for the hours that the last five minutes touch.

**What lost.** Counting pairs in the core's status, which would miss those that are only refused, and needs a new field.

**Cost.** One more question to each machine. A pair that stopped earlier in the hour still counts, if its site has other traffic. In the sentences on a shortage, a site's own pairs count as one for each keeper.

**Test.** `one_busy_pair_is_planned_as_one`, in `crates/keybraid/tests/processes/planning.rs`.
