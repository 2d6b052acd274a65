# W3681: a witness that lies can make a trail record an old disk or a replacement

**Known issue.** `audit verify` then exits with 1 for that machine, or notes a replacement that nobody made. No entry is lost or changed. It is the part of [W2457](W2457.md) that takes a compromised node.

**Found by** a model reviewing the fixes after 0.4.0.

**Cause.** A machine believes any end of its trail that a witness shows it, and any base of a view.

**What a fix needs.** The machine must sign both. A witness of 0.5.0 stores a tip without fields that it does not know, and an emptied disk cannot say whether its earlier tips were signed. So unsigned ones could be refused only some time after `finalise`, and the base would need the same in the core's views. It was not attempted.

**Test.** `a_witness_could_not_make_up_an_end_that_the_trail_lacks` in `crates/site/store/tests/audit.rs`.
