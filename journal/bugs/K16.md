# K16: a status that understated the store shrank the window of spent IDs

**Found by** a model testing the link devices. The fix of [K9](K9.md) caused it.

**How it showed.** A device claimed room for 100 keys and counted 60,000. Once emptied, it repeated its first 1,000, and they became pad again.

**Cause.** A contradictory status gave an unknown size only while it lasted. An empty store's status agrees with itself, so the window was then cut to 16,384 IDs.

**Fix.** A window whose store has once been of unknown size keeps the whole budget, and its records say so.

**Cost.** One failed status during a draw gives that device's window up to 8 MB of memory and 10 MB of disk, until the link's next generation opens another. With `store_keys` set from the start, it never does.

**Test.** `spent::tests::a_store_whose_size_was_once_unknown_keeps_the_budget`.
