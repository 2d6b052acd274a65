# A950: after a gateway has gone back to 0.3.0, a revocation leaves its earlier keys alive abroad

**Closed.** After a run of 0.3.0, a row keeps its note if its checksum fits it, or fitted it before one of the changes which that release makes. A key that 0.3.0 took in [gets counts](S952.md) too.

**Found by** a model testing upgrades.

**Promise broken.** A revocation asks the peer to void every key of the pair that the gateway remembers, and `status` warns until it has (`docs/gateways.md#after-a-revocation`). The changelog excepts only keys that 0.3.0 exported.

**How it showed.** On the real programs, the new release exports a key of Alice's. The gateway runs 0.3.0 for a second, as in `docs/runbooks.md#a-failed-upgrade`, and is upgraded again. Both networks are finalised, and `revoke alice` exits with 0. Zoe then collects the key abroad. With no going back she gets 400. The script, which imitates that run of 0.3.0, showed it 3 times of 3.

**Cause.** `SCHEMA` deletes all of `notes` if the last run did not keep them up (`crates/site/gateway/src/book/table.rs`). They have each row's counts of revocations. `evict` finds rows only through `notes`, so it finds none, and deletes the tenant (`book/endings.rs`). `merge` never takes counts from another book's row. [S952](S952.md) has the same root.

**The same mistake elsewhere.** By reading: a revocation that is made while the gateway runs 0.3.0 is not made good after the upgrade. Nor is a key that 0.3.0 took in voided backwards.

**Not covered.** A key that 0.3.0 took in, and whose pair was revoked before the upgrade, is not voided backwards. It is dead here.

**Test.** `bugs/cases/a950_going_back_hides_keys_from_a_revocation.py`.
