# P260: after a lost disk, pairs can get `shortage` for 1.3 s

**Known issue.** If a node loses its disk just after its links have drawn from their devices, its pairs get `shortage` for about 1.3 s, although new link key comes much sooner.

**Found by** `keys_that_were_read_are_not_sent_again_at_the_cost_of_new_ones`, when an unrelated change drew a few more random numbers and so moved the draws. That test tries two moments, and neither shows it now.

**Cause.** Not traced in full. The two links came back with 339 and 714 bytes, which the lost keys took. The source then booked nothing for 1.3 s, through three more draws. The links still reported bursts of 7,499 bytes, from before the loss.

**Test.** `service_would_be_back_within_a_second_however_little_the_devices_hold` in `crates/lab/sim/tests/scripted/supply/recovery.rs` tries twenty moments, and is expected to fail.
