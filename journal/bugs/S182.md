# S182: an IPsec connection that named its certificates never loaded

**Found by** a model testing the tunnel agent.

**How it showed.** With `certs = ["FILE"]`, as in `swanctl.conf`, `--check` passed and every round failed with "invalid value for: certs".

**Cause.** `swanctl` sends strongSwan each file's contents, and the agent sent its name.

**Fix.** The agent reads the files of `certs`, `cacerts` and `pubkeys`, at its start and for each key.

**Test.** `examples/ipsec.sh` authenticates by certificates.
