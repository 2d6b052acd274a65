# Lost replies and quotas

Release 0.1.0 erased a key once its reply was written to the socket. A slave with no `Idempotency-Key` that closed its connection
unread lost the key 20 times of 20.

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
