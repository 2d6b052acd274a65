# W17: `quota` for a pair that had collected every key

**Found by** two models, testing the settings and records of clients. It happened while the slave's node was silent, and when the slave collected at a standby.

**Cause.** An unanswered recount was taken as a full one, and a key counted as collected only once its reply was reported as written.

**Fix.** An unanswered recount gives `peer_unreachable`, with no alarm. A recount includes replies that are under way.

**Test.** `a_pair_is_not_said_to_be_at_its_quota_…`, `a_reply_that_is_still_under_way_…` in `crates/lab/sim/tests/scripted/delivery/quota.rs`.
