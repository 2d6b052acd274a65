# P2670: the project's client asks an overloaded node seven times in a second, so an overload serves almost no normal pair

**Known issue.** No fix has landed.

**Found by** a model testing overload.

**Promise.** SVC27: past capacity only the excess is refused. Also B7.

**Takes** plain use: more calls than a node can serve, made through `keybraid-client`.

**Steps.** Answer one `new_key` with 503 `overloaded` and `Retry-After: 1`, as a node does.

**Expected** a pause of about a second, at a random offset. **Got** seven requests in 0.7 s, with pauses that double from 10 ms. It showed in four runs of four, and the control held.

**Cost.** A refusal takes a quarter of a rekey's CPU. `bench overload` never retries, so it hides this. I gave its generator the client's pauses, at 30,000 rekeys a second on two cores. In one run, keys delivered fell from about 7,800 a second to 3,200. After the first 0.4 s only the critical pairs were served in time, and 39% of calls took over 200 ms, retries included. Service returned 2.4 s after the peak. No key was lost.

**Cause,** traced. `Client::call` in `crates/client/src/lib.rs` heeds `Retry-After` only for `warming_up`, and has no jitter.

**Fix.** Let the node say how long to stay away, by how much it is refusing, and have `Site::send` refuse locally until then. A prototype delivered about 9,800 keys a second under the same retries. A fixed second would make a passing refusal dear. By reading, the Java client has the same pauses.

**Test.** `bugs/cases/p2670_client_hammers_an_overloaded_node.py`.
