# K642: an IPsec gateway's own traffic left in clear while strongSwan was down

**Found by** a model testing the clients. A program on the gateway sent to the far subnet from a socket that was not bound. With strongSwan stopped, or under `--guard` alone, 5 of 5 packets crossed the wire in clear.

**Cause.** The rule matched the source too. Such packets get a source in `local_ts` only from strongSwan's own route, which goes with it. It was the rest of [K180](K180.md).

**Fix.** After address translation, the firewall drops whatever the machine itself begins towards `remote_ts`, from any address. It spares the agent's node and peers by address and port, and `ipsec.except`.

**Rejected.**

- `fib saddr type local` would also take forwarded packets that were masqueraded.
- The `output` hook would drop packets that are translated into the tunnel.
- Connection tracking would tell every answer from a call, but would turn tracking on for all that a gateway forwards.

**Cost.** A gateway that reaches a part of `remote_ts` outside the tunnel, or answers it by UDP, must list that in `except`. Under a default route, DNS still leaves in clear if the file names a host, since no key could come otherwise.

**Tests.** `bugs/cases/k642_gateways_own_traffic_in_clear.py`.
