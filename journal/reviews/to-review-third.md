# Changed checks: moves after a recovery

- `move_on` in `scripted/recovery.rs` now ends a stay by way of the recovery node, as `begin_stay` does for every command. It had left that node out of the history. The tests of [L350](../bugs/L350.md) and [S351](../bugs/S351.md) use it, and no assertion of theirs changed.
- [S350](../bugs/S350.md)'s test must now pass, within 1 s for 10, at every other node, and again once the site is retired.
