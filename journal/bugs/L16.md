# L16: a key that a copy had loaded expired early

**Found by** a model reading a failing seed. A key that the original issued after its copy had started got 400 before its lifetime was over.

**Cause.** A source counted a loaded key's lifetime from its own start.

**Fix.** Any key whose owner is not stored may be issued later, and gets the ten minutes for which a bound key can wait. That covers both ends, and restored keys.

**Cost.** Keys that were bound and never issued stay ten minutes longer after a crash.

**Test.** `a_key_that_the_original_issues_after_its_copy_…` in `crates/lab/sim/tests/scripted/delivery/lifetimes.rs`.
