# W48: `status` stayed at 0 for a pair at one node

**Found by** a model testing clients.

**How it showed.** A client that waited for `stored_key_count` waited for ever, although every request was served.

**Cause.** `status` counts a stock, and such a pair had none.

**Fix.** `status` fills and counts the stocks of its [keepers](L33.md). A node that needs none reports the quota.

**Test.** `status_comes_to_count_keys_for_a_pair_at_one_node` in `scripted/keepers.rs`.
