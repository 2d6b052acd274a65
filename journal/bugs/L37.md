# L37: a lone machine that restarted empty overwrote its standby's disk

**Found by** a model testing the core.

**How it showed.** A covered site issued 20 keys between two of its own applications. Its standby was stopped, and the other machine lost its disk and restarted. The standby came back with all 20 keys and was overwritten, so the slave got 400.

**Cause.** The voters granted the claim because that machine already held their votes. That shows that its partner is behind, and not that its own disk has all that the partner's has.

**Fix.** The first rule of [L9](L9.md): a voter refuses a claim from a disk that is behind the furthest commit that it has heard of. The finder's script loses the keys at `9f647e8`, and now gets all 20.

**Cost.** The empty machine waits for its partner, or for `take-over`.

**Test.** `one_voice::a_machine_with_an_old_or_empty_disk_does_not_win_and_overwrite_its_partners_later_one`.
