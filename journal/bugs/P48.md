# P48: a pair that asked for far less than its share was refused

**Found by** a model trying the product as a user.

**How it showed.** Links carried 39 keys a second, or 2.4 for each of 16 pairs of one stock. Fifteen asked for 5 and Alice for 1, and she lost a quarter of her rekeys.
In a long rush, pairs of sites that asked every minute or two got nothing at all.

**Cause.** A pair had a claim of its own only if others had had two to four times as much. A quiet stock claimed a whole lot's rate, and asked for a whole lot first.

**Fix.** A pair that has had under 70% of what the greediest has claims that part of its stock's rate. A request counts over the time since its pair's last key. A stock claims only what its requests lack.
See [lots-and-bulk](../decisions/lots-and-bulk.md#modest-pairs).

**Limit.** In a network-wide overload such pairs are [still refused](../decisions/lots-and-bulk.md#results) up to 4% of the time, 11% in a deep one, and 33% with bursts. That is part of [P9](P9.md).

**Test.** `a_pair_that_asks_for_under_half_of_its_share_is_served` in `crates/lab/sim/tests/scenarios/greedy.rs`.
