# S911: across a gateway, our client stays with a cut-off machine although its partner serves

**Closed.** A slave whose key cannot be looked up for another machine's silence gets `catching_up`, which sends a client to the other machine or site.

**Found by** a model testing the clients and connectors.

**Promise.** Given both URLs of a node that has a standby, the client uses whichever machine can serve it.

**How it showed.** A firewall rejected all traffic between Alice's first machine and the other machines, and her standby took over. The peer's next key got `relayed`.
Her client got `peer_unreachable` until its deadline, while a plain call at the standby got the key. That was so in 3 of 3 runs. With a master of our own network, it held in 2 of 2.
It lasts until the cut heals, or some call is slow or gets `catching_up`. A new `keybraid key` process was served in each of five tries, probably since its first handshake is slow enough to ask both.

**Cause,** at `39c58c8e`. `decide_across` (`crates/site/node/src/key_service/crossing.rs`) claims the key in the books before the core has said whether this machine can serve at all.
So a machine with no role says `peer_unreachable` where it would say `catching_up`. `is_unable` (`crates/site/etsi/src/client/site.rs`) does not put that answer to the other machine.

**The same mistake elsewhere.** Read, not run: a silent cut, once a slow answer has raised the client's patience over the 150 ms of the claim; a cut-off home beside a recovery site;
`check_worth_trying` for a master; a machine that cannot reach only the gateway's `api_listen`.

**Not covered.** A master whose machine serves, but cannot reach the gateway's `api_listen`, still gets `peer_unreachable`.

**Tests.** `a_machine_that_reaches_no_other_book_sends_its_slave_elsewhere`, in `crates/keybraid/tests/processes/gateway/catching_up.rs`, and `bugs/cases/s911_client_stays_with_a_cut_off_machine.py`.
