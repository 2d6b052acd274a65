# W1292: the warning of voids outlives a retired gateway that saw them through

**Found by** a model testing the fix of [A1242](A1242.md), which added this warning.

**Promise broken.** `status` warns [until the peer has acknowledged the voids](../../docs/gateways.md#after-a-revocation).

**Trigger.** Nothing fails. Alice gets a key for Zoe, and one `apply` drops `east` and with it Zoe. `east` voids the key abroad, and is stopped ten seconds later. Twenty seconds after that, `status` still says that the peer "has yet to tell west that it has voided some keys".

**Cause.** `west` learns of an acknowledgement only by asking the gateway (`are_void_abroad`, in `crates/site/gateway/src/revocations.rs`). It does not ask a retired one, so the pair stays `stranded`. Read, not run: that lasts until the rows lapse, after two hours by default, and `retire-node west` is refused meanwhile.

**Fix.** That of [A1291](A1291.md): a gateway retires only once no holder's book awaits its word. After `--force` the warning stays until the rows lapse, since nobody knows what the peer did.

**Test.** `bugs/cases/w1292_warning_outlives_a_retired_gateway.py`.
