# W783: nineteen places in the manual contradicted each other

**Found by** a model reading the journal against the code.

**Cause.** One page stated without condition what another limited, or a figure stood twice.

**Fix.** Each now has the other's condition, or links to it: erasure, witnesses after a blackout or a restart, names, disks, a final 401, what a relay sees, masks, memory, the API's forms, TLS, retries, `sync`, edits on a machine, bulk traffic and hung calls.
Two were not edited. The changelog of 0.3.0 describes that release's upgrade. What one second copy or one lost disk can break is stated by the known issues.

**Test.** None can judge prose.
