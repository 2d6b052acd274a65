# L64. `replace` took away every copy of a key that was read under an `Idempotency-Key`

- **Found by** a model testing the fixes to `admin`. It is another case of [L52](L52.md).
- **How it showed.** A slave dropped a reply and reused its connection. Its key's machines were replaced, and the retry got 400.
- **Cause.** The checks left out keys that had been read, although one that was read under a token is kept for a retry.
- **Fix.** They count every unfinished key.
- **Cost.** A pair's last keys under a token end only with their lifetime, and the Rust client always sends one. So a machine that alone has them, for a pair at one node or after the other node has retired, waits that long, short of `--force`.
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `a_key_that_was_read_under_a_token_keeps_its_last_machine`.
