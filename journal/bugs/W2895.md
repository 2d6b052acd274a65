# W2895: the timeline's rows were out of order after a takeover

**Found by** a model trying the dashboard in a browser.

**Cause.** Rows were sorted by their ends, but a change of role shows only its start.

**Fix.** Such a row is sorted by its start.

**Test.** `a_change_of_role_is_sorted_by_the_time_that_the_page_shows`, in `crates/operator/dashboard/src/timeline.rs`.
