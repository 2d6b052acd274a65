# K1361: a key that crossed a gateway stays on its master's disks

**Closed.** Once the peer says `relayed`, the master's node tells its own core how the gateway has read the key.

**Found by** two models that checked records of clients against the promises.

**Promise broken.** A key that its slave has read is erased.

**How it showed.** In one run, a key was on both machines of its master's site 174 s after it was read. In another, four were. A disk had been lost around each reading: in the second run, the gateway's, under a second after it.

**Cause.** A gateway reports its readings up to 1.4 s later, as any slave's node does ([K726](K726.md)). If it loses its disk in that time, the master's node restores the key to it, as one that waits for its slave. Nobody asks for it again, so it stays for its lifetime. Killing and wiping the gateway just after an export shows that on release 0.4.0. The recorded runs were not traced.

**Fix.** A key with no token is finished there and then. One with a token is marked as read under the gateway's, which the comparison of ledgers carries to a new disk. The gateway still finishes that, since only it knows the last try.

**If both nodes die.** One power cut could still take the reading from both, since each stores it at its next tick. So each now stores that the key is an export, in the commit that its own reply waits for anyway.
A run that finds such a key, and knows of no reading, lets it expire a minute after its start or the last try (`ledger/terms.rs`). That is all that the manual promises a retry. It costs a bit in a record and a byte in a call to the partner, and holds from `finalise` on.

| Other option | Why not |
|---|---|
| The master's reply waits until the reading is stored | One more sync and round trip for every export |
| Take such a key as read when it is loaded | One that never crossed would have no ending in any trail |
| Put the mark in the deed | A deed's rider is unsealed, so a recorder could shorten any key's life. The gateway's own mark covers a master's lost disk. |

**Tests.** `a_key_that_has_crossed_leaves_the_disks_although_its_gateway_forgets_reading_it` and the two after it, in `crates/lab/sim/tests/scripted/endings.rs`, and `bugs/cases/k1361_exported_key_outlives_its_gateways_disk.py`. The gateway's search cannot reach it, since its core is a model.
