# W2761: ten seconds of 401s page the operator nearly a minute after they have ended

**Found by** a model doing a settlement house's work.

**Promise.** TRL34, and `docs/monitoring.md`: `KeybraidShutOut` is for an application that "keeps getting 401".

**Takes.** Plain use. The manual says to `move`, and then to point the application at its new node.

**Steps.** Run Prometheus with the shipped rules. Move Alice to `north`. She calls `west` for 10 s more, and then rekeys at `north`.

**Expected.** No page, since the rule waits a minute to pass over short spells.

**Got.** 52 to 54 s after her last 401, and over 100 good rekeys later, a page fires: "An enrolled application keeps getting 401 at west". There is nothing left to mend. It also fired for a proxy that was reloaded 25 s after its move.

**How often.** 3 of 3, and once by hand. The control, in which she never calls `west`, passes.

**Cause, traced.** `ShutOutCallers::report` in `crates/site/node/src/key_service/shut_out.rs` lists a caller for 60 s after its last 401. That is as long as the rule's `for: 1m` in `examples/prometheus/alerts.yml`, so the wait filters out almost nothing.

**Fix.** The metric counts a caller only until its next call is overdue: 10 s beyond its longest pause so far. So ten seconds of 401s count for twenty, and a caller that tries every 45 s counts throughout. `status` still lists it for a minute.

**Cost.** A spell of over 50 s still pages for up to 10 s after its end, or longer if its calls were far apart.

**Test.** `a_spell_goes_on_only_until_the_next_call_is_overdue`, in `crates/site/node/src/key_service/shut_out.rs`.
