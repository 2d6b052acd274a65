# S2620: a `renew` that misses a machine with its key in an HSM blocks that machine's renewals, and every later change exits with 1

**Found by** a model testing the operator's tools.

**Promise.** HSM5: `renew` certifies a key in a token again if its machine answers. Also OPS3.

**Takes.** One ordinary fault: the machine is off during a `renew`.

**Steps.** Move `east`'s key into a token. Stop `east`, run `admin renew`, and start it. Run `sync` and `renew --node east`.

**Expected.** `east` gets a new certificate for its key.

**Got.** Both exit with 1: "a change cannot put one in a file in its place". So does each later change, such as `cap`, `enrol` or `revoke`. `east` keeps its old certificate. `admin certs` lists the one that it refused, and exits with 0. The error says to run `request` on the machine, which I did not try.

**How often.** 4 of 4. The control, which renews only once it is back, passes.

**Cause, traced.** The directory does not store that a key is in a token: `take_renewals` (`deployment/in_use.rs`) learns it from each survey. So `certify` (`deployment/certificates.rs`) makes a key in a file for a silent machine. `certify_same_key` (`deployment/tokens.rs`) then renews the directory's certificate, which is for that key. `own_files` (`sync.rs`) keeps sending both.

**Elsewhere.** By reading: `set-balancer`, `--offline`, `request` in `deployment/requests.rs`, and a token that is away.

**Fix.** The machine's own word outranks the directory. If its key is in a token, and the bundle has another key in a file, the next change drops that key and its certificate, and says to renew again.

**Test.** `bugs/cases/s2620_renewal_misses_a_machine_in_a_token.py`.
