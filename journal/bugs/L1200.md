# L1200: a slave that drops a reply, and collects newer keys for a minute or up to a quota before it retries, loses that key

**Known issue.** A slave that pipelines or drops a reply under an `Idempotency-Key` loses that key if it collects newer ones for a minute before it retries. So does one that closes at once with its reply unread, with or without a token ([L1490](L1490.md)), and sooner past twice `quota_keys` keys. After a late close, only the master's limit can take it ([L2452](L2452.md)). Retry first.

**Found by** a model checking a record of clients against the promises.

**Promise broken.** Both ends get the same key, or neither does. The README and [C17](C17.md) made an exception only for a slave that sent no token. [The API's page](../../docs/api.md#lost-replies) does state the minute, so this is what remains of C17 with a token, and no regression.

**Trigger.** No fault. Bob asks for a key under a token. The reply reaches his machine, and he sends another request before he reads it. Then he loses the connection, and collects newer keys for 70 s. His retry under the first token gets 400, although Alice has the key and its lifetime is an hour.

| Bob | Keys lost after 70 s |
|---|---|
| Sends the second request after the reply has arrived, and collects newer keys | 10 of 10 |
| The same, but collects only one newer key | 0 of 10 |
| Sends both requests in one write, and collects newer keys | 0 of 10 |
| Sends no second request, and collects newer keys | 0 of 10 |

**Cause.** The second request counts as a sign that the reply was read. A key that was read under a token is finished after `MOVED_ON_AFTER` (`crates/site/core/src/stock/ledger/read.rs`).

**A fix to try.** No node can tell this Bob from one who read the reply. To keep every such key for its lifetime would leave used keys on both disks for an hour, and fill the master's limit. So let a slave say which replies it has read, and finish its keys only then. Short of that, this is a limit of the design, which the README's table and the threat model now state.

**Why it stays.** That acknowledgement is a new interface, which others' clients would not send. Without it, each way of keeping the key longer breaks the promise that used keys are erased, or the bound on memory.

**After a close.** The node cannot tell these from a slave that read its reply either, since libraries and proxies close in order both ways.

| Bob closes with his reply unread | His key lasts until | Keeping it longer would |
|---|---|---|
| Within 50 ms of the call | He has collected newer keys for a minute | Leave every key that `curl` fetches on both disks for its lifetime |
| The same | He has closed on `quota_keys` newer ones, and collected as many again | Leave a fast pair's memory with no bound |
| Later, as on a timeout | His master is at her limit, and he has 256 newer such keys | Refuse for good a master whose slave always closes late ([K1481](K1481.md)) |

**Tests.** `bugs/cases/l1200_pipelined_key_lasts_a_minute.py`. Each row of that table has one in `crates/lab/sim/tests/scripted/delivery/closes.rs`, which also checks that the key lasts until just before its limit.
