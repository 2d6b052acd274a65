# Lost replies and quotas

Release 0.1.0 erased a key once its reply was written to the socket. A slave with no `Idempotency-Key` that closed its connection
unread lost the key 20 times of 20.

The next release kept such a key for 3 s. That timer is gone: [the last sections](#deleting-the-timer) say why, and the ones before them describe it as it was.

## What counts as evidence

The rule is "a later request, or an orderly close after the whole reply". Each naive reading of it is wrong somewhere.

| Reading | Where it fails | What is done |
|---|---|---|
| Any next request | A pipelined one was sent before the reply | The server peeks just before it writes. Anything there, and that connection gives no more evidence. |
| `close_notify` | A slave that gave up on a paused node has sent one already, and so does one that closes unread | Only TCP's FIN counts |
| A FIN | It can cross the reply in flight | The kernel's count of unacknowledged bytes must be 0 |
| A FIN with all acknowledged | `shutdown` then `close`, with bytes unread, sends a FIN and then a reset | Wait 10 ms for the reset |
| Close our side as usual | Our `close_notify` draws a reset from a slave that has rightly gone, and after two FINs no reset is ever sent | Say goodbye only to a caller that waits for it, and keep TCP open until the verdict |

A second `curl` can reach the core before the verdict on the first, so a repeat waits 50 ms for it. A proxy reads every reply
whole, so the stunnel recipe always ends with a reset.

## Where the key waits

| Option | Outcome |
|---|---|
| Store the whole reply at the slave's node, as 0.1.0 did for a token | Not built. An unread reply and one lost disk would lose an acknowledged key. It also cost two syncs for each call. |
| Keep the key in both ledgers | Kept. [Earlier](refusals-and-retries.md#a-lost-key) this was thought to miss the 5 s for erasure. It does not if the report to the source is due 3 s after the reply, rather than 1.4 s after the end: 3.2 s, a lazy commit of 0.4 s and a fold of 1 s. |

A key that is still unconfirmed at the next tick gets one lazy write, or a restart would keep it for its hour. The token is not
stored: after a restart the same slave gets the key with any token or none, marked. For two applications at one node that write
also stored whose key it was, and a restart then counted it against the quota. The search found that in 2 of 2,000 seeds.

The search catches `TakeWrittenAsRead`. It missed `CountPausedTime` while its slaves always asked again within 300 ms, since a long pause had to
begin in that moment. Half of them now take up to 4 s.

## The client that hung up

Starved standbys, with no fault, left 43 to 132 keys `never-collected` in each of three runs. The guess that the network was merely still
overloaded when the slaves gave up was wrong. A trace of every answer showed that each such key ended in 400, and that for each the client had
hung up on one machine 200 ms after the other's 503. For the three keys looked up, the audit trail said `delivered` two to four times. So the
unread reply had held the key, and the starved slave's next call got through after the 3 s.

| Option | Outcome |
|---|---|
| Wait for the slow machine without limit | Not built. A paused machine would turn its partner's refusal into a hang. |
| Take a reset as proof that the reply was not read, and keep the key for its lifetime | Not built. It would help every client, but a proxy or library that resets after reading would leave used key on disk for an hour. |
| Read the late reply in the background | Not built. The node would take it for read, and refuse a retry from another process. |
| Keep the connection open and unread, for the retry to read | Kept, in `70cfe47`. It also covers a caller's own timeout. A client keeps 32 such calls. |

The runs were `taskset -c 30-31 keybraid drill steady --standbys --load 1.3 --head-start 35 --duration 30`, in a release build, on a machine
whose other work shared those cores. Few keys were issued at all, and so few lost. Stopping the drill's own process for 5 s, three times,
starved the slaves as in the first three runs.

| `never-collected`, in each run | Before | After |
|---|---|---|
| As it is | 1, 1, 3 | 0, 0 |
| With the slaves stopped | 124, 191 | 0, 0 |

Each later run took 215 to 253 keys from kept calls. Hangs (17,000 to 42,000) and needless takeovers (65 to 264) remain. One likely
feedback is untested: each call that loses the race between two machines costs a new handshake. A client that closes an unanswered
`dec_keys`, or exits, still has only the 3 s.

## The quota

Keys that linger would have held a pair with tokens to 3,100 keys a second, and 0.1.0 already refused batches with 8,192 of
10,000 outstanding, since reports come late. Reporting each hand-over at once would double the reports. Instead a source that is
about to refuse asks for a recount, which costs nothing until then and makes a refusal exact. The wait for it comes before the
stock sees the request, so a hoarder's requests do not count as demand. A later search found that such a request then queued
behind later deadlines and was answered late, so the queue is now in order of deadline.

A quota for each pair lets one master hoard a quota for every slave. A fixed cap on the master would bring back the first fault at
a larger number. So past ten quotas each of its pairs keeps room for 256 keys, which is enough for one that collects.

## SKIP with a pre-shared key

rustls has no external pre-shared keys. Native support meant OpenSSL as a second TLS library in every build, and a secret for each
router in configuration that nodes pass to one another. stunnel needs neither, at the price of a port for each router.
Debian's OpenSSL 3.0 turned out to have no DHE-PSK suites, so the recipe also allows plain PSK.

## Deleting the timer

The 3 s made the first promise depend on a clock. It had nine conditions for stopping, and the fault search still lost a key to it in 849 of
2,000 seeds, under an excuse. A key is now finished only by what its slave does, by a count, or by its lifetime. Keys lost on real sockets, with
`examples/small.toml` on a shared machine:

| The slave | `7c3bf81` | `e593168` |
|---|---|---|
| Times out at a stopped node, and retries 5 s later | 80 of 80 | 0 of 80 |
| Behind HAProxy, leaves the reply unread for 1 s, sends `close_notify` and retries | 60 of 60 | 0 of 60 |
| Has its event loop stall past its timeout, so that its library reads the reply and closes | 10 of 10 | 0 of 10 |

A second `curl` got 400 in 100 of 100 tries, before and after, directly and through HAProxy.

| Choice | Why |
|---|---|
| The 50 ms run between the kernel's times for the request and the close | By the process's own clock, a node that wakes from a stall takes an old request for a new one, and one that is busy misses a prompt close. It costs one `getsockopt` a reply. |
| A reply with an `Idempotency-Key` that was plainly read shuts out other calls | The design let any call have it again. But the Rust client and `keybraid key` always send one, so a replayed ID would have got its key twice, where it had got 400. |
| A retry under that value leaves it so | At first it made the key unread again. Seed 911 had a client ask both machines, and the loser's call reopened the key. |
| "Oldest" is by the order of replies | By ID, a late fetch of an old key would be dropped the moment that it was written. Found by reading, before any run. |
| Keys of one batch, and repeats, are not "later keys" | Otherwise one batch and one more key would finish it |
| The slave's node stores the pair with the handover | Without it a restart or takeover would keep every unconfirmed key for an hour |
| `Collected` goes with each report, and again in each new session | A source that restarts counts keys with an `Idempotency-Key` against the quota again, and there can now be a quota of them |
| A holder stops counting a key when a new home seeks it | The new home reports only finished keys, which takes later keys, which a full quota would refuse |

What it costs: a pair whose slave sends an `Idempotency-Key` keeps a minute of keys on both disks. A slave's node that loses its disk is sent all of them again, under
new pad. At first they went at any price, and in seed 1691 13,000 of them starved the links, so that recovery took 60 s. They now go last and as bulk, unless their slave asks, and it takes 11 s.
The node has lost their pairs, and keeps them for their lifetime. A master's retry is still exact for 3 s after the key is finished, since that was promised
and can lose nothing.

Single keys cost what they did. Batches of 128 fell from 1,469 calls a second to 1,390, in medians of three runs whose ranges overlap.

The rule of 50 ms made tests flaky on a busy machine, where a client can close later than that. `keybraid key collect` now sends one more request once it has printed the keys.

The search now loses a key to the new rules in 21 of 1,500 seeds, on a model of the rules kept outside the node. Its small quota is 128, with batches of up to that size.

## Keys that no master got

A standby refused a call at its deadline, and the node issued the keys anyway. With both machines stopped for 230 ms at a time, 26 refused batches left 3,328 keys in the
quota for an hour. Now 22 left none.

| The reply | Its keys |
|---|---|
| Was certainly never written | Are erased, unless a retry could ask for them |
| Was with the standby when the two lost touch | Live on, outside the quota |
| Was written, and perhaps never read | Leave the quota when the slave collects a later one |

The first version had only the last two rows for a standby that was paused, and a test with a quota of 10 then ran into the master's ten quotas. The standby did say
that the replies had come too late, but in a session that had ended, so the node now takes that word from any session. Having the standby report replies in messages that it
ignores was not built: a repeated message would erase a key that a master has.

The limit on memory is the master's ten quotas, which now count the keys outside the quota too. A new setting would have been one more thing to size.

## Restoring keys that were handed over

Without the timer, a pair that sends an `Idempotency-Key` holds a minute of handed-over keys, and a lost disk owes them all. Shipped at any price, 600 kB of
them starved seed 1691's links for 50 s. Shipped as bulk, they got nothing while normal traffic used the links: in the audit's `smoke`, a key whose
reply had been lost still had one copy after 11.5 s, and went with the other node's disk. Now the newest 16 kB of each stock go as normal traffic, and
the rest as bulk. An equal share for all of them was set aside by argument, since it would refuse pairs for as long as the backlog lasted.

## Replies to callers that have gone

In the [audit's](../reviews/independent-audit.md) run on a saturated host, one key of 2,597 that waited got 400 four minutes later. The record has its 185 tries. It was the oldest of its pair's 21 waiting keys, and none of
the 21 had reached the slave. The active machine ran seconds behind, and wrote its replies to connections that the slave had closed after 345 ms. The late collection was not recorded, so the cause is inferred. Three ways to finish
such a key were found, and each lost a key in a test.

| Fault | Fix |
|---|---|
| A reply to a closed connection counted as "handed a later key". After a minute, one new key collected out of order finished every earlier one. **This fits the record.** | A reply to a caller that had closed leaves the quota, and shows nothing about other keys |
| A call that was refused, or failed for another key of its batch, did not count as asking | Any rightful call that finds the key does |
| The runtime hears of a socket late. A `close_notify` that it had missed was taken for the time of the request, so a timeout looked like a prompt close. | The socket itself is asked. That costs one system call, and none when requests follow each other closely. |

The third was the first guess. It does not fit, since the audit's client closes with no `close_notify`, but Python's asyncio and HAProxy send one.

Two simpler fixes were set aside. Not answering a closed caller breaks clients that half-close and then read, which the release serves. Treating the reply as unsent would keep their keys in the quota, and lock them out after 10,000.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/api.md#lost-replies) leaves out.

A client that pipelines `dec_keys` seems to have read each reply that reached its machine before its next request, so it needs an `Idempotency-Key`.
Once a request has overtaken a reply, nothing more on that connection is evidence, since its client may stay a reply behind for good. Such a client should open a new connection.

For `enc_keys`, a retry gets the same keys, not new ones, until 3 s after they are finished, also [after a lost disk](../../docs/keepers.md#deeds).
Keys that were taken for a call which a slow disk then refused wait 10 s for the retry. Those, and keys at the end of their lifetime, are erased once a quorum of witnesses has noted that.
A retry gets `catching_up` from 0.5 s before a lifetime ends until 3 s after the erasure, and then new keys.

## A close is no evidence

The 50 ms rule lost keys to stock Java clients ([L1490](../bugs/L1490.md)) and behind nginx ([L1482](../bugs/L1482.md)). Both take a reply, drop it and close in order. The guess that closing with a reply unread always draws a reset was wrong.

| After an orderly close | Outcome |
|---|---|
| Nothing happens | Not built. It loses no key, but every slave that closes after each call would hold its master to 27 keys a second, and leave an hour of used keys on disk. |
| The key lasts for a minute of newer ones, however late the close | Not built. It needs no clock. But a slave that times out has always had the key's whole lifetime to ask again, and would lose that. |
| That for a prompt close. After a late one the key waits, and the oldest make room at the master's limit. | Kept. The 50 ms now only choose between two waits. |

| Java 17, no token, 100 keys | Lost by 0.4.0 | Lost now |
|---|---|---|
| `HttpClient`, 2 ms timeout | 13, in 74 timeouts | 0, in 87 |
| `HttpsURLConnection`, 2 ms | 4, in 54 | 0, in 30 |

A close is stored and passed on as a reading under one of two tokens that no call has. So it reaches the source, standbys, recorders and a moved slave's homes by the ways that tokens already take, and no format changed.
A close under a real token does not shut out other calls, since the slave that asks again may be a new process.
Release 0.4.0 takes any token for a call's. So until `finalise` a late close is not reported, and a prompt one under a token is reported as that release did.

The master's node chooses which late keys go, since only it knows the master's count. They go in the order of their closes, or of their IDs after a restart.

The search's slaves now close in two of three calls that show no reading. Seed 500066 then lost a key: its slow slave dropped a reply, closed at once, and retried after 94 s of newer keys. That is the stated limit, so slow slaves close late.

## Carrying the minute

A move started a slave's minute again ([K795](../bugs/K795.md)). Its source cannot carry the count, since it never hears of a retry. So the home that he left tells the next, key by key.
The danger is a count that is older than a retry at the new home. Storing each retry there would cost a write for every call of a moved slave. So the new home only remembers the oldest ID that he has asked for, and believes no count after a restart.
