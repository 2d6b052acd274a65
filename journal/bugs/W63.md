# W63: the trail did not name the relays that saw a local key's shares again

**Found by** a model testing the core on real processes. After a lost disk, `audit query --id` had no `resent` entry for a key between two applications of one node.

**Cause.** The entry had the [share](L33.md)'s own ID, which no application or auditor learns.

**Fix.** It has the ID in the share's memo.

**Test.** `the_trail_names_the_key_whose_shares_are_sent_again` in `scripted/keepers.rs`.
