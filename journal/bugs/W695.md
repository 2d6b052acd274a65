# W695: the upgrade from 0.2.0 loses the tokens of keys within a node that had lost its disk

**Found by** a model testing the operator's tools.

**What happens.** After the upgrade, a retry under an `Idempotency-Key` gets a second key with 200, while its first can still be collected. Just before the upgrade, release 0.2.0 answered a like retry with the same key.

**Trigger.** A node with no standby has waiting keys between two of its own applications, issued under tokens. Under 0.2.0 its machine dies and is replaced, and it gets those keys back. The network is then upgraded by the runbook, within the keys' lifetime. The runbook itself says to replace any dead machine just before an upgrade. No machine is bad during the upgrade.

**Promise broken.** OPS47 (CHANGELOG.md: "Nothing stored is lost"), RTY1, RTY3 and RTY8. RTY3's exception for this upgrade needs a very recent copy of a disk and silent peers, and here there are neither.

**Cause** (read, not traced). `Shares::add_key` (crates/site/store/src/convert/shares.rs:55) strips each memo at the source and ignores its call, on the assumption that the "source has each token beside the memo". A share that came back from a keeper seems to have it only in the memo. The deed that `changes` then makes has no `issued`. The keepers' deposits do have the token, and why reclaiming them does not bring it back was not looked into.

**The same mistake elsewhere.** The same lines strip the memo of a restored key whose slave is at another node. In one random run with both kinds of pair, only retries within the node were seen to fail.

**Runs.** `journal/unfinished/w695_upgrade_forgets_a_restored_token.py`: 2 of 2, and once in a random run. The control, with no lost disk, held.

**Fix.** The conversion makes each of a source's memos a deed, for shares and for restored keys alike. A disk that release 0.3.0 has converted has lost them already, so no later release can mend it. That release broke the promise, and it ended with those keys' lifetime.

**Cost.** One more record for each such token, once. It was not timed.

**Test.** `a_token_that_only_memos_have_is_converted` in `crates/lab/sim/tests/scripted/delivery/released.rs`. Its records are written by hand, in format 5. The case has not been run again on release 0.2.0's own program.
