# K183: a tunnel's traffic leaves in clear while nothing claims it

**Found by** a model testing the tunnel agent.

**Cause.** A WireGuard interface's routes go with it. The agent does not know which subnets the operator routes there, since `AllowedIPs` may be wider. Its table for IPsec is in the kernel's memory.

**Fix.** A WireGuard tunnel names its `subnets`, whose traffic the table drops on every other interface. `keybraid-tunnel-guard.service` writes the table before the network is up.

**Tests.** `without_the_interface` in `examples/wireguard.sh`, and the end of `examples/ipsec.sh`. They run the unit's command, but not systemd.
