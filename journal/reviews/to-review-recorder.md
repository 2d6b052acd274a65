# Checks that recorders changed

| Test | Change | Why |
|---|---|---|
| Two process tests in `last_copies.rs` | A new disk that cannot reach its peer gets a `take-over` | That peer is its recorder |
