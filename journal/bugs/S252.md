# S252: a lone node on long, lossy lines replaced its recorder without end

**Found by** the fault search, in seeds 8796113022457, 8796113026338 and 8796113028112.

**How it showed.** A master with tokens got `catching_up` for as long as it went on retrying.

**Cause.** Each retry sent the recorder all its deeds again. That filled the line, so the recorder seemed slow and was replaced. The next was sent a whole copy, and fared worse.

**Fix.** A recorder is sent an unchanged deed at most twice. One is waited for five times as many round trips if every other has failed within a minute. At 60 ms and 5% loss, the second alone cuts 34 recorders in 200 calls to 5.

**Tests.** `retries_do_not_send_the_recorder_the_same_deeds_again_and_again` and the one before it in `crates/lab/sim/tests/scripted/bad_lines.rs`.
