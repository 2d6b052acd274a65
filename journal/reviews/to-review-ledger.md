# Checks that deposits changed

| Check | Change |
|---|---|
| `and_a_disk_that_is_lost_before_its_first_start` | It must now pass, and also checks a retry and every waiting key |
| `the_seeds_of_l235_pass` | Its seeds must now pass. They drift, so `keepers/deposits.rs` has the tests that fail without the fix. |
| `keys_that_were_read_are_not_sent_again_at_the_cost_of_new_ones` | Unchanged. It failed while the new question drew a random number, and passes now that it draws none. What it found is [P260](../bugs/P260.md), with a test of twenty moments. |
