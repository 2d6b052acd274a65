# A1580: a `pkcs11:` URI was read as a path, and printed with its PIN

**Found by** a model trying release 0.4.0 with a key in a token.

**Cause.** Each error about a file names its path, and an error in TOML quotes its line. `--help` also shows the value of `KEYBRAID_KEY`.

**Fix.** A URI that holds a PIN is refused before anything can quote it (`crates/site/tls/src/pkcs11/uri.rs`): on the command line, in a `KEYBRAID_` variable, in `node.toml`, and wherever a PEM file is opened. Any other [names a key in a token](../../docs/hsm.md).

**Test.** `a_pkcs11_uri_with_a_pin_is_refused_and_that_is_never_printed`, in `crates/keybraid/tests/processes/command_line.rs`.
