# S87: a device with old cipher suites gave no key, and nothing said why

**Cause.** rustls has no suite with CBC or RSA key exchange, and the log had only the name of the alert.

**Fix.** The manual lists what a device needs, and the log repeats it after such an alert, or a hang-up. The suites stay unsupported: RSA key exchange has no forward secrecy, and this connection carries raw link key.

**Test.** `a_device_that_shares_no_cipher_suite_is_told_from_one_that_is_down` in `crates/site/device/tests/device.rs`.
