# K3040: the proxy and the tunnel agent use single-path keys, and say nothing of it

**Found by** a model testing connectors and the operator's tools.

**Promise.** B10, and the README's "Key is never silently weaker", whose exceptions do not cover this.

**Takes.** One lost link, a shortage on one of two paths, or any pair across a gateway.

**Steps.** On the diamond, retire one of west's two links, so that every reply has `keybraid_single_path`. Start two proxies with default settings.

**Expected.** The mark reaches someone, as it does from `keybraid key`, which prints a warning. SKIP cannot mark either, and so refuses a caller that has not accepted such keys.

**Got.** Both logs say only `traffic passes`, and no metric shows it. `docs/proxy.md` and `docs/tunnels.md` never mention single-path keys or `refuse_single_path`.
The node's `single-path` alarm tells the network's operator, but not whoever runs the proxy.

**Control.** With both paths no key has the mark.

**Cause, traced.** `fetch` (`crates/exchange/src/lib.rs`) returns `Outcome::Fetched(key.id, key.bytes)`, and drops `single_path` and the batch's `gateway`. The tunnel agent calls the same function. Only the proxy was run.

**Fix.** `fetch`, which both programs call, logs when a pair's keys begin to have either mark, and when that ends. Both pages name `refuse_single_path`.

**Test.** `bugs/cases/k3040_connectors_drop_the_marks.py`.
