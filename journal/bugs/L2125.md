# L2125: after `finalise` and a move, a key from 0.4.0 was refused to a SKIP slave

**Found by** a model testing the upgrade on real processes.

**How it showed.** Bob had `refuse_single_path` throughout. Alice got a key over two paths from release 0.4.0. After the upgrade, `finalise` and her move, he got a final 401 by SKIP, and a marked key by ETSI 014.

**Cause.** The fix for [narrowed terms](K1002.md) marks a key that may have been issued on laxer ones. It took a destination's `refuses_single_path = false` for that. But release 0.4.0 stores and sends that for every key, so it meant "unknown".

**Fix.** A destination stores `allows_single_path`, which it sets only from `finalise` on. For an earlier key the pair's present terms decide, as they did in release 0.4.0.

**Test.** `no_key_from_before_finalise_is_taken_for_one_on_laxer_terms`, in `crates/lab/sim/tests/scripted/moves/tokens.rs`.
