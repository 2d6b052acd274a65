# The design pass of the core

## The problem

Following one key through the code, the route was right but the files hid it. A stock's source was spread over five files beside
the destination's, `node.rs` loaded records, routed packets and ran the loop, and a block was packed in one file and opened in
another. Tuples and bare booleans stood for things with names.

## What changed

| Before | Now |
|---|---|
| One ledger for all stocks, with four checks that a peer's message named a key of its own stock. Two of the [review's bugs](../reviews/cryptographic-review.md) were such checks, missing. | Each stock's account owns its keys, so no message can name another's. Listing a stock no longer scans them all. |
| A block's layout was known to both `shipping.rs` and `landing.rs` | `stock/block.rs` packs and opens it |
| `source.rs` and `supply.rs` did six jobs | `stock/source/` has a file for each |
| `link/mod.rs` and `routing/mod.rs` held most of their folders' logic | They pass inputs on. Health, carrying, gossip and the router have files. |
| Two ways to discard a key that is unfit to issue, and a refusal that could not be reached | One way, and no such refusal |

Neither step changed behaviour. After `7c6614b`, three simulated scenarios with faults gave the same histories byte for byte, and 600
seeds the same summary. After `be74ee9`, five scenarios gave the same histories and traffic.

## What was left

- **An application's three policy fields** are declared in the network file's type and in the directory's. With serde's `flatten`,
  a mistake in either file lost its line number and the list of valid keys.
- **`wire.rs`** is the longest file, at under 400 lines. It is one list of messages, and reads best whole.
- **Fat link-time optimisation** with one code unit made the simulator 10% faster (27 times real time against 25, three runs each)
  and a node 2 MB smaller (one run). The build then took 203 s on 12 cores, where it usually takes about a minute, and it is a newcomer's first command.
