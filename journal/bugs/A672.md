# A672: a machine that `replace` has revoked still gets errands, and its word makes a key `relayed`

**Closed.** Connections are kept by a machine's name and address, and dropped when the node's trust changes. The server's certificate is checked against the map before each request, and again before its reply is believed.

**Found by** a model testing gateways.

**How it showed.** `admin replace west --host NEW` exits with 0, the new machine is ready, `sync` exits with 0, and no book is catching up. The gateway goes on sending its errands to the **old, revoked** machine at the old address, and believes its answers. A new key is called `relayed` on that word. The new machine never gets its row, so the gateway has the only copy, and nothing warns. When the gateway is later replaced too, in order and with exit 0, the key is lost: the slave gets a final 400. A lost disk there does the same.

**Trigger.** `replace --host` of a machine that is left running (`of_a_running_machine`, with no fault), or that was frozen and wakes (`of_a_machine_that_was_frozen`). It holds for keys that come within 60 s of the connection's opening, and those keep one copy for their lifetime. So two planned replacements lose an acknowledged key **with no fault at all**.

`of_the_masters_standby`: the replaced machine is the standby of a master's node, and the peer is slow. The revoked machine answers `Mark` in place of the new one, so **an ID falls**.

**Promise.** docs/operations.md: `replace` "revokes the old machine", and `--force` is for "a machine in hostile hands". docs/threat-model.md:62: a revoked certificate is refused, and its open connections close. "How a machine leaves": the command first checks that each unfinished key is at another machine, "so that nothing is lost".

**Cause,** at `39c58c8e`. crates/site/gateway/src/errand.rs:103-113 keeps connections by the machine's *name*, not its address or key, and lines.rs:43, 65 reuses one for 60 s with no check. `State::renew` (lib.rs:73-79) closes only the lines to peers, never `State::lines`. The check before a removal (crates/operator/cluster/src/departures/only_copies.rs) compares pads, and knows nothing of rows.

**The same mistake elsewhere.** Seen once by hand: after `replace --host` of a running gateway, a master was refused for 59 s, while its pair within the network was served after 1 s. Read, not run: a revoked gateway can answer `Export` with a false `relayed`. A revoked holder can answer `Claim` or `Page` with rows of its choice, so that the two ends differ. Voids and `ClearShelf` miss the new machine.

**Cost.** Two look-ups in each errand.

**Tests.** `bugs/cases/a672_replaced_machine_is_still_believed.py`; `a_connection_is_kept_for_as_long_as_its_server_is_expected`, in `crates/site/gateway/src/lines.rs`.
