# K2871: 0.4.0's `finalise` skips the upgrade's steps, and a foreign slave gets one key under two IDs

**Known issue.** No fix has landed.

**Found by** a model testing the operator's tools.

**Promise.** B2, OPS68 and CRT40.

**Takes.** An easy slip. The runbook says to use the old command until `finalise`, and the new one for that. Nothing enforces it.

**Steps.** Under 0.4.0, a gateway has `version_4_ids = true`. Alice gets a key under a token, and Zoe collects it in another Keybraid network. Upgrade every machine. Run 0.4.0's `admin finalise`. Alice retries.

**Expected.** A refusal, or the same ID.

**Got.** It exits with 0. The retry has a version 8 ID, and Zoe collects the same bytes again, not marked as a repeat (3 of 3). `status` is clean.

Also afterwards:

- A SKIP router that had called gets 401 (2 of 2).
- So does an application under a CA that is constrained by directory name (1 of 1).

Running the new `finalise` then mends neither the IDs nor the router. The controls, with the new command alone, pass.

Raising `formats` in `map.json` and running 0.5.0's `sync` gives the second ID too (3 of 3). The script does that where it has no 0.4.0.

**Cause, traced.** `check_all_are_upgraded` (`crates/keybraid/src/commands/admin/finalise.rs`) signs the machines' newest formats, even ones that it does not know. The steps are only in `put_in_force`, and machines accept the edition without them.

**Fix.** Have machines refuse a rise that lacks a mark which only those steps write. Have `finalise` refuse formats beyond its own.

**Test.** `bugs/cases/k2871_formats_rise_without_their_steps.py`.
