//! Writes TOML with one list entry per line, as people write these files.

use serde::Serialize;
use toml::ser::ValueSerializer;

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

pub(crate) fn write_key(text: &mut String, key: &str, value: impl Serialize) {
    *text += &format!("{key} = {}\n", inline(value));
}

pub(crate) fn write_list(text: &mut String, key: &str, entries: impl IntoIterator<Item: Serialize>) {
    let lines: String = entries.into_iter().map(|entry| format!("  {},\n", inline(entry))).collect();
    *text += &format!("\n{key} = [\n{lines}]\n");
}

fn inline(value: impl Serialize) -> String {
    let mut text = String::new();
    value.serialize(ValueSerializer::new(&mut text)).expect("every field has a TOML form");
    text
}
