# The last check of 0.5.0: fresh seeds

**The check is not passed.** 100,000 seeds were due. 100,100 ran on the release build of `bfc49af7`, and 36 failed. A seed is its range times 2⁴⁰, plus an offset. By range, that is 7,000 in 0; 6,900 in each of 1 and 2; 6,800 in 3; 6,600 in each of 4, 5, 8, 9, 10, 11, 12, 20, 32 and 37; 6,500 in 52.

| Offsets from | Seeds |
|---|---|
| 1,800,000,000 | 34,900 |
| 1,900,000,000 | 18,300 |
| 2,000,000,000 | 21,400 |
| 2,100,000,000 | 20,900 |
| 2,200,000,000 | 4,600 |

The seeds are not all independent. Ranges 1, 9, 10, 32, 37 and 52 take the trial of a seed in another range and change a part of it, so some replay nearly the same run. That is why a row can have several seeds.

**Three seeds give a wrong answer within the fault budget, and are [not traced](#not-traced).** Every seed in which a retry gets new keys passes on 0.4.0's build.

A model traced the failures as far as the tables say. It changed no code, and tried no fix. `keybraid search --seed N --trace` replays each.

**Traced** means that the trace shows the cause. **Guessed** means that the seed only fits the issue. "Budget" is the search's own verdict on the [fault budget](../../docs/threat-model.md#the-fault-budget).
"0.4.0" is the same seed on that release's build. Timing differs between builds, so a pass there does not show that the bug is younger. Three new issues have since been given a page and a test: [W2320](../bugs/W2320.md), [W2321](../bugs/W2321.md) and [K2322](../bugs/K2322.md). **The other new ones have neither.**

## Wrong answers, and key

| Seed | Failure | Issue | Certainty | Budget | 0.4.0 | Evidence |
|---|---|---|---|---|---|---|
| 1800000008, 9897404649992, 35186172088840 | A retry gets new keys | New: the judge's excuse is too narrow | The first is traced | Past | Pass | Source and destination both come back from old copies, so the key's bytes are lost, which the judge excuses. The source gets the deed back from its recorder at 29.7 s and ends it at 32.9 s. The slave gets 400, and the master's retry at 93.5 s gets new keys. No design could give the same bytes, but the judge excuses new keys only if the recorder's disk went too. The first also fails on `c78fcaa4`. |
| 1800000607, 1101311628383 | The same | [L782](../bugs/L782.md) | Traced | Past | Pass | The recorder is down from 24.18 to 25.18 s. A site with a standby serves keys within itself meanwhile, with no deposit at a keeper, and both its machines get old disks at 24.85 s. By its code, the judge counts a recorder that was only sent the deed. |
| 3300334884904 | The same | L782 | Traced | Past | Passes | The recorder has come back with an old disk, and confirms nothing from 21.2 to 21.9 s. A site with a standby serves the call at 21.43 s, and both its machines get old disks at 21.65 s. |
| 3300534884527 | The same | L782 | Traced | Past | Passes | The recorder restarts, and confirms nothing from 21.19 to 22.2 s. A site with a standby serves the call at 21.49 s, and both its machines get old disks at 21.52 s. |
| 4399846512664 | `KeyBytesReused`, for three keys | New | **Not traced: it passes under `--trace`** | Past | Passes | Each key follows a moved slave, and is cut from a span of 0 bytes. Such a span reuses no byte. By another model's reading it is a false alarm: `on_arrived` in `restoring.rs` lists a head and a tail for each part even if one is empty, and the judge forgets a shipment that is used up. That is not shown, and the run ends there. Every replay without a trace fails alike, at 17.287, 17.343 and 17.492 s. Why a trace changes the run is not explained. |
| 8797893023691 | A collected key is still stored 27 s later | New | Events traced, cause not found | Within | Passes | A slave moves twice, and collects the key at its source, which is now its home. The home in between has a copy. It asks the source every 5 s, and gets no answer to that. |

## Waits and refusals

| Seed | Failure | Issue | Certainty | Budget | 0.4.0 | Evidence |
|---|---|---|---|---|---|---|
| 10997016277983 | A site hands over no key for 3.4 s | New | Events traced, cause not found | Within | Passes | Syncs take 50 ms. The standby's disk hangs as the active machine is paused for 0.2 s. The standby begins a ballot, and the active machine outbids it. All five witnesses' promises reach it at 5.96 s, but it proposes only after its next periodic question, at 8.89 s. On 0.4.0's build the standby begins no ballot. |
| 57176404644550 | Two pairs' retries get `catching_up` until the run ends, 37 s later | New, and like the cost of [K789](../bugs/K789.md) | Events traced, cause guessed from the code | Within | Fails | The source comes back with an old disk, and the slaves are recovered to another node. The keys are back at 19.7 s. The source has probably erased the mask of their deeds' vouchers by then, since only a wrapped key holds a mask back. `untie_if_foreign` would then hold each retry until its keys end. Masks last 1 s here, and 6 hours by default. With the default, as seed 21992032555718, it passes. |
| 10996916278093 | A pair gets no keys | [P531](../bugs/P531.md), but for every call | One call traced | Within | Fails | It asks for 128 keys within its site. Syncs take 50 ms, and its line has a round trip of 60 ms, 10 Mbit/s and 1% loss. The recorder's and a keeper's confirmations come after 198 ms, and the call is refused after 190. Its calls have no token. Why a later one does not get the refused one's keys ([L1541](../bugs/L1541.md)) was not traced. |
| 3300434883382 | A slave cannot collect a key for 32 s | [S60](../bugs/S60.md) | Partly traced | Past | Fails | Keys of 940 bytes follow a moved slave, and one of the two paths has a link of 12.8 kbit/s. Both holders say that the key is coming. Others arrive at 13.6, 22.0 and 39.1 s, while the slave's node goes on shipping key of its own. |
| 8797893022323 | Three calls are refused after 203 to 219 ms | [P1265](../bugs/P1265.md) | Traced | Past | Passes | A restarted node's first turn takes 49 ms, and commits about 53,000 records. |
| 9897504650410 | Calls are answered after 211 and 235 ms | P1265 or [P560](../bugs/P560.md) | Guessed, not traced | Past | Fails | It has about 30,000 keys. |
| 21992232555851, 10997116278091, 57176604644683 | A lost site is not recovered in 10 s | New | The first is partly traced | Within | Fail | The network is a ring of four. When the site is destroyed, at 4.4 s, its view names one witness, which is also its recorder. No node hails it. Why it has only one was not found. |
| 8798193022912 | A pair gets no keys | None known | Calls traced, cause not found | Past | Passes | A critical pair asks for keys of 1,024 bytes, over links of 12 to 26 kbit/s and lines with a round trip of 150 ms. After the last fault, nearly all its calls get `shortage`. |
| 2200823257463 | A missed rekey | [P8](../bugs/P8.md) | Calls and faults traced | Past | Fails | Eight or more sites, the master's among them, each have a machine paused within 0.3 s. The call is served after 229 ms. |
| 35186272089906 | The same | P8 | Calls and faults traced | Past | Passes | All seven sites' active machines are paused within 0.34 s. The call is refused as `overloaded` after 190 ms. |
| 10996916279687 | The same | P8 or [P2213](../bugs/P2213.md) | Guessed | Past | Fails | Syncs take 50 ms, and eight or more sites lose a machine within 0.3 s. The first calls get `catching_up`. |

## Not traced

These failed in the last minutes. Each was replayed on both builds, and only its faults were read. **The first two rows are wrong answers within the budget.**

| Seed | Failure | Budget | 0.4.0 | Notes |
|---|---|---|---|---|
| 12096427907610 | A retry gets new keys | Within | Passes | No known issue has been matched to it |
| 5499758139059, 40684130227891 | The right slave gets `WrongPair` | Within | Fail | It begins within 30 ms of the slave's move to a site whose standby has a second copy. No known issue has been matched to it. |
| 12096627906708 | A collected key is still stored | Within | Passes | |
| 2100001212, 35186472090044 | A retry gets new keys | Past | Pass | Two nodes get old disks at once. Guessed to be like 1800000008. |
| 2100001319, 9897704651303, 35186472090151 | The same | Past | Pass | Two nodes get empty disks at once. Guessed to be like 1800000008. |
| 3300634884545, 9897704651201 | The same | Past | Pass | |
| 1101311629911, 10996916279895, 35186172090967 | A pair gets no keys | Past | The first two fail | Two nodes get old disks at once, after moves and a revocation of the pair's master |
