# P53: longer check values cost capacity where key is thin

**Found by** the scenario tests, when [W90](W90.md) was fixed. That wrong answer outranks this.

**Cause.** Thin links carry small shipments, down to one key of 32 bytes. Its check value was 3% of that, and is now 12%. No fewer than 4 bytes can give 2⁻³², and they must go under pad.

**Fix.** A lot's size follows what its path holds, and a refused stock waits for 128 bytes. See [lots-and-bulk](../decisions/lots-and-bulk.md). Fixed larger lots had [failed](../decisions/hybrid-keys.md#the-cost) in nine settings.

**Tests.** Five in `crates/lab/sim/tests/scenarios/`, in `thin_supply.rs` and `scarcity.rs`. Their limits are as they were.
