# S962: with two IPsec children, a gateway cannot send to its own subnets

**Fixed.** The machine's own packets are judged once, by the closest of all children's subnets. It costs nothing. Its script in `bugs/cases` is the test.

**Found by** a model testing the tunnels' fixes.

**Promise.** The firewall drops only a tunnel's traffic. The site's own subnets may lie inside a far one.

**How it showed.** Two children led from 10.5.0.0/24 and 10.6.0.0/24 to 10.0.0.0/8. After `--guard`, the gateway's UDP to its own subnet was dropped in 2 of 2 runs. One child with both subnets held, and so did release 0.3.0.

**Cause.** [K642](K642.md)'s fix. In `Table::ipsec` (`crates/tunnel/src/devices/table.rs`), each child's chain for the machine's own packets spares only that child's local subnets.

**Fix to try.** Judge those packets once, by the closest of all children's near and far subnets.
