# W2144: a pair that had always refused one path got marked keys after a move

**Found by** the fault search, in seeds 8796093022287 and 9895604650026. It came with the fix of [K1002](K1002.md)'s narrowed terms, and was in no release.

**Cause.** A destination marked every key that it had loaded with no owner, in case that was from laxer terms. But any key that was bound before a restart is in that state until its source names the owner.

**Fix.** Only terms that are known count as laxer. With no owner, the present terms decide.

**What may be left.** By reading, a key that a retry had fetched over one path could lose its mark, if its pair then came to refuse that and its destination went back to before the owner.
That happened if the source has lost its disk too: see [K2407](K2407.md).

**Tests.** Both seeds are among those that `search.rs` and `scenarios/lines.rs` run. `a_pair_that_has_always_refused_one_path_…` and `so_it_is_if_its_source_had_missed_that_…` are in `crates/lab/sim/tests/scripted/moves/tokens.rs`. The first was not run without the fix.
