# P10: one relay's hung disk had calls refused while another path was full

**Found by** a model testing the core.

**How it showed.** Some seconds after a relay's syncs hung, most calls were refused as `shortage`, after 190 ms. Killing that relay cost nothing.

**Cause.** A grant from a link's reserve needs a sync at both ends. The level went on counting the reserve, so second lanes were booked there again and again, and lapsed.

**Fix.** The leader treats the reserve as locked once no grant has ended for 100 ms, as it does without witnesses, and says so in its heartbeat.

**What failed.** That alone left refusals. The follower counted the unanswered grant as the leader's pad, so it kept the last bytes that the leader needed. It now leaves that grant out while the reserve is locked.

**Cost.** A link whose syncs take over 100 ms is routed around while it waits for one.

**Test.** `a_relay_whose_disk_hangs_is_routed_around` in `scripted/supply/hitches.rs`, with the relay as follower and as leader.
