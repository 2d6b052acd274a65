# L62. With an expired operator certificate, a running machine left with no check

- **Found by** a model testing the operator's commands. It is another case of [L11](L11.md).
- **How it showed.** `replace west` was saved although every node refused the operator. `renew --operator` then sent it, and keys that only `west` had were lost, with its trail.
- **Cause.** A machine that refused the operator counted as silent, and so as dead. The renewal made its checks with the old certificate, and sent with the new.
- **Fix.** A machine that completes a handshake is not dead. If no node answered and the change gives the operator a new certificate, it is saved, and the command starts again with that.
- **Cost.** A machine that shows its certificate but gives no status must be switched off first, or needs `--force`.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `a_machine_that_refuses_an_expired_operator_is_not_taken_for_dead`.
