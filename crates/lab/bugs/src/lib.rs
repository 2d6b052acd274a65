//! Marks a test as the expected failure of a known bug. See `bugs/README.md`.
//!
//! The test asserts the right behaviour, as it will once the bug is fixed. `reason` is a part of the message
//! of the one assertion that the bug breaks, so that a failure anywhere else still fails the test.
//! Give `id` as a literal, since the list of known issues is made by searching the source for it.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use futures_util::FutureExt;

/// Passes only if `test` panics with `reason` in its message.
#[track_caller]
pub fn open_bug(id: &str, reason: &str, test: impl FnOnce()) {
    require(id, shows(id, reason, catch_unwind(AssertUnwindSafe(test))));
}

/// As [`open_bug`].
pub async fn open_bug_async(id: &str, reason: &str, test: impl Future<Output = ()>) {
    require(id, shows(id, reason, AssertUnwindSafe(test).catch_unwind().await));
}

/// For a bug that shows only by timing. Reports whether it did, and fails only for another reason.
pub fn timing_bug(id: &str, reason: &str, test: impl FnOnce()) {
    report(id, shows(id, reason, catch_unwind(AssertUnwindSafe(test))));
}

/// As [`timing_bug`].
pub async fn timing_bug_async(id: &str, reason: &str, test: impl Future<Output = ()>) {
    report(id, shows(id, reason, AssertUnwindSafe(test).catch_unwind().await));
}

fn report(id: &str, showed: bool) {
    // `eprintln!` would be hidden, as the test passes.
    writeln!(
        std::io::stderr(),
        "{id}, which depends on timing, {}",
        if showed { "showed" } else { "did not show" }
    )
    .expect("standard error is open");
}

/// Takes the violations whose `Debug` form has `reason` out of one seed of a fault search's `failures`.
/// There must be some. Any other violation stays, for the caller's own assertion.
#[track_caller]
pub fn open_bug_seed(id: &str, reason: &str, seed: u64, failures: &mut BTreeMap<u64, Vec<impl Debug>>) {
    let (expected, others): (Vec<_>, Vec<_>) = (failures.remove(&seed).into_iter().flatten())
        .partition(|violation| is_for(reason, &format!("{violation:?}")));
    assert!(
        !expected.is_empty() || others.is_empty(),
        "seed {seed} should show {id} as {reason:?}, but failed for another reason: {others:?}"
    );
    require(id, !expected.is_empty());
    if !others.is_empty() {
        failures.insert(seed, others);
    }
}

#[track_caller]
fn shows(id: &str, reason: &str, outcome: thread::Result<()>) -> bool {
    let Err(panic) = outcome else { return false };
    let message =
        panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    let message = message.unwrap_or_default();
    assert!(
        is_for(reason, message),
        "{id} should show as {reason:?}, but failed for another reason: {message}"
    );
    true
}

fn is_for(reason: &str, failure: &str) -> bool {
    assert!(!reason.is_empty(), "an empty reason would match every failure");
    failure.contains(reason)
}

#[track_caller]
fn require(id: &str, showed: bool) {
    assert!(
        showed,
        "{id} no longer shows. If it is fixed, remove this mark and its line in the known issues."
    );
}
