# W180: `tunnel --check` passed files that could never work

**Found by** a model testing the tunnel agent.

**How it showed.** It called a file valid with `connect = "https://east:7400"`, `"::1"` or `"east:0"`, with an empty `peer`, or with a node's certificate.

**Fix.** Each is refused, with its cause.

**Test.** `an_address_that_could_never_be_called_is_refused` in `crates/tunnel/src/config.rs`.
