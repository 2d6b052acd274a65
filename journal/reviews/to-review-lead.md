# Checks to review

- The process tests' `once_recovered` waits out `warming_up` too, for the same time. Its list of passing refusals was older than that reason, which a stock gives on a crowded host before it has measured its round trip.
- `a_node_waits_for_a_new_disk_that_serves_but_has_not_met_it` first waits until `west`'s recorder is `east`. It had assumed that, and on a crowded host its staging failed.
- The browser test of a forecast waits for the first refusal as long as its assertion allows, in place of 90 s. Its key lasts about 75 s, and longer if a crowded host slows its client.
