# P752: `recovery`, `behind` and a tunnel's `peer` take two Unicode spellings for two names

**Found by** a model trying what others' public reports describe.

**What happens.** An unchanged network file, saved with its accents decomposed, is refused by `apply`. For `recovery` it says "no node is called …", at a line of `applications.jsonl`. For `behind` it advises revoking the application.

**Trigger.** No fault. The name has an accent, and is spelt otherwise than in the directory. `bundle` and `enrol --recovery` refuse it too.

**Promise.** CFG14: "Two Unicode spellings of `zoë` are one name".

**Cause.** crates/operator/cluster/src/deployment/spelling.rs:28 respells an application's `name` and `peers`, but not `recovery` or `behind`.

**Elsewhere.** `enrol --behind` takes the other spelling with exit 0 (run), and the gateway compares bytes (gateway/src/export.rs:95, serve.rs; read). A tunnel's `peer` in the other spelling never connects (run once): tls/src/verify.rs and tunnel/src/lines.rs compare bytes.

**Fix.** `apply` and `enrol` respell `recovery`, and `apply` an unchanged `behind` (`respell_terms`). The gateway has a peer's name, and those of its `machines`, in their composed form.
The agent compares a peer's name in its composed form, and derives keys from the two certificates' names, so it agrees with an agent of 0.3.0. Its saved `peer` was [S1284](S1284.md).

**Cost.** A `gateway.toml` with two peers whose names differ only in spelling is refused. A name is composed at each call, which was not timed.

**Tests.** `bugs/cases/p752_*.py`.

**Runs.** 2 of 2, and once by hand. The control holds.
