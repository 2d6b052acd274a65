# S45. After a device's client certificate was renewed, no other copy of the directory could reach a standby

- **Found by** a model testing the operator's commands.
- **How it showed.** After `pull`, each change from the second directory exited with 1, since the standby was sent the new certificate with the old key.
- **Cause.** `pull` set the first machine's outdated device key aside. The standby's copy is in no edition, and mirroring left alone a file that the first machine lacked.
- **Fix.** Mirroring sets such a file aside. The machine keeps the key that it has.
- **What stays.** `pull` brings no private key, so a bundle that this directory remakes needs the device's key copied in, as the manual now says.
- **Test.** In `crates/keybraid/tests/processes/apply.rs`: `a_copy_that_pulls_a_renewed_device_certificate_can_still_reach_a_standby`.
