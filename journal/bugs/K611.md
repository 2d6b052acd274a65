# K611: replacing a lost site brings its finished keys back to life

**Known issue.** Replacing a lost site brings its finished keys back to life.

**Found by** a model testing the core.

**What happens.** `west` is lost. Anna collects and reads 100 keys from within it at her recovery node, so they are finished. `west` comes back with an empty disk, and `evacuate --back` brings her home. About 70 of the 100 are now whole on `west`'s new disk, and `dec_keys` gives them out again, marked as possible repeats. Nothing ends them before their lifetime, and sending their pads back has cost link key.

**Trigger.** Just the steps of `docs/recovery.md#a-site-is-lost`, with a new machine. The finished keys' pads must take longer to return than the recovery node takes to connect: 26 kB of keys on links of 30 kbit/s do. With 3 kB it did not show.

**Promise broken.** A key that was read is finished: "`dec_keys` gets 400, and the key leaves both nodes' files within 5 s" (`docs/api.md#lost-replies`). A key that one node has finished is erased, and not served, when the other returns with it.

**Cause.** `crates/site/core/src/stock/visits.rs:190-213` (`on_visited`) answers `Noted` whenever `locate_own` finds nothing. After a lost disk, a key within the node is only a parked deed, or not yet recalled, so the news is acknowledged and dropped. The recovery node then forgets the visit. The keepers were never told that the key is finished, so they send the pads, and the key is unwrapped as unfinished.

**The same mistake elsewhere** (read, not run).

- An ordinary move of the slave, if the old home loses its disk before it hears of the reading.
- The visit's other news is lost too: the token that a key was read under, and its single-path mark.
- While the site is away, a finished key's pads stay at the keepers, its wrap at the recorder and its mask at the recovery node.

**Fix to try.** Keep silent in `on_visited` under the conditions of `absence` in `forwarding.rs`: no lease, `awaits_pads`, or `may_turn_up`.

**Runs.** `k611_replaced_site_revives_finished_keys.py`: shown in 3 runs of 3. The control held.
