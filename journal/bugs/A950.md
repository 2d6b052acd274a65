# A950: after a gateway has gone back to 0.3.0, a revocation leaves its earlier keys alive abroad

**Known issue.** If a gateway goes back to release 0.3.0 and is upgraded again, a revocation no longer voids the keys that it had exported before. `status` is clean.

**Found by** a model testing upgrades.

**Promise broken.** A revocation asks the peer to void every key of the pair that the gateway remembers, and `status` warns until it has (`docs/gateways.md#after-a-revocation`). The changelog excepts only keys that 0.3.0 exported.

**How it showed.** On the real programs, the new release exports a key of Alice's. The gateway runs 0.3.0 for a second, as in `docs/runbooks.md#a-failed-upgrade`, and is upgraded again. Both networks are finalised, and `revoke alice` exits with 0. Zoe then collects the key abroad. With no going back she gets 400. The script, which imitates that run of 0.3.0, showed it 3 times of 3.

**Cause.** `SCHEMA` deletes all of `notes` if the last run did not keep them up (`crates/site/gateway/src/book/table.rs`). They have each row's counts of revocations. `evict` finds rows only through `notes`, so it finds none, and deletes the tenant (`book/endings.rs`). `merge` never takes counts from another book's row. [S952](S952.md) has the same root.

**The same mistake elsewhere.** By reading: a revocation that is made while the gateway runs 0.3.0 is not made good after the upgrade. Nor is a key that 0.3.0 took in voided backwards.

**Fix to try.** Keep a note if its checksum still fits its row. Release 0.3.0 never changes an exported key's row, and only deletes it. For a changed row, keep the counts if the note also names the row's ID and pad.

**Test.** `bugs/cases/a950_going_back_hides_keys_from_a_revocation.py`.
