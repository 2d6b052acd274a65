# W580: a site that came back from a recovery gave a retry a second key

**Found by** the fault search: `keybraid search --seed 21990317557188`. Its only fault is a partition of 5.6 s, which is within the budget. In seed 21990317557492 the site answers first, and the recovery node then gives another key.

**Cause.** Only an order for new keys checks that the master still lives at the node. A replay does not.

1. The site is cut off and recovered. The recovery node answers a call.
2. The master repeats that call at the site, which has not heard of the recovery. It ties a key to the token, and holds the reply, since its recorder is sealed.
3. The site learns of the recovery and starts a new run, which gets the waiting call afresh. That finds the token and replays its key, and the new view's recorder confirms it.

A wait that was meant for the recovery node had kept the site from that, until the fix of [L560](L560.md) let a known token skip it. Both seeds pass on the build before that fix.

**Fix.** A node refuses a master that lives elsewhere before it looks up its token.

**Test.** `the_seeds_of_w580_pass` in `crates/lab/sim/tests/search.rs`.
