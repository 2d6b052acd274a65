# L27. `pull` revoked an application that nobody had revoked

- **Found by** a model testing the operator's tools.
- **How it showed.** Her certificate got 401, and her acknowledged keys were erased.
- **Cause.** `pull` kept the loser's retirement of her node, dropped its move, and revoked whoever was at a retired node.
- **Fix.** The move is kept. Any other application there stays enrolled without a home, and each command names it and exits with 1 until it is moved.
- **Test.** In `crates/keybraid/tests/processes/races.rs`: `a_lost_move_off_a_retired_node_is_kept_and_nobody_is_revoked`.
