# W9: commands gave wrong verdicts

**Found by** a model testing the operator's tools. Most counted "I could not tell" as success. Tests are under `crates/keybraid/tests/processes`.

| Slip | Fix | Test |
|---|---|---|
| `audit` passed over a time's offset after a fraction of a second | It refuses any offset but `+00:00` | `a_filter_that_would_be_misread_is_refused` |
| `audit query --events` found nothing for an unknown kind | It refuses one, and lists the kinds | The same |
| `audit verify` of exports exited with 0 although machines were left out | It exits with 1, as the manual said. A script that checks exports one by one now needs `--allow-partial`. | `a_key_is_traced_from_signed_exports_alone_and_a_changed_one_fails` |
| `admin` panicked on a full disk, exited with 2 after saving, remembered `/dev/stdin` as its file, and called `take-over --all` done with a site silent | From the save on it exits with 0 or 1, and with 1 if it could not tell | `checked_first.rs` |
| `status` in an auditor's old folder left a node out | It uses `audit`'s test for an outdated folder | `status_says_that_an_auditors_folder_lacks_a_node` |
| `status` said "No alarms." while a standby was silent | It says so only of the machines that answer | `a_silent_machine_is_not_taken_to_have_no_alarms`, in the dashboard's tests |
| `plan --dir` counted retired nodes | It does not | `a_plan_does_not_count_a_retired_node` |
| `thaw` exited with 0 although a site was waiting, and so showed no frozen key. `plan --dir` did with nodes left out. | Both exit with 1 | `exit_codes.rs` |
| `key new` exited with 2 if it could not print its keys, and so did `bundle`, `generate` and `request` after writing some files | They exit with 1, and a request that is refused leaves no key | The same, but for `bundle` |
