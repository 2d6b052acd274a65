# L45. The kept trail of a replaced machine lacked its last keys

- **Found by** a model testing the fixes to `admin`.
- **How it showed.** Under load, 12 of 143 acknowledged keys were missing from the trail that `replace` kept.
- **Cause.** The trail was exported while the machine still served.
- **What failed.** A second export, once the machine had been told. Its test failed once in CI: the export could overtake the machine's last commit, and with 60 ms syncs up to four keys were missing in 5 runs of 20. It also caused [L53](L53.md).
  The test could fail by itself too (2 runs of 120, with 20 at once on three cores), since it took a 503 for its very first key as a failure. It now asks again.
- **Fix.** The machine refuses calls and answers those that it has, before the one export. An export waits for every write that has begun.
- **Cost.** The site refuses calls during the export.
- **Test.** In `crates/keybraid/tests/processes/departures.rs`: `the_kept_trail_has_the_keys_that_a_machine_issued_while_it_was_being_replaced`, `the_kept_trail_has_the_last_keys_of_a_machine_with_a_slow_disk`.
