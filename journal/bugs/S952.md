# S952: a peer's key from before an upgrade cannot be collected after a lost site

**Closed.** Once a book has copied every other, each row of 0.3.0 that none has voided gets its pair's counts, if the core still has its pad.

**Found by** a model testing upgrades.

**Promise broken.** Every acknowledged key can be collected at the recovery node (`docs/recovery.md`). The changelog says that [L660](L660.md) is mended once the gateway and the home are upgraded.

**How it showed.** On the real programs, 0.3.0 says `relayed`. Every machine is upgraded, the network is finalised, and `status` is clean. The slave's site is then lost. Its recovery node serves a key from our own network, but answers `catching_up` for the peer's, after `evacuate --stopped` too. `retire-node` ends that. The same came of a key that the new release took in, before going back and upgrading again. Each release alone served the key. The script, which imitates a run of 0.3.0, showed it 3 times of 3.

**Cause.** `Heard::is_alive` keeps 0.3.0's rule for a row with no counts: it needs two stale rows, or every book (`crates/site/gateway/src/holders.rs`). L660's page says so. But an upgrade restarts the gateway, so every waiting key meets L660's trigger. Going back takes the counts from the new release's rows too, as in [A950](A950.md).

**Not needed.** Giving up the pads of 0.3.0's voids. A book that has heard every other has those voids, so their rows never get counts.

**Test.** `bugs/cases/s952_key_from_before_an_upgrade_after_a_lost_site.py`.
