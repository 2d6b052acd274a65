# T210: any shortage excused a bystander's needless refusals

**Found by** the independent check of [the rule for bystanders](../decisions/lots-and-bulk.md#the-judge), with edited histories. It was in no release.

**How it showed.** One link had a true shortage. An unrelated one was cut while it held 40 minutes of key, and all 750 rekeys over it were refused. The judge found no miss. Nor did it if that link was slowed, or made 102% of its demand, and half were refused.

**Cause.** Shares were worked out from what links released or gave up in a window. Key that the router left in store did not count, so a refusal justified itself.

**Fix.** A bystander must also be short over the whole run so far, with all that the links have stored.

**Test.** `a_shortage_elsewhere_justifies_no_refusal_that_stored_key_covers` in `crates/lab/check/tests/shortage.rs`.
