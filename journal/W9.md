# W9: commands gave wrong verdicts

**Found by** a model testing the operator's tools. Most counted "I could not tell" as success. Tests are under `crates/keybraid/tests/processes`.

| Slip | Fix | Test |
|---|---|---|
| `audit` passed over a time's offset after a fraction of a second | It refuses any offset but `+00:00` | `a_filter_that_would_be_misread_is_refused` |
| `audit query --events` found nothing for an unknown kind | It refuses one, and lists the kinds | The same |
| `audit verify` of exports exited with 0 although machines were left out | It exits with 1, as the manual said. A script that checks exports one by one now needs `--allow-partial`. | `a_key_is_traced_from_signed_exports_alone_and_a_changed_one_fails` |
