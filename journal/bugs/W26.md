# W26: applications that share a common name count as one caller

**Found by** a model testing the clients and connectors.

**How it showed.** One's leak of connections closed the other's, and one's sound certificate hid the other's coming expiry.

**Cause.** Seats and due certificates were filed under the common name, and not the name that was admitted.

**Fix.** Both go by the admitted name. A due certificate that is used beside its renewal, as by a second instance, keeps its alarm until it has been silent for ten minutes.

**Test.** `applications_that_share_a_common_name_are_not_one_caller` and `a_certificate_that_is_due_is_not_hidden_by_another_caller_or_instance` in `crates/keybraid/tests/processes/certificates/standing.rs`.
