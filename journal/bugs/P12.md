# P12: devices with allowed habits starved their link

**Found by** a model testing the clients and connectors.

**How it showed.** Devices with short or empty replies, a count that stopped at 10, a status that hung up, or slow answers gave from none to 59% of their rate.

**Cause.** A short reply ended a draw, only an error halved a batch, any count was believed, and a status call without an answer ended the draw. The leader did not draw while the follower fetched.

**Fix.** A draw goes on after a short reply, and halves after an empty one. A count that is the same as last time is read again after the draw. Any failure of the status but silence falls back to the defaults. The leader draws the next block while one is under way.

**Cost.** One more status call when a count repeats. A crash loses up to two blocks for each device, not one.

**Test.** The device crate's `a_short_reply_an_empty_one_or_a_stuck_count_*`, `habits::a_device_is_drawn_from_while_*`, and `bugs/cases/p12_device_habits_starve_the_link.py`.
