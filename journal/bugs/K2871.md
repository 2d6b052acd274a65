# K2871: 0.4.0's `finalise` skips the upgrade's steps, and a foreign slave gets one key under two IDs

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

**Fix.** Three checks, of which the machines' two hold against commands that are already released.

- `finalise` names its own release's formats when it asks a machine for its. While a rise is due, a machine refuses a command that names none or earlier ones. So the `finalise` of 0.4.0 or 0.5.0 exits with 2, shows the machine's advice, and signs nothing. That was run with 0.5.0's own command, on 0.4.0's fixture.
- `finalise` writes `finalised_by` in the map, and a running machine refuses a signed rise without it. That stops an earlier release's `sync` of an edited map. This release's `finalise` then goes by what most machines have in force, so it still takes the steps, `doubt_lifetimes` among them.
- No other command of this release signs a rise.

The machine decides, and not the command, since only it knows which release has the steps for its formats. `later-release` has none of its own, so this release's command can still finalise it.

**Cost.** A machine that 0.5.0's `finalise --force` left out, and that goes straight to this release, joins only once this release's `finalise` has run. A network that has already had the slip is not mended: its IDs have changed form.

**Test.** `the_formats_rise_only_with_the_steps_of_this_releases_finalise` in `crates/keybraid/tests/processes/upgrade/rolling.rs`.
