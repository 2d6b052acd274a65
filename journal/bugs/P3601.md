# P3601: critical rekeys are late in the first moments of an overload

**Found by** `bench overload`, which missed 143 critical rekeys in one run. It was in no release.

**Cause.** A run's history showed them all in a peak's first 0.2 s, served and late. The bound on admissions waited for a line of 110 ms at the masters' node. Until then every call was admitted, and queued for commits and at the slaves' node, where a critical call has no way past. A critical rekey's median was then 120 to 170 ms.

**Fix.** [P3602](P3602.md)'s: in a surge the bound counts the queues on a rekey's whole way, and begins at 60 ms. That page has the cost. Two runs on quiet cores then missed none. Since [P3606](P3606.md), the first 0.2 s of a rise allow 110 ms on that way. On cores that other work shared, [some still did](../measurements/past-capacity.md), which is [P2428](P2428.md).

**Test.** `an_overload_that_begins_or_returns_is_met_before_its_queue_is_long` in `crates/site/node/src/key_service/throttle.rs`.
