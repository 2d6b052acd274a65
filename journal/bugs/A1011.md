# A1011: enrolling a name again leaves its voids on one disk

**Found by** a model testing the fixes to gateways.

**Promise.** A revoked name's keys are [voided at the peer](../../docs/gateways.md#after-a-revocation), and `status` warns until then. Revoking and enrolling again is the manual's answer to a leaked private key.

**How it showed.** Alice gets a key for Zoe, whose gateway then stops. Alice is revoked and enrolled again, and our gateway loses its disk. Once both gateways are back, Zoe collects the key. Without the enrolment, she cannot.

**Cause.** It is a remainder of [A972](A972.md). `evict_abroad` (`crates/site/gateway/src/book/endings.rs`) drops the gateway's entries as soon as it has stored the duty. The enrolment gives the pair new terms, so the home copies the gateway's book. `merge` (`book/changes.rs`) takes each row with no entry for a finished void, and drops the home's entry too. `keys_of` is then empty, and the home stops asking.

**Fix.** A book that copies another keeps its own entries of a revoked pair, so only an eviction drops them.

**Cost.** One more look at the book for each page that is copied. It was not timed alone.

**Test.** `bugs/cases/a1011_enrolling_again_forgets_owed_voids.py`.
