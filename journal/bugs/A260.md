# A260: a stream of revocations put off an erasure for as long as it lasted

**Found by** a model reading the code.

**Cause.** A destination gives the source 1 s to end a revoked key. Any later revocation, of any name, began that second again. So while the source was down the key stayed on disk, although it was refused to every caller.

**Fix.** Each key keeps its own time.

**Test.** `a_stream_of_revocations_does_not_put_off_an_erasure_whose_source_is_down` in `crates/lab/sim/tests/scripted/delivery/revocation.rs`.
