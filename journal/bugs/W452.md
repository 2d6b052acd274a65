# W452: a key that only a silent machine remembers is denied, or repeated with no mark

**Closed.** While it is [catching up](../decisions/gateway.md#catching-up), a book answers 503 for an unknown ID and marks every key. A key that a gateway's other machine may have taken in is marked too.

**Found by** a model [testing gateways](../reviews/gateway.md). It was never released.

**How it showed.** With the former home down and the other books new, `dec_keys` got 400 for a relayed key. The unmarked repeat was found by reading, and was not seen: a book that lacks a key takes it in again under a new pad.

**Test.** `a_key_that_only_a_silent_machine_remembers_is_neither_denied_nor_repeated_unmarked`, in `crates/keybraid/tests/processes/gateway/catching_up.rs`.
