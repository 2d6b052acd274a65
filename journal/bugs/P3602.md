# P3602: an overload that has asked for pauses returns again and again

**Found by** `bench overload` with standbys and tokens, which served 36% of capacity in one run where the build before served 83%. It was in no release.

**Cause.** A trace showed a cycle of about 2 s. The bound came into force only at a line of 110 ms, by when callers were asking the standby too. For half a second nothing was admitted, and every caller was asked to pause for a second. Meanwhile the bound's usual rate fell, although no token was taken. The cores then idled, the bound was lifted, and the callers came back to an unprotected machine.

**Fix.** The bound comes into force at a queue of 20 ms, or 60 without a standby, when a steady load has been up for 0.2 s or within 2 s of a lasting overload. With a standby its rate is cut steeply beyond 30 ms. Its usual rate moves only while its tokens are being taken. See [the design](../decisions/meeting-an-overload.md).

**Cost.** A burst or a stall's backlog within 2 s of an overload can be shed in part where it would have drained. At first any rise counted at once, which shed other bursts too ([P3606](P3606.md)).

**Test.** `an_overload_that_begins_or_returns_is_met_before_its_queue_is_long` in `crates/site/node/src/key_service/throttle.rs`, whose queue reaches 136 ms without the fix, and those in `crates/site/https/src/demand.rs`.
