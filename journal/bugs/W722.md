# W722: a report charges a pair for the time down of a site that it has left

**Found by** a model testing storage.

**What happens.** Alice is moved from `west` to `south`, and `west` is then stopped for 30 s, as in the runbook for maintenance. Every rekey succeeds, and the report has no episode. It gives the pair an availability of 61%, and exits with 0. The class, the applications and the far site get that figure too.

**Trigger.** Plain use: `move` or `evacuate`, and then any time down at the former site. By reading, time down at the new site before the move counts too.

**Promise broken.** `docs/history.md`: "Availability is the fraction of the period in which a pair was in no episode and both its sites were up" and "A group has the mean of its pairs" (TRL19).

**Cause.** `crates/operator/report/src/assemble.rs:60-72` works out one availability for each `Pair`, which includes its sites and class, over the **whole** period. Line 27 then takes the plain mean. A pair that has had two sites gets the mean of two figures, neither of which is cut to its stay.

**The same elsewhere (by reading).**
- After a recovery, the lost site's time down counts for ever against pairs that are served at the recovery node, so they tend to 50%.
- Once the former site is retired, one line is `None`, so the pair and its whole class have `null`.
- The error goes both ways: an outage at the present site is halved, since the former site's line is clean.
- A pair that has moved, changed class or been revoked counts twice in each group's mean.
- `node/src/history/notes.rs:78` takes the sites when it counts, up to a second after the call, so keys from just before a move go to the wrong site. That was seen.

**Runs.** 2 of 2. The control, with Alice at `south` from the start, held.

**Fix.** A sheet says from when a pair had its sites, and a change of the directory begins a new row. A pair has one availability, from its episodes and each site's time down within its stay. A group has the mean of its pairs.

**Test.** `a_site_is_down_for_a_pair_only_while_that_is_there`, `a_sheet_says_from_when_a_pair_had_its_sites`, and the script.

**Limit.** A pair with no call in the hour of its move counts at its old site until its next call. Keys from the second before a move can count at the new site.
