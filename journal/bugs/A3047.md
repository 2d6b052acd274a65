# A3047: `revoke` waits in silence while `approve` asks its question, or `export` is in a pager

**Found by** a model testing connectors and the operator's tools.

**Promise.** CRT7, CRT27 and B9. `apply` frees the directory while it asks, "for an urgent change".

**Takes.** Plain use. The manual has an approver check each new key with its holder, while the question is open.

**Steps.** Run `admin approve` at a terminal, and leave it at `Approve? [y/N]`. Or pipe `admin export` of 3,000 applications to a reader that stops, as `less` does. Run `admin revoke alice` in the same directory.

**Expected.** Alice is refused at once, or the command says what it waits for.

**Got.** After 10 s Alice is still served, and `revoke` has printed nothing.

**Control.** With the question answered, or the export read to its end, she gets 401.

**Cause, traced.** `Deployment::open` takes `edit.lock`. `approve::run` (`crates/keybraid/src/commands/admin/approve.rs`) holds it while it asks, and `Action::Export` (`mod.rs`) while it prints. `transaction::lock` waits with no word.
By reading, `apply --dry-run` prints under the lock too, and `approve` acts on a survey from before its question.

**Fix.** `approve` gives up the lock before it asks, checks everything again after the answer, and refuses if the effects have changed. `export` prints after it has given up the lock. A command that has waited 5 s for the lock says so.

**Test.** `bugs/cases/a3047_approve_holds_the_directory.py`.
