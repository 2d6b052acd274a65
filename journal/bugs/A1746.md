# A1746: a stopped gateway retires with voids owed, after a `restrict`

**Found by** a model testing the fix of [A1291](A1291.md).

**How it showed.** Zoe was restricted to another partner, and later revoked while her gateway was stopped. `retire-node` exited with 0, and she collected abroad a key of Alice's.

**Cause.** The check asked only the nodes of her present partners. The directory forgets pairs.

**Fix.** It asks every node that has or had an application. A name that was foreign before it was enrolled again counts too, which no test shows.

**Cost.** Retiring a gateway needs `--force` while a machine of any such node is down.

**Test.** `bugs/cases/a1746_gateway_retires_after_a_restriction.py`.
