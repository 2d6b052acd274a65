# S50: a forced removal that lost a race retired its node's links

**Found by** a model testing the fixes to `admin`. It came from [K21](K21.md)'s fix.

**How it showed.** After `replace --force` lost a race to any other change, `pull` left the node with no links.

**Cause.** A link's old generation was revoked in the same way whether its devices had left or only its pad was distrusted. `pull` retires a link that the losing side has revoked.

**Fix.** Revoked pad has a list of its own, and `pull` gives such a link another generation. A retirement holds for the link between its two ends, whatever generation each side has reached.

**Test.** `races::a_forced_removal_that_loses_a_race_costs_its_links_their_pad_and_no_more`.
