# P47: one normal application empties its site's reserves

**Found by** a model trying the product as a user. An application on default terms took all of its site's stored key in a second. When both links were then cut, a critical pair stopped within seconds, though the site had held five minutes of its key.

**Cause.** Normal traffic had to leave only 4 s of what critical stocks take. That covers a dip, and not a cut.

**Fix.** A link holds what its critical stocks would take in ten minutes, up to half of its peak, and lower classes cannot see that key. The [decision](../decisions/guarantees.md) has what it costs.

**Test.** `a_normal_rush_leaves_critical_pairs_their_key_for_a_cut`, in the simulator's `scenarios`.
