# S82: far nodes became a city's voters

**Found by** a model trying the release as a user would.

**Cause.** Witnesses were the fewest hops away, and more always counted as better. Nothing told the operator's list from a chosen one.

**Fix.** They must lie within 250 km, which is 2.5 ms there and back, and three trunk relays each way. A node with no neighbour so near takes those of the nearest city.
The directory records the list that it chose, and leaves any other alone until one of its witnesses is gone.

**What failed.** With 250 km alone, 4 of the first 2,000 seeds of the fault search missed a rekey in a takeover. Their nodes are scattered and form no cities, so the limit only thinned their voters. It is now at least ten times the median link.
Keeping an empty list as the operator's own lost a key with a disk, in `a_site_with_no_voters_gives_its_keys_shares_while_its_standby_is_removed`, so such a list is still filled.

**Limit.** Distance is read from `at_km`, so a network that gives none counts as one city.

**Tests.** `a_node_takes_fewer_witnesses_before_it_takes_one_from_another_city` and `voters::a_list_that_the_operator_set_outlasts_changes_until_it_is_given_up`.
