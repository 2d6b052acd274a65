# W959: a chosen challenge joins two settlement streams

**Known issue.** In the settlement example, whoever answers the sender can make the receiver accept the start of one stream and the rest of another.

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** Two streams cannot be spliced (`crates/keybraid/examples/settlement/stream.rs`).

**How it showed.** A stand-in for the receiver gave a second sender the XOR of two first key IDs as its challenge. The real receiver accepted 10 lines of the first stream and the rest of the second, and reported success, in 3 of 3 runs. With a nil challenge it refused.

**Cause.** [S649](S649.md)'s fix. `take_challenge` XORs the challenge into the stream's ID, and nothing authenticates the challenge, so it can select any ID.

**Fix to try.** Seal each message with the first ID and the challenge side by side.
