# K380: a tunnel's table stayed empty after it was flushed

**Found by** a model [testing the tunnels' guard](../reviews/cities.md).

**How it showed.** After `nft flush table`, with the WireGuard interface down, IPv4, IPv6 and forwarded packets left in clear. Neither the running agent nor `--guard` mended it.

**Cause.** A flush removes the rules, and leaves the chains and sets. Both took those as proof of the rules.

**Fix.** Both look for a rule, and write the table anew without it. They do not notice an edit of single rules or other chains.

**Test.** `without_the_interface` in `examples/wireguard.sh`.
