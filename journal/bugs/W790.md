# W790: after a restart, an ID with other bytes is called `relayed`, so the two ends differ

**Closed.** Each row has a MAC under the machine's storage key, and the gateway keeps a 32-bit print of each key. A repeat that cannot be compared gets 503. Errands still rest on TLS, as the peer's own line does.

**Found by** a model reading the journal against the code.

**Where.** `import.rs:28,75`, at `39c58c8e`.

**First fix.** A repeat that this run has no print of is compared with the first bytes by way of the pad, which the gateway's active machine reads. Other bytes get 400. If only another node has the pad, the call gets 503.

**Not built.** A row needs a MAC, and the slave's node must know which pads are too new to lack one, or a forger strips it and has a row of release 0.3.0. That needs a mark that the core keeps with the pad.

| The MAC's key | Trouble |
|---|---|
| The pad's `TagKey` | It is blank once a pad has been restored, salvaged or has followed its slave, so those keys could not be checked |
| The pad | The MAC would say something of the key, to every holder of a book |
| 128 more bits of pad | Half as much link key again, which also counts against the peer's cap. It seems the only sound one. |

**Fix.** The MAC is each machine's own, so no row carries one to another. Its key is the book's, wrapped under the storage key, so a change of that rewrites one row (`crates/site/gateway/src/book/seal.rs`). Before `finalise`, a start seals what release 0.4.0 left. After it, a row with no seal is damaged.

The print is not keyed, since a gateway's two machines share it and have different storage keys. It is stored encrypted, and goes to no other node.

**Cost.** 32 bits about an erased key stay for two hours, for whoever has the file and the storage key. A peer could search for other bytes with the same print, but could as well lie to its master. A repeat of a collected key gets 503 once no machine has its print: after a lone gateway's lost disk, a move, or the upgrade. That needs a master's retry after its slave has had the key. A machine that first runs this release with a finalised bundle copies its whole book again.

**Tests.** `crates/site/gateway/src/book/tests.rs`, `crates/site/gateway/src/search/repeats.rs`, `it_finds_w790_*`, and `bugs/cases/w790_*.py`.
