# W35: behind the HAProxy recipe, a slave that closes after each call never finishes a key

**Found by** a model testing the fixes to revocation and the server. **This is the price of [L41](L41.md), and stays.**

With `curl` through the recipe, 200 keys of 200 could be collected again, marked as possible repeats, and with `quota_keys = 20` their master was refused.

Behind a balancer, a close that follows a read cannot be told from one that follows a timeout. So the choice is between losing acknowledged keys and
keeping read ones, and the stunnel recipe already makes the same one. A slave that keeps its connection is not affected. The manual now says so.

**Test.** `a_close_through_the_balancer_does_not_finish_a_key` in `crates/keybraid/tests/processes/balancer.rs`.
