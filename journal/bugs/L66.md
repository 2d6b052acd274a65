# L66: removing a keeper or a standby left waiting keys with one copy

**Known issue.** Such a key has one copy once the standby that had the other is dead or replaced, and one more lost disk takes it.

**Found by** a model testing the fixes of [L33](L33.md) and [W5](W5.md).

**How it showed.** `retire-node` of a relay that kept a share of a waiting key succeeded. So did `remove-standby`, where the key was issued with that standby in step and so had no shares.
The key's node then lost its disk, and the slave got 400.

**Cause.** The check let a node go once the stock's other end had the same keys. But a share's only use is to outlive that other end's disk, and a standby's keys were not checked at all.

**Fix.** One rule for both: the machine is first kept from getting more such copies, and leaves once those that it has are finished. Keys that were read under a token count too.

| Machine | Gets no more, since | Waits for |
|---|---|---|
| A keeper | It stores no share's memo while it is leaving, so the source does without it | Its shares for a node that stays. `replace` waits until that node has them too. |
| A standby | Its partner is told to stand alone, and gives each key shares from then on, even at a site with no voters to let it. The order is repeated until the save. | Its node's own keys that have no shares, for as long as they get fewer |

**Options that lost.**

- Giving waiting keys shares afterwards would need no wait. But it shows relays part of a key that was issued as seen by none, and a node with one neighbour would have to show it the whole key.
- Shares for every key, with a standby or without, would bound each covered site's own pairs by link key.

**Open.** A key that has no shares never gets any. So if its standby goes without that wait, it has one copy until it is finished, and one more lost disk takes it. That is so in three cases.

| The standby | Is not waited for, since |
|---|---|
| Has died, or is silent and so taken for dead | Its copy is gone already. An operator who only stopped it must keep its disk. |
| Is replaced | Its successor is sent every key, once that is installed |
| Came from an `add-standby` that lost a race | Its site may serve nobody until it has gone, and then no key would ever be finished |

No order of the operator's steps helps the first, so only the first option above would. It could send the key under two shares as pad, in their memos, but every takeover would then spend link key on all waiting keys. It was not built.

**Cost.** A keeper for a busy pair may have to lose its link to that node before it can retire. `remove-standby` can wait for 2 minutes, and is refused for up to a key lifetime while such a key is not collected, or is kept for a retry.

**Tests.** `a_keeper_is_not_retired_while_it_has_a_share_of_a_waiting_key` and `a_standby_leaves_only_once_each_key_within_its_node_has_shares` in `processes/last_copies.rs`, with `a_site_with_no_voters_…`, and `scripted/leaving.rs`.
`a_standby_whose_change_lost_a_race_…` in the first, and `a_local_key_that_a_dead_standby_had_…` in `scripted/standbys/exposed.rs`, are expected to fail.
