# S675: with a slow peer, a pair gets no key at all

**Closed.** An active machine that is in session with no partner needs no mark for keys that were issued since that began, as no other run can have had any.

**Found by** a model testing gateways.

**How it showed.** The peer says `relayed` after 250 ms, which the manual allows. Every `enc_keys` is refused as `peer_unreachable`, with no end, although every key is relayed.

**Trigger.**
1. `with_one_machine_of_the_master_down`: the master's node has a standby, and one of its two machines is stopped. The other serves pairs within the network. So **a standby makes the pair less available than none**. Each refused call also spends a key in both networks.
2. `with_a_token_and_a_patient_client`: no fault. The master sends an `Idempotency-Key`, and retries every 3 s, as a client that backs off soon does.

**Promise.** docs/gateways.md: "If the peer says so within 2 s, the retry or the next call gets that key." docs/standbys.md: a covered node can lose either machine. The brief: keys must keep flowing. Case 1 is in journal/decisions/gateway.md's limits ("a machine whose partner is silent gives none out"), but not in the manual or the known issues.

**Cause,** at `39c58c8e`.
1. `joint_mark` (crates/site/gateway/src/ready.rs:172-178) needs the partner's answer, even when the view says that this machine serves alone.
2. A call with a token leaves nothing ready (ready.rs:162, 209), and the gateway forgets the `relayed` after 2 s (export.rs:137-139). So each retry sends the key again, and waits for the peer again.

**The same mistake elsewhere.** Read, not run: any backward void, of any key, empties the pair's whole shelf (serve.rs:199-202). So a slow peer that voids each key as it expires, as transeuroogs-kms does, can starve the pair too.

**Fix.** Keys that were relayed too late for a call with a token wait at the master's node for its retry, as ready keys do.

**Tests.** `a_patient_retry_gets_a_slow_peers_key_until_that_is_voided`, in `crates/keybraid/tests/processes/gateway/ending.rs`. `bugs/cases/s675_slow_peer_stops_a_pair.py`.
