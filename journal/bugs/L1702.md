# L1702: a stopped copy's revoked keys hid its later ones

**Found by** a model that tested the fix of [L78](L78.md) and had not written it. It has been shown only in virtual time, after a restore of both ends.

**Cause.** A node passes over a copy's ended key by shortening the range that it has skipped. The serials above its highest ID are in no stored range, so in a stock with no bind since the restore, nothing changed.
The copy sent its lowest 512 keys again and again. If all were revoked, another pair's later key got 400.

**Fix.** Such a key raises the stock's watermark, as any finished key does.

**Test.** `more_revoked_keys_than_a_copy_sends_at_once_hide_no_other` in `crates/lab/sim/tests/scripted/copies/many_leftovers.rs`.
