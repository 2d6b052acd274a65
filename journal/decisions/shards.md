# Shards

**Not built.** This is the design, and the figures that it rests on. The engine has since been given [30% less to do](engine-work.md). What is left is spread thinly, so three times probably still needs shards.

**Problem.** One thread runs a node's core, so a hub cannot use a large machine. In `bench hub` the engine was 45% of the hub's CPU, which caps the hub at 2.2 cores' worth of work however many it has. On 8 cores it used 2.4, for about 25,000 rekeys a second.

| Share of the hub's CPU, with tokens and a standby | | Belongs to |
|---|---|---|
| Connections: TLS, HTTP and the kernel | 30% | A caller |
| Peers' connections, and the runtime | 13% | A peer |
| The stocks and their ledgers, with messages about them | 25% | A stock |
| The service: tokens, quotas and waiting calls | 7% | A pair |
| The journal, the standby's stream and the recorder | 6% | The node |
| The rest of the engine | 7% | The node |
| The store's threads | 9% | The node |

That is one profile of 4,859 samples, on a busy host, before a commit's keys came to share a record.

## The roofline

100,000 rekeys a second on 16 cores leave 160 µs for each, which the hub's whole cost already fits. They leave one engine 10 µs, and it took 45% of 175.
The node's own part is 13% of the whole, or 23 µs. So **sharding the stocks alone would give about 3.5 times one engine**, and no more. Each shard must also encode its own writes and its own part of the standby's stream.

## Options

| Option | Gain | Why not |
|---|---|---|
| A thread for the engine | [Measured](threads-and-ticks.md) | It cost the hub 8% to 17% more CPU, and leaves the cap |
| Decoding and sealing messages on other threads | Under a tenth of the engine | Too little for a second place that holds session keys |
| A lock for each stock, and any thread runs any call | | Order would depend on the scheduler, so the simulator could not replay it |
| Several nodes at one site | Linear | Works today. Each needs links of its own, and applications must be shared out by hand. |
| **Shards by far node** | Below | |

## The design

A **shard** owns the `Service`, `Stocks` and ledger for some far nodes. Every grade between two nodes is in one shard, since a pair's quota and rising IDs span its grades.
`enc_keys` goes by the slave's node, `dec_keys` by the node in the key's ID, and a sealed message by its sender. So no wire format changes, and the number of shards can differ between two runs or two machines.

The **coordinator** keeps the machine, the carrier and the journal.

| Shared today | With shards |
|---|---|
| The open batch | A shard hands over an encoded block, and is told its commit's number. Blocks of one commit touch different records, so their order is free. A `Pending` holds the block's number. |
| `Tenure`, confirmations and durable commits | The coordinator sends each shard a copy. A stale one only makes a reply wait: each is true of the moment that it names. |
| A ruling, a new lineage, the end of a term | A barrier. No commit closes until every shard has applied it. A reply still leaves through the coordinator's fence, or under a confirmation that is later than its block. |
| Serials | Each shard borrows a range of the lease. IDs need only rise within a pair, and a pair whose slave moves has a floor already. |
| Shipments | Messages to the carrier and back. They run ahead of need, so only a first rekey pays the hand-off. |
| A master's cap, its bound on keys, and its tokens after a move | These span shards. Such a master's calls pass through the coordinator. |
| Keys within the node, wraps and recoveries | Shard 0, since their pads come from several stocks |
| Revocations | A barrier, before the configuration is acknowledged |

The simulator runs the shards and the coordinator in an order drawn from its seed, with a queue between each, so the fault search covers the interleavings.

## Why it was not built

`Env` is one mutable value that every layer takes, and the ledger's tokens, pairs and deeds are indexed for the whole node. Splitting those touches nearly every file of `stock/` and `service/`.
The same files were being rewritten for the log record and the order of commits, and half a sharded core cannot be shipped.

The first step that stands alone is to give `Env` two halves, one of which a stock may only read. The second is a ledger for each far node.

**What it would not mend.** One pair of sites stays on one thread, so `four-cores` and `flat-out-2-hops` gain nothing.
