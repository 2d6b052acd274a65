# W959: a chosen challenge joins two settlement streams

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** Two streams cannot be spliced (`crates/keybraid/examples/settlement/stream.rs`).

**How it showed.** A stand-in for the receiver gave a second sender the XOR of two first key IDs as its challenge. The real receiver accepted 10 lines of the first stream and the rest of the second, and reported success, in 3 of 3 runs. With a nil challenge it refused.

**Cause.** [S649](S649.md)'s fix. `take_challenge` XORs the challenge into the stream's ID, and nothing authenticates the challenge, so it can select any ID.

**Fix.** The first ID and the challenge are sealed side by side.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/w959_challenge_splices_two_streams.py`, which showed the bug before the fix.
