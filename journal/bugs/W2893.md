# W2893: the timeline said that nothing was on record when filtered by `alice->bob`

**Found by** a model trying the dashboard in a browser.

**Cause.** The filter matched a pair only with a space on each side of its arrow. An empty list had the same words with a filter as without.

**Fix.** Spaces around the arrow count for nothing, and an empty result says "Nothing matches the filter".

**Tests.** `a_pair_is_found_however_its_arrow_is_spaced` in `crates/operator/dashboard/src/timeline.rs`, and `browser/past.test.js`.
