# W2457: a lone machine that was replaced as the manual says fails `audit verify`

Its trail records a start from an old disk, and `verify` exits with 1.

**Found by** a model [reviewing the fixes after 0.4.0](../reviews/protocol-fixes-after-0.4.0.md). The manual was reworded.

**Cause.** Witnesses keep the end of each trail, and a trail that lacks that end records `rolled-back`. An operator's replacement excuses that only for a machine with a partner, which has the entries. A lone machine's entries are really lost, but the trail does not say that an operator knew.

**Fix.** The entry came from the core's `rolled-back` alarm, which cannot tell a replaced machine from an emptied disk. The ends that witnesses keep can, by the revoked certificate. So a run that began its trail waits for those. If one is its predecessor's, it records `replaced`, which `verify` prints and passes. An emptied disk still records `rolled-back`.

**Cost.** `verify` of the live trails no longer fails for what the replaced machine's trail alone had. `replace` exports that if it can, and queries report the gap. The lying witness is [W3681](W3681.md).

**Test.** `a_lone_machine_that_an_operator_has_replaced_passes_verify` in `crates/keybraid/tests/processes/audit/lost_disks.rs`. It replaces the script, which failed without the fix.
