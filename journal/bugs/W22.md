# W22: slips in files, `drill`, `plan` and `up`

**Found by** a model testing first use, files and settings.

**How it showed.** `drill` failed without links. A link fault of 0 s, or a fault at a standby that was not there, was taken. A name's other Unicode spelling was not found. `plan --dir --seconds 1` called sound links dry. `up` left `cluster.json` behind on SIGHUP.

**Cause.** Each was a case that nobody had tried.

**Fix.** Such faults are refused. Names are looked up by their normal form. A measurement takes at least 3 s. SIGHUP ends `up` in order, unless it is ignored, as under `nohup`. A certificate with two common names is still refused, on purpose: its CA and the node might each go by a different one.

**Test.** `crates/keybraid/tests/processes/command_line.rs` and `skip.rs`.
