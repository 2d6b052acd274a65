# P53: longer check values cost capacity where key is thin

**Known issue.** Where link key is scarce, more rekeys are refused than in release 0.2.0, since each small shipment now has 4 bytes of check value and not 1.

**Found by** the scenario tests, when [W90](W90.md) was fixed. That wrong answer outranks this.

**Cause.** Thin links carry small shipments, down to one key of 32 bytes. Its check value was 3% of that, and is now 12%. No fewer than 4 bytes can give 2⁻³², and they must go under pad.

**What was tried.** Larger lots, in nine settings. See [hybrid-keys](../decisions/hybrid-keys.md#the-cost).

**Fix to try.** Let a refused stock wait until its path can carry several keys, as a shielded one does.

**Tests.** Five in `crates/lab/sim/tests/scenarios/`, in `thin_supply.rs` and `scarcity.rs`. Their limits are as they were.
