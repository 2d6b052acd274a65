# K381: the guard failed at boot whenever the agent could not start

**Found by** a model [testing the tunnels' guard](../reviews/cities.md).

**How it showed.** With the private key's file missing, `keybraid tunnel --guard` gave an error and wrote no table. With the interface down, packets left in clear.

**Cause.** It loaded all that an agent needs, with the CAs and strongSwan's certificates.

**Fix.** It reads only `tunnel.toml`, and the certificate that names the table. It still fails if either of those is unreadable or invalid.

**Test.** `without_the_interface` in `examples/wireguard.sh`.
