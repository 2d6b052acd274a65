# P3390: the Rust client moves to the standby when that refuses its second try

**Found by** a model tracing an overload with standbys, in which the standby came to take most of the calls.

**Cause.** `Site::ask_best` noted `overloaded` only in a first answer that came within its patience. So when the other machine's refusal came first, the client took that for a machine that answers better, and turned to it. It also earned less patience than `overloaded` gives. The Python client shares that code. Java's was right.

**Fix.** It goes by the outcome, from whichever machine.

**Cost.** None.

**Test.** `a_second_try_that_is_refused_as_overloaded_changes_no_machine` in `crates/site/etsi/tests/site.rs`.
