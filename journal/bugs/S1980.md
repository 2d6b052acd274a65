# S1980: one peer can take all of a proxy's connections

**Known issue.** A proxy's peers and its own `accept` addresses share one limit on connections. One that fills it, even with idle connections, shuts the others out until it closes some. Give a peer that may do so a proxy of its own.

**Found by** a model reviewing the proxy. Its author had suspected it.

**How it shows.** With 256 open files, Bob's proxy has room for 52 connections. Alice holds 52, and Carol's first is refused. Keys and open connections go on, and no byte is lost. The peer must be listed in an `[[inbound]]` and have the pair's key.

**Cause.** `Room::run` in `crates/proxy/src/room.rs` keeps one count for the process.

**Fix to try.** Count by pair, and set an equal part of half the room aside for each.

**Test.** `bugs/cases/s1980_one_peer_fills_a_proxy.py`.
