# S2424: a pair gets no keys after the faults have ended

**Known issue.** A shielded bulk pair can get almost no keys for 30 s after its node has started from an old disk, if its links are thin and a critical shielded pair within the site uses them too.

**Found by** the fault search, in six fresh seeds. A model traced them. In each, a fixed threshold stood for a cost.

| Seed | Cause | Fix |
|---|---|---|
| 10996916278093 | A late call's keys were kept for its next try only if the keepers were 75 ms away. Here they were 60, with slow disks, so each try started afresh. | They are kept from 10 ms |
| 8798193022912, 10995199397774 | A shipment's least size grew with what was asked. A stock that was refused waited for 6 to 17 kB from links that make under 2 kB a second. | That size is capped while the stock is refused. This also ends [S88](S88.md). |
| 1101311629911, 35186172090967, 10996916279895 | The newest 16 KiB of old keys were wrapped as normal traffic, and short shielded keys cost the link six times their size | That lasts 15 s at most, and the rest go as bulk |

**What is left.** Seed 10996916279895 is served a few times now, and still fails. Two more fail so, on 0.5.0 too, and are not traced: 77203038, a shielded bulk pair on thin links beside a critical one, after old and empty disks; and 77206291, a shielded pair within a site that has moved, after a blackout and new devices.

In seed 9895702050676 the bulk pair is not shielded, and the run is within the fault budget. After one machine's old disk and its partner's restart, the site wraps 446 keys between its own applications in 30 s, over links of 18 to 25 kbit/s. Its slaves have already read 334 of those, which are kept only for a retry. The pair gets one batch in 17 calls.

**Cost.** On a link that is short, old keys can wait longer for their second copy.

**Tests.** `a_shielded_pair_that_asks_for_too_much_still_gets_what_the_links_make`, and the two that name S2424, in `crates/lab/sim/tests/scripted/far_retries.rs`.
