# W21. Slips with certificates, advice and `audit verify`

Found by a model testing the operator's tools. Tests are under `crates/keybraid/tests/processes`.

| Slip | Cause and fix | Test |
|---|---|---|
| `request --config` offered a key that the node had had before | `node.key.next` stayed. The node deletes it once that key has been its own. | `a_node_is_certified_only_for_a_key_that_it_has_and_never_asks_for_one_twice` |
| `sign --role node` took a key that the node lacks | It did not ask the node, as `install-cert` does. Now it does. | The same |
| `certs` called a dead certificate good | It did not look at `only_certs` | `a_name_that_is_enrolled_again_gets_its_files_limits_and_is_listed_as_waiting_for_its_ca` |
| Two exports of release 0.1.0 read as one machine that had lost its disk | Two missing names were equal. Such trails now go by their IDs. | `two_exports_that_name_no_machine_are_not_taken_for_one_machines` |
| `audit verify --since` failed at nodes that were yet to be upgraded | The upgrade now restarts every node, so its steps have no such state. No code changed. | |
| `enrol` printed a dead certificate as the one to use | It prints only one that it has just issued | `certificates/outside.rs` |
| `install-cert` waited for a machine that had no certificate yet | Such a machine is not expected to answer | The same |
| `status` advised `replace-witnesses` for nodes that answer | It names only those that do not | `the_advice_calls_no_witness_gone_that_answers`, in the dashboard's tests |
