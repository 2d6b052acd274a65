//! Every fuzz target, on its examples and on seeded changes to them.

use keybraid_fuzzing::{TARGETS, Target};
use rand::prelude::*;

/// Values at which parsers tend to go wrong.
const AWKWARD: [&[u8]; 12] = [
    b"0",
    b"-1",
    b"1e308",
    b"nan",
    b"18446744073709551615",
    b"4294967296",
    b"\xff\xff\xff\xff",
    b"\0",
    b"\r\n",
    b"[[[[",
    b"\"",
    "\u{feff}é".as_bytes(),
];

fn mutate(input: &mut Vec<u8>, rng: &mut StdRng) {
    let start = rng.random_range(0..=input.len());
    let end = input.len().min(start + rng.random_range(0..4));
    let new = match rng.random_range(0..5) {
        0 => AWKWARD.choose(rng).unwrap().to_vec(),
        1 => input[rng.random_range(0..=start)..end].to_vec(),
        2 => rng.random::<[u8; 8]>().to_vec(),
        _ => (start..end).map(|_| rng.random()).collect(),
    };
    input.splice(start..end, new);
}

fn try_target(target: &Target) {
    let (examples, mut rng) = ((target.examples)(), StdRng::seed_from_u64(1));
    assert!(examples.iter().all(|example| (target.run)(example)), "an example is not accepted");
    for _ in 0..target.test_inputs {
        let mut input = examples.choose(&mut rng).unwrap().clone();
        (0..rng.random_range(1..=4)).for_each(|_| mutate(&mut input, &mut rng));
        let survived = std::panic::catch_unwind(|| (target.run)(&input)).is_ok();
        assert!(survived, "the input was b\"{}\"", input.escape_ascii());
    }
}

#[test]
fn no_target_panics() {
    let spawn = |target: &'static Target| {
        (
            target.name,
            std::thread::Builder::new().name(target.name.into()).spawn(|| try_target(target)).unwrap(),
        )
    };
    let running: Vec<_> = TARGETS.iter().map(spawn).collect();
    let failed: Vec<_> =
        running.into_iter().filter_map(|(name, thread)| thread.join().err().map(|_| name)).collect();
    assert!(failed.is_empty(), "{failed:?} failed");
}
