# A1242: retiring a gateway drops the voids that it owes, and their warning

**Found by** a model testing the fixes to gateways, as a lead from reading.

**Promise.** A revoked name's keys are [voided at the peer](../../docs/gateways.md#after-a-revocation), and `status` warns until then.

**How it showed.** Alice gets a key for Zoe, who is then revoked so that the gateway can retire. The peer acknowledges no void. `retire-node` succeeds, and `status` is clean.

**Cause.** No check at a departure reads `peers_owing`, and only a gateway reports that.

**Fix.** `retire-node` refuses a running machine that warns of voids. Any other machine with the revoked keys in its book warns while no gateway answers for them.

**Cost.** With a peer that has gone for good, a retirement waits for two hours by default, or needs `--force`.

**Testing the fix** found [A1291](A1291.md) and [W1292](W1292.md).

**Test.** `bugs/cases/a1242_retired_gateway_owes_voids.py`.
