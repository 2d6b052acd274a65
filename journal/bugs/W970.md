# W970: `relayed` for a key that a refused call had named, and that has been dropped

**Closed.** A refused call [claims nothing](L971.md), and a revoked key gets `failed` whether or not it was claimed.

**Found by** a model testing the fixes to gateways.

**How it showed.** The slave names a key in a `dec_keys` that is refused. The peer voids the key, or the slave is revoked and enrolled again. The peer sends it again and hears `relayed`, and the slave gets 400.

**Cause.** `relay` and `dead_among` took a claimed row for a collected key, and rows were claimed before the core was asked.

**Tests.** `bugs/cases/w970_relayed_for_a_dropped_key.py`.
