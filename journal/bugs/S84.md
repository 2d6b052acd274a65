# S84: nodes never connected over a path that drops large packets

**Found by** a model that put one site behind a tunnel which drops packets of over 1,400 bytes and sends no ICMP.

**Cause.** With `tcp_mtu_probing`, the kernel shrinks its segments after 3 s of silence. Nodes give a connection up after 1 s, and a handshake after 3 s.

**Fix.** The dialling node announces segments of 1,024 bytes, the size that the kernel would fall back on. That binds both ends, and needs no `tcp_mtu_probing`.

**Not taken.** Longer limits would cost 3 s in each direction at every dial, and slow every recovery from a cut.

**Cost.** Headers take 5.1% on top of a full segment, against 3.6%. A path that drops packets of 1,100 bytes still fails.

**Test.** `neither_end_sends_a_packet_…` in `crates/site/node/src/peers/establish.rs`.
