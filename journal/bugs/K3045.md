# K3045: one byte that is not UTF-8 in WireGuard's file stops the agent from barring an unsafe layout

**Found by** a model testing connectors and the operator's tools.

**Promise.** TUN22 and TUN23, and through them B10.

**Takes.** A comment such as `# Zürich`, saved as Windows-1252 or Latin-1. `wg` loads such a file.

**Steps.** Save both ends' files so, and run `--check`. Take `PresharedKey` out of both, and start the agents.

**Expected.** The safe file passes, and the tunnel of the unsafe one is barred.

**Got.** `--check` refuses the safe file as unreadable, and offers `/dev/null`, which turns the check off. With the unsafe file `barred` is 0 and traffic passes, with only that warning in the log.
Loading both files would then pass traffic with no key of the network's until an agent looks (K2120). That last step was not run.

**Control.** Saved as UTF-8, the safe file passes and the unsafe one is barred.

**Cause, traced.** `read` (`crates/tunnel/src/devices/wireguard_setup.rs`) uses `read_to_string`, and `judge` bars nothing for a file that it cannot read. By reading, one `AllowedIPs` entry that it cannot parse does the same.

**Fix.** The file is read as bytes, as `wg` reads it.

**Test.** `bugs/cases/k3045_comment_hides_an_unsafe_file.py`.
