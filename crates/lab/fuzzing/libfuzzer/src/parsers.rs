//! Runs the target that `KEYBRAID_FUZZ_TARGET` names. One binary serves all, since each links the
//! whole workspace.

#![no_main]

use std::sync::LazyLock;

use keybraid_fuzzing::Target;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    keybraid_fuzzing::target(&std::env::var("KEYBRAID_FUZZ_TARGET").expect("run.sh sets the target"))
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (TARGET.run)(input);
});
