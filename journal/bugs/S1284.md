# S1284: a tunnel stops if its `peer` is saved in another Unicode spelling

**Found by** a model testing the third fixes to the tunnels.

**Promise.** Two Unicode spellings are one name, and [restarting the agent after a change](../../docs/tunnels.md#settings) interrupts no tunnel.

**How it showed.** West's file was saved with the accent of `rené` apart, and its agent restarted. About half a second of pings was lost. With east's agent down the tunnel stayed stopped, in 3 of 3 runs. With the file unchanged it went on.

**Cause.** It is a remainder of [P752](P752.md). `Records::read` (`crates/tunnel/src/records.rs`) compares the saved `peer` by bytes, and so forgets the key in use.

**Fix.** The two are compared in their composed form, at no cost.

**Test.** `bugs/cases/s1284_respelt_peer_stops_the_tunnel.py`.
