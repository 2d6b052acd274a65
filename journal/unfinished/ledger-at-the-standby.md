# A standby that keeps the ledger built

[The patch](ledger-at-the-standby.patch) is the rest of the fix of [P11](../bugs/P11.md). Its own page for P11 has the design and each figure.
It also adds the round trip to a link's and a recount's timers, and has a standby that is told that it was dropped wait for no beat. With that, [P52](../bugs/P52.md) did not show in 1,380 spells.

**What it gains.** Two covered sites of real processes held 998,400 uncollected keys, across a proxy of 10 Mbit/s, on a very busy machine.
In one run, a hand-over and a kill at each site missed no rekey, and the slowest took 142 ms. P11's script passed.

**With a token on every key,** hand-overs missed none in two runs. Each kill lost one rekey. Three of those four calls got no answer, from a client that does not ask again.
The fourth was refused, while the destination was itself taken over from. The likely cause is that it looked through every key for memos. The patch indexes those, but that has not been measured.
Its answer can still be 512 kB in one message.

**Why it is not applied.** The scripted tests pass, but two others fail:

| Test | How | What is known |
|---|---|---|
| `the_seeds_of_open_bugs_fail_for_those_alone` | Seed 770010878 says "pair 2 cannot collect" | That reads as the first symptom of [S60](../bugs/S60.md), which was only just within the limit. Check that the key does come, and then change the mark. |
| `a_local_shortage_is_shared_fairly_…` | Its first assertion, of no violation and a least share of 0.8 | Not traced, and not run without the patch. It has no standbys, so try without the change to `carrier/link/health.rs` first. |

It is older than the fix of [L95](../bugs/L95.md), which touches the same files.
