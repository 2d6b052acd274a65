# A1014: a void that the peer refuses raises no warning

**Found by** a model testing the fixes to gateways.

**Promise.** [`status` warns](../../docs/gateways.md#after-a-revocation) until the peer has acknowledged the voids.

**How it showed.** Two Keybraid networks. Alice gets a key for Zoe. The far gateway restarts with a `machines` that lacks ours, so it answers 401. Alice is revoked, `status` says nothing of the peer, and Zoe collects the key. If the far gateway is down instead, `status` warns.

**Cause.** `perform` (`crates/site/gateway/src/chores.rs`) takes any 400 or 401 to mean that the peer has revoked the pair too, and takes the queue out of `owing`. `ask_to_void` (`export.rs`) counts both as usual, so the peer is not shown as failing, and nothing is logged.

**Other ways to it.** Read, not run: Keybraid also answers 401 while the foreign application is evacuated from its gateway, or while the pair is restricted. Another peer may answer 400 to a void that it finds too long.

**Fix.** A refused void warns too. Keybraid acknowledges a void for a pair that it has revoked ([W1111](W1111.md)), so a pair that both sides revoke stays quiet.
An evacuated gateway answers a void with 503, since a peer may take 401 as final while the key lives. See also [A1241](A1241.md).

**Cost.** Another peer that refuses such voids leaves a warning until they lapse, after two hours by default.

**Test.** `bugs/cases/a1014_refused_void_raises_no_warning.py`.
