# P3571: a takeover just after an overload takes our clients half a second

**Found by** a model testing [the bound on admissions](../decisions/cheap-refusals.md). It was in no release.

**How it showed.** The active machine was stopped 0.3 s after an overload had ended. About half of the rekeys then took 510 ms, and the rest 60.

**Cause.** For 2 s after a refusal with a pause, the clients allowed 500 ms of silence and made no conditional try.

**Fix.** They leave out only the try at 50 ms, and make the one at 100 ms.

**Cost.** Such a takeover still takes those callers 50 ms longer than others. Calls that wait over 100 ms in an overload cost the standby a request again, which was not measured.

**Test.** `a_site_that_has_asked_for_a_pause_is_spared_the_first_conditional_try` in `crates/site/etsi/tests/hints.rs`.
