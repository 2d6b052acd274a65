# S1980: one peer can take all of a proxy's connections

**Found by** a model reviewing the proxy. Its author had suspected it.

**How it showed.** With 256 open files, Bob's proxy had room for 52 connections. Alice held 52, and Carol's first was refused. Keys and open connections went on, and no byte was lost.

**Cause.** `Room` in `crates/proxy/src/room.rs` kept one count for the process.

**The same mistake elsewhere.** The lines on which proxies agree on keys were not counted at all, so one peer could fill the files with those.

**Fix.** Half of the room is set aside for the pairs in equal parts, and the rest goes to whoever asks. A peer with over 128 lines loses its oldest.

**Cost.** Among many pairs, one can have only a little over half of the room.

**Tests.** `bugs/cases/s1980_one_peer_fills_a_proxy.py`, those in `room.rs`, and `a_peer_that_opens_line_after_line_loses_its_oldest`.
