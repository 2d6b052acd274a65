# L1200: a slave that drops a reply, and collects newer keys for a minute before it retries, loses that key

**Limit of the design.** A slave that pipelines or drops a reply under an `Idempotency-Key` loses that key if it collects newer ones for a minute before it retries. So does one that closes at once with its reply unread, with or without a token ([L1490](L1490.md)), and sooner past `quota_keys` such keys. After a late close, only the master's limit can take it ([K1481](K1481.md)). Retry first.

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

**Test.** `bugs/cases/l1200_pipelined_key_lasts_a_minute.py`.
