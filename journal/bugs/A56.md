# A56: the trail did not say who was given control, or how a setting changed

**How it showed.** `trust-ca --role operator` was entered as "write ca.pem", and `sign --role operator` as "write inventory.json". Cutting the trail's retention was "write nodes/west/node.toml". `admin certs` left out other operators.

**Cause.** An edition described the map and the applications by their contents, and every other file by its name.

**Fix.** Every file is described by what changed in it (`deployment/rewritten.rs`): each CA's subject, fingerprint and roles, each new certificate, and each setting's old and new value. A node describes a change to its own settings in the same way, so SIGHUP hides nothing.

**Test.** `the_trail_says_who_was_given_control_and_how_a_setting_changed` in `crates/keybraid/tests/processes/editions.rs`.
