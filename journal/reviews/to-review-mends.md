# Changed checks to review

| Check | Change |
|---|---|
| `links_that_come_into_hearing_…` in `policy/router/tests.rs` | Its first assertion demanded [P380](../bugs/P380.md)'s cause, and now demands the opposite. It also checks that a link which is new to the map waits, and that reports then rule. |
| `crates/tunnel/tests/unkeyed.sh` | The script is unchanged, and still shows its fault. It was K382's and `open`. It is now [K490](../bugs/K490.md)'s and `by-timing`, since it must act within 10 s. |
