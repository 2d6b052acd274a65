# W624: a moved slave's shielded key is marked as single-path

**Found by** a model checking a record of clients' calls.

**How it showed.** With a former home silent, `dec_keys` gave both `keybraid_shielded` and `keybraid_single_path`.

**Cause.** Silence marked a fetched key, although no holder sends a shielded one over one path.

**Fix.** Shielded keys are spared, as are those of pairs that refuse one path.

**Test.** `a_shielded_key_is_not_marked_because_a_former_home_is_silent` in `crates/lab/sim/tests/scripted/recovery/finished.rs`.

**Cost.** None.
