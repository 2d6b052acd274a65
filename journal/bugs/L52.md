# L52. `replace` took away the only copy of a key whose reply the slave never read

- **Found by** a model testing the operator's commands, and again as L57 by one testing the clients.
- **How it showed.** A slave timed out with its reply unread. `replace` of the key's only machine exited with 0, and the retry got 400.
- **Cause.** The checks counted only keys that had not been sent.
- **Fix.** [L43](L43.md)'s rule counts every unfinished key.
- **Cost.** A slave that gives no evidence, as through stunnel or with a kept connection that is idle, holds up the removal of a key's only machine for the key's lifetime, short of `--force`.
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `a_key_that_was_sent_but_not_read_keeps_its_only_machine`.
