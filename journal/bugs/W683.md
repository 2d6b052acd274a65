# W683: a running recorder is taken out with the only record of a node's retries

**Closed.** A running machine reports the nodes whose tokens or wraps it records. It may leave only while each of those serves, is admitted and is not leaving, or is retired and its recovery nodes have fetched them.

**Found by** a model testing the operator's tools.

**How it showed.** A retry under an `Idempotency-Key` gets a second key with 200, while its first key is still live and can be collected. No command was forced, and none warned of it.

**Trigger.** West has no standby, and has issued a key to a slave at another node, under a token. Then either:

- west dies, and before it is replaced `retire-node` takes out the running relay that is its recorder. That is one bad machine; or
- with no fault at all, west and then its recorder are both `replace`d before the first new machine is installed.

The removal exits with 1 only because west is not there to be told.

**Promise broken.** RTY1, RTY3 and RTY8 (docs/api.md, "Lost replies": a token holds through a lost disk; the exceptions are a move, `evacuate --stopped` and `take-over`). docs/operations.md, "How a machine leaves": the steps are taken "so that nothing is lost". docs/recorders.md excuses only a recorder that is down and is given up.

**Cause.** `check_holdings` (crates/operator/cluster/src/departures/only_copies.rs:105-180) looks only at a node's ledger and estates (`holdings`, crates/site/core/src/stock/one_copy.rs:24). What a machine stores as a recorder is in neither, so nothing is `at_stake`, and the check that the recorded node is serving (line 141) is never reached. West's new run then takes a retired or empty recorder as having no deeds, and the token for new.

**The same mistake elsewhere** (read, not run). `Departure::check` (departures/mod.rs:292) asks nothing about recordings when the machine has a partner, although a recorder is one machine, not a node. So `replace` of a site's machine that records for another node is unchecked. A recorder can also leave with a lost site's wraps before a recovery node that is down has fetched them. Nor does `replace west` check that west's new recorder has been sent all its deeds.

**Runs.** `bugs/cases/w683_recorder_leaves_with_the_only_deeds.py`: both functions showed it in 2 of 2 runs, and once more on another network. Both controls held.

**Cost.** A recorder cannot leave while a node whose tokens it holds is down.
