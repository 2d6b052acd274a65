# K9: a store of unknown size was taken for an empty one

**Found by** a model testing the clients and connectors.

**How it showed.** A device whose status gave no size repeated keys after 32,768 others, and its pad was used twice.

**Cause.** An unknown size was 0, which any window covered.

**Fix.** A status that is missing or contradictory gives no size, and a store of unknown size gets the whole budget of a million IDs.

**Cost.** Up to 8 MB of memory and 10 MB of disk for such a device, unless `store_keys` is set.

**Test.** `spent::tests::a_store_that_is_boundless_or_of_unknown_size_gets_the_budget`, and the device crate's `only_a_status_that_can_be_believed_*`.
