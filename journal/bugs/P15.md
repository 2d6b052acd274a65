# P15: a slow link refused everything until it held 2.5 kB

**Found by** a model testing files and first use.

**How it showed.** On young links of 0.25 kbit/s, a pair that asked for an eighth of the supply was refused as `shortage` for minutes.

**Cause.** A link that held little counted as dry, and tightened its ration although nobody had taken anything. A slow link is long in filling, so the ration grew until a stock had to leave 6 × 640 bytes.

**Fix.** On a link of under 1.8 kbit/s, a ration tightens only while the link carries at least half of what it takes in.

**What failed.** The same rule for all links let a marginal shortage come back after a rush.

**What is left.** Floors count 640 bytes as a second of any link, so a normal stock still leaves 100 to 300 bytes. Measuring them in a slow link's own rate would leave no room to share it fairly.

**Test.** `a_young_slow_link_rations_nobody_while_it_fills` in `scenarios/slow_links.rs`.
