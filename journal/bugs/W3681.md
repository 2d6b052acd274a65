# W3681: a witness that lies can make a trail record an old disk or a replacement

**Known issue.** `audit verify` then exits with 1 for that machine, or notes a replacement that nobody made. No entry is lost or changed. It is the part of [W2457](W2457.md) that takes a compromised node.

**Found by** a model reviewing the fixes after 0.4.0.

**Cause.** A machine believes any end of its trail that a witness shows it, and any base of a view.

**Tried,** and not kept ([patch](../unfinished/W3681-tips-under-the-storage-key.patch)). A witness of 0.5.0 stores a tip without the fields that it does not know. So the patch makes the tip's `owner` a tag of all its other fields under the storage key, and a machine ignores a tip that it cannot vouch for. That passes this bug's test, and fails two others in the same file:

- A machine that is emptied and given a new storage key no longer records its loss (`a_trail_that_has_lost_its_tip_says_so_once_unless_its_machine_was_replaced`). That lets whoever holds a machine erase its trail unseen, which is worse.
- A machine that an operator has replaced records an old disk (`a_new_trail_that_is_found_behind_says_so_unless_a_witness_knew_its_predecessor`). That was W2457.

Both have another storage key than the tip's, and so cannot tell a true tip from a made-up one. To believe such tips as before gains nothing, since a liar would send just those.

**What a fix needs.** A tip that is signed under the machine's certificate, and that carries it. That fits neither the 1,024 bytes that a witness of 0.5.0 takes nor the fields that it keeps. An emptied disk also cannot say whether its earlier tips were signed, so unsigned ones could be refused only some time after `finalise`. A view's base would need the same, in the core. Those are new formats and a new protocol.

**Test.** `a_witness_could_not_make_up_an_end_that_the_trail_lacks` in `crates/site/store/tests/audit.rs`.
