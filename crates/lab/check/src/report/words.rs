//! Numbers and names, as a report prints them.

use serde::Serialize;

/// A line lists this many names.
const MOST_NAMES: usize = 6;

/// The name that it has in JSON.
pub(super) fn plain_name(variant: impl Serialize) -> String {
    serde_plain::to_string(&variant).expect("it is a plain name")
}

pub(super) fn some_of(names: Vec<String>) -> String {
    keybraid_model::first_few(&names, MOST_NAMES)
}

pub(super) fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", grouped(count), if count == 1 { "" } else { "s" })
}

/// Such as 1,234,567.
pub(super) fn grouped(number: u64) -> String {
    if number < 1000 {
        number.to_string()
    } else {
        format!("{},{:03}", grouped(number / 1000), number % 1000)
    }
}
