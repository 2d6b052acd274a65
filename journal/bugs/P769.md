# P769: after a hand-over, bulk pairs get `shortage` although supply is nearly three times demand

**Found by** a model doing a bank's daily work.

**What happens.** The links make 20 kbit/s. A critical pair asks for 5 and a bulk pair for 2, and nothing is refused. After `admin hand-over`, about 15 of the bulk pair's next 70 calls get `shortage`, while the site's links hold over 800 kB and are filling. The rolling upgrade of `docs/runbooks.md` showed it too, on 11 nodes: `status` then said "More key is asked for than the links can carry. Repair or add links", at a supply of 2.5.

**Trigger.** A planned hand-over or restart, on links that also carry critical or guaranteed pairs.

**Promise broken.** `README.md`: "With enough supply a call is served" (B7). `docs/standbys.md`: "a site can be upgraded with no miss". `docs/routing.md`: bulk "gets the inflow that others leave".

**Cause (by reading).** A link's new leader has forgotten what it held for critical pairs (`ForCritical`, `crates/site/core/src/policy/held.rs:29-53`). So `kept_from_bulk` (`policy/strain.rs:206-214`) sets its mark by the whole level. The held key then grows back to half of the level, far faster than the link fills. That looks like spending by a higher class, and pushes the visible level down to the mark, which leaves bulk nothing.

**The same elsewhere.** A few bulk calls were refused after a `thaw`, which also raises the held key at once. By reading, so does a critical pair that starts on a link with a large reserve.

**Fix.** When the held key grows faster than the link makes key, bulk's mark goes down by the difference.

**What failed.** Moving the mark with every change of the held key mended this too. But the worst pair of sites in `a_bulk_flood_between_cities_is_shared_fairly` then got just under the 60% of its share that it must.

**Test.** `bulk_is_served_while_a_new_leader_learns_…` in `crates/lab/sim/tests/scripted/supply/ample.rs` had 9 and 19 of 120 calls refused after two hand-overs, and now has none.
It replaces a script on real processes that showed the bug only by timing: in 2 of 2 runs before the fix, and not in one run after it.
