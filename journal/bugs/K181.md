# K181: an IPsec session outlived its key once both agents were stopped

**Found by** the model that wrote the tunnel agent.

**Cause.** Only an agent ended a session.

**Fix.** Each session's `reauth_time` falls just after its key's greatest age. Its PPK has been unloaded by then, so strongSwan cannot open another. [K182](K182.md) is what remains.

**Cost.** Raising `max_age_s` no longer lengthens a session that has begun. IKE's own rekeys are off: without their jitter, both ends began each at once, and sessions were left half deleted. Children still rekey.

**Test.** The last steps of `examples/ipsec.sh`.
