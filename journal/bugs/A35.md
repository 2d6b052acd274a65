# A35: a name that was revoked at the upgrade left its keys to its next holder

**Found by** a model testing the upgrade, and by one testing the delivery of keys, which filed it as A37. It is another case of [A1](A1.md).

**How it showed.** An earlier release revoked a name and kept its keys. The name was enrolled again after the upgrade, and its slave got the revoked holder's keys with 200.

**Cause.** Keys of earlier formats count as issued at the upgrade's revocation counts. A name that is revoked has its next holder's count already.

**Fix.** They count as the last holders': one less for each name that is not enrolled at the upgrade.

**Test.** `upgrade::a_name_that_is_revoked_at_the_upgrade_leaves_no_key_to_its_next_holder`, which got 200 before the fix.
