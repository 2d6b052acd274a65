# L910: a jump of a gateway's clock voids a relayed key

**Closed.** No row is voided for its age. One that looks old, by the calendar or by the book's clock, is judged [by its pad](L784.md).

**Found by** a model testing the clients and connectors.

**Promise.** A jump of the clock expires no acknowledged key, and a key that a peer [sends again](../../docs/gateways.md#what-a-peer-sees) gets `relayed`.

**How it showed.** A key got `relayed`, so its master has it. The gateway's clock went 3,700 s ahead, and the peer sent the key again, as another Keybraid does at a master's retry.
It got `failed`. With the clock put right, the slave got a final 400. That was so in 4 of 4 runs, and the control held in 2 of 2.

**Cause,** at `39c58c8e`. `Gateway::relay` (`crates/site/gateway/src/import.rs`) compares `expires_unix_s` with the calendar, and voids in every book each row that looks too old.

**The same mistake elsewhere.** Read, not run: a clock that was behind when the key came, and is then corrected; a gateway whose two machines' clocks differ.
If the clock was ahead when the key came, a repeat gets `relayed` after its pad has expired.

**Tests.** `bugs/cases/l910_clock_jump_voids_a_relayed_key.py`.
