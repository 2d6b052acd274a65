# W30: three slips of the operator's tools

**Found by** a model testing the operator's tools.

**How it showed.** The manual's `cp -R` left a revoked bundle in place. A large `apply` with a move reached most trails as "too long ago". `status` was clean during an unfinished move.

**Cause.** `cp -R` copies into a folder that exists. An edition dropped the description that crossed its 128 kB, even of the change just before. `status` looked only at editions and files.

**Fix.** The manual says `cp -RT`. An edition keeps descriptions until they have come to 128 kB, with the one that crosses it. `status` reports an open stay as drift.

**Cost.** Editions stay as large as a large change's description until later ones push it out.

**Test.** `a_large_change_is_still_described_to_a_node_that_gets_only_a_later_edition` and `a_dead_nodes_applications_move_on_an_operators_word_and_lost_keys_are_reported`
