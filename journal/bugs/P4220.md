# P4220: a second try that is refused for a shortage ends a call whose first try is being served

**Known issue.** It takes a site with a standby, a pair that is short of key, and a shipment that takes over 50 ms. The caller gets `shortage`, and the key that was on its way goes to nobody. Only the simulator has shown it.

**Found by** the fault search, on seed 8796190022467, and traced by a model.

**Promise.** Every pair that has its paths gets keys once the faults have ended.

**How it shows.** A shielded bulk pair asks for 1,024 bytes every 60 ms, over links of 11 to 36 kbit/s and lines with a round trip of 150 ms. In the 30 s after the last fault its node issues 32 keys, each after 56 to 147 ms. Its master gets none of them.

**Cause.** After 50 ms of silence the client sends the same request to the other machine. The node takes that for one more call, has no key for it, and refuses it at once. The client takes `shortage` as final, and stops waiting for the first try. The trace shows that for all 32.

**Real clients.** By its code, the Rust client takes that refusal as final too (`is_final` in `crates/site/etsi/src/client/site.rs`). It should lose fewer calls than the simulator's, since it allows a longer silence for 2 s after a slow answer, and limits its second tries. [The manual](../../docs/standbys.md#applications) tells other clients to give the other machine 200 ms after any error, which avoids this.

**A fix to try.** Take only the first try's `shortage` as final, in our clients and in the simulator's. Such a refusal could then come later. It was not tried: it was found in the release's last check, and changes the timing of the pinned seeds.

**Test.** `a_seed_of_p4220_still_gives_a_pair_no_keys` in `crates/lab/sim/tests/search.rs`, expected to fail.
