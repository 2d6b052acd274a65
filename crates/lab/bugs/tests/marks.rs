//! Each mark must be able to fail.

use std::collections::BTreeMap;

use futures_executor::block_on;
use keybraid_bugs::{open_bug, open_bug_async, open_bug_seed, timing_bug_async};

#[test]
fn an_open_bug_passes_while_it_fails_for_its_reason() {
    open_bug("X1", "was lost", || panic!("a key was lost"));
    open_bug("X1", "was lost", || assert_eq!(1, 2, "a key was lost"));
    block_on(open_bug_async("X1", "was lost", async { panic!("a key was lost") }));
}

#[test]
#[should_panic(expected = "X1 no longer shows")]
fn an_open_bug_fails_once_it_is_gone() {
    open_bug("X1", "was lost", || {});
}

#[test]
#[should_panic(expected = "X1 no longer shows")]
fn an_open_bug_in_a_future_fails_once_it_is_gone() {
    block_on(open_bug_async("X1", "was lost", async {}));
}

#[test]
#[should_panic(expected = "another reason: no network")]
fn an_open_bug_fails_for_another_reason() {
    open_bug("X1", "was lost", || panic!("no network"));
}

#[test]
#[should_panic(expected = "an empty reason")]
fn a_reason_must_be_stated() {
    open_bug("X1", "", || panic!("no network"));
}

#[test]
fn a_timing_bug_passes_either_way() {
    block_on(timing_bug_async("X1", "was late", async {}));
    block_on(timing_bug_async("X1", "was late", async { panic!("a key was late") }));
}

#[test]
#[should_panic(expected = "another reason: no network")]
fn a_timing_bug_fails_for_another_reason() {
    block_on(timing_bug_async("X1", "was late", async { panic!("no network") }));
}

fn failures() -> BTreeMap<u64, Vec<&'static str>> {
    BTreeMap::from([(1, vec!["late", "late again"]), (2, vec!["late", "lost"]), (3, vec!["late"])])
}

#[test]
fn a_seed_excuses_only_its_own_stated_violations() {
    let mut failures = failures();
    open_bug_seed("X1", "late", 1, &mut failures);
    open_bug_seed("X1", "late", 2, &mut failures);
    assert_eq!(failures, BTreeMap::from([(2, vec!["lost"]), (3, vec!["late"])]));
}

#[test]
#[should_panic(expected = "X1 no longer shows")]
fn a_seed_fails_once_it_passes() {
    open_bug_seed("X1", "late", 4, &mut failures());
}

#[test]
#[should_panic(expected = "another reason")]
fn a_seed_fails_for_another_reason() {
    open_bug_seed("X1", "lost", 1, &mut failures());
}
