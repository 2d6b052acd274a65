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
| `up` exited with 2 after making its directory or starting nodes, and `plan --html` after writing its file | They exit with 1 | `exit_codes.rs`, `certificates/outside.rs` |
| `key`, `fault`, `hand-over` and `take-over` exited with 2 if the answer to their request was lost, and `key collect` if it could not print | They exit with 1 once the request has been sent | `a_request_whose_answer_is_lost_gives_1`, `clients.rs` |
| `plan --dir` took a waiting site for an idle one, and a node that was silent for a time for a quieter one | It names them, and exits with 1 | `exit_codes.rs` |
| A removal whose hand-over was cut short said "begun", and exited with 2 | The refusal keeps that mark, which gives 1 | `a_refusal_is_marked_as_begun_if_its_cause_is`, in the cluster crate |
| A node whose port was taken, or whose number was wrong, migrated its store and recorded a crash before it exited with 2 | It checks those first, since its 1 tells systemd not to start it again | `a_node_that_cannot_start_leaves_its_data_alone` |

A node still exits with 2 after opening its store if it cannot read a record there. So do `load`, `drill` and `simulate` if they cannot write a report, since their 1 is a verdict.
