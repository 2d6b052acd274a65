# A57: a revoked application was served while DNS was down

**How it showed.** A node missed `revoke`, and started while DNS failed. Its neighbours reached it at the address that they remembered, so it relayed key and served. No comparison of editions took place for as long as the outage lasted.

**Cause.** Connections for keys and for editions were found independently: each comparison looked the name up afresh.

**Fix.** No two machines share keys without comparing editions. Each end of a new connection names its editions, and if they differ both ends dial for a comparison, with the process's one memory of addresses. So whichever could dial for keys can dial for that.

**Tests.** `any_two_machines_that_connect_for_keys_compare_editions` in `crates/keybraid/tests/processes/daemon/catch_up.rs`, and the test in `crates/site/node/src/peers/names.rs`.
