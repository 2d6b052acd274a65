# K183: a tunnel's traffic leaves in clear while nothing claims it

**Known issue.** A tunnel's traffic takes the default route, in clear, while its WireGuard interface is down. So does IPsec's, from boot until the agent first starts. A lasting firewall rule of your own prevents both.

**Found by** a model testing the tunnel agent. **Open.**

**Cause.** A WireGuard interface's routes go with it. The agent does not know which subnets the operator routes there, since `AllowedIPs` may be wider. Its table for IPsec is in the kernel's memory.

**Test.** `bugs/cases/k182_wireguard_unguarded.py`, for WireGuard.
