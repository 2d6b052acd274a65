# L45. The kept trail of a replaced machine lacked its last keys

- **Found by** a model testing the fixes to `admin`.
- **How it showed.** Under load, 12 of 143 acknowledged keys were missing from the trail that `replace` kept.
- **Cause.** The trail was exported before the save, while the machine still served.
- **Fix.** It is exported again once the machine has been told to stop, and takes the first export's place. If that fails, the first stays, and the command exits with 1.
- **A second case.** The fix's own test then failed once in CI, on a busy disk. The machine says that it has stopped before its last commit is durable, and the second export could come first: with 60 ms syncs, up to four keys were missing in 5 runs of 20. Now an export waits for every write that has begun.
  The test could also fail by itself (2 runs of 120, with 20 at once on three cores), since it took a 503 for its very first key as a failure. It now asks again.
- **Cost.** A second export. Under `up` the save ends the process, so only the first export is kept.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `the_kept_trail_has_the_keys_that_a_machine_issued_while_it_was_being_replaced`, `the_kept_trail_has_the_last_keys_of_a_machine_with_a_slow_disk`.
