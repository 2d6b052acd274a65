# L4260: a key that was kept from refused calls expires early

**Known issue.** It takes a far or slow recorder or keeper, and a slave that collects late. The key's life is short by the time for which its pair's calls were refused in a row, and can be down to 1 s.

**Found by** a model checking a record of clients, in the last check of 0.6.0. On a busy host, two keys within a site got 400 about 23 s into a lifetime of 25 s. Release 0.5.0 has it too.

**Promise.** A key that has not been read waits for `key_lifetime_s` (`docs/api.md`). The manual names no such exception for a call with no token.

**Steps.** The lifetime is 15 s, and the master's node is 100 ms from all others. That rises to 220 ms for 9 s, in which Alice asks once a second and gets `overloaded`. Her next call is served.

- Expected: Bob can collect that key for 15 s.
- Got: 400 after 8 s, in 2 of 2 runs.
- Control: without the refused calls he gets it.

**Cause.** `service/overdue.rs` keeps a refused call's keys for the pair's next like call ([L1541](L1541.md)), and their lifetime runs from the first. `KEPT_FOR` is meant to bound that cost at 3 s, but `Overdue::keep` starts it again at each refusal. `are_whole` asks only that 1 s is left.

**What a fix needs.** A key's time must start again when a call takes it over, or the first call's 3 s must be added to it. Counting `KEPT_FOR` from the first refusal would only bound the loss at 3 s.

**No code was tried.** It was found in the last check, too late for a change to the core to pass that check too.

**Test.** `a_key_that_waited_for_a_second_try_would_still_have_its_lifetime`, in `crates/lab/sim/tests/scripted/trail.rs`, expected to fail.
