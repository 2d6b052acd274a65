# The log record, takeovers and the upgrade, on real processes

A model that wrote none of the code ran these on a debug build of `4c5f4cf0`, with files in memory. The host was overloaded, so only safety was judged, and no deadline.
It found no lost key and no wrong answer. [A1960](../bugs/A1960.md), which its author had described, now has a page and a test.

## From release 0.4.0 and back

Five nodes, two with standbys, and eight pairs, two of them within a node. 60% of masters' calls had a token, and a quarter of the keys were held across faults. Runs with an odd seed had a recovery node.
Each machine was killed or stopped in turn for the other program: 0.4.0, the new one, 0.4.0, the new one. A machine was killed during `finalise`.
Then came kills, pauses, blackouts, and empty and old disks, some of those written by 0.4.0. Runs from 101 did not go back. In those from 201, three machines changed their storage key during each fault, and no disk was lost.

| Promise | Check |
|---|---|
| Both ends get the same bytes, and an acknowledged key survives | Every key was collected and compared |
| No ID or key is issued twice, and a pair's IDs rise | Every reply |
| A retry under a token gets the same keys | Retries of held keys, before and after each step |
| A key that was read is not given again unmarked | 300 were asked for again at the end |

| Seed | Replies, all collected | Exact retries | Of 300, marked repeats | Broken |
|---|---|---|---|---|
| 1 | 12,980 | 3,285 | 0 | 0 |
| 3 | 10,273 | 2,569 | 3 | 0 |
| 4 | 12,497 | 3,167 | 1 | 0 |
| 101 | 12,845 | 3,355 | 0 | 0 |
| 201, with 64 changes of storage key | 7,209 | 1,903 | 1 | 0 |
| 203, with 74 | 8,564 | 2,091 | 0 | 0 |

The marked repeats were not traced to their faults. The script was not kept, and no defect was planted to test it.

## The outside recorder

The recorder of [an earlier review](gathering-and-the-promises.md) ran unchanged, with its checks of answers, trails and decrypted files.
Its plans were `budget-twins` (seeds 1961, 1971), `sites-twins` (1962, 1970), `moving-twins` (1963, 1972), `far` (1964), `gateways-twins` (1965), `sites` (1966) and `copies-twins` (1967), for 80 s each.
Then, for 60 s each from seed 1973: `large-twins`, `lifetimes-twins`, `names-twins`, `far-twins`, `reshaping-twins`, `budget` and `sites-changes-twins`.
They issued 84,800 keys. It sought 13,200 in a machine's files 5 s after they were read, and 640 after they had expired or been revoked. It excused all that it found, since their node had lost a disk: at least 11 read keys and 170 expired ones.

| What it reported | Why that is no bug |
|---|---|
| Keys lost by a slave that drops a reply and reuses its connection, with no token | The [manual](../../docs/api.md#lost-replies) says so. |
| `trail-gap` at the end, 10 times | It lasts two minutes after an old disk or a second copy. The first six were traced to those. |
| A revoked master's keys served abroad, 14 times | The slave had been sent each before the revocation, and [a void spares those](../../docs/gateways.md#what-a-peer-sees). |
| A master served 1.4 s ahead of its cap, once | That figure comes from charging a call at its retry. Charged at its first try, which a paused machine answered, the master was under 1 s ahead. |
| A key with no path, between two nodes | The slave was at the master's node, its recovery node, as `evacuate --back` then said. The checker had not seen that recovery. |

## Again at `85376a92`

Seed 205 (6,034 replies, 57 changes of storage key), `sites-twins` 1981 and `budget-twins` 1982 (35 s each, 5,102 keys) showed nothing new. One more alarm outlasted its run, and was not looked at.

## Not explained

With a build from before `ae44beee` and a token that hung, one of three open connections was lost in each of three runs. In the one that was timed, its call seems to have waited 3 s. No later run on `4c5f4cf0` showed it.

## Not run

Any change after `85376a92`, such as the new order of commits; approvals; an HSM with takeovers or recovery; power cuts; backlogs large enough for the steps of a takeover to matter; a recorder 75 ms away, where a call is served at its second try. That code was only read.
