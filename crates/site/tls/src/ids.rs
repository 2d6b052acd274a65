//! A bare word, such as `alice`, fits under any subject. So a CA that is kept to some subjects is told which IDs are its own.

use std::collections::BTreeSet;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use unicode_normalization::UnicodeNormalization;

/// Stands before a CA in `ca.pem`, and its IDs follow on that line.
const ONLY_IDS: &str = "# Keybraid trusts the next certificate only for these IDs:";
/// With no space left, no ID can pass for another line of the file.
const ESCAPED: &AsciiSet = &CONTROLS.add(b' ').add(b',').add(b'%');

/// All the SAE IDs that one CA may certify.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ids(BTreeSet<String>);

impl Ids {
    pub fn new(ids: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self(
            ids.into_iter()
                .map(|id| id.as_ref().nfc().collect())
                .filter(|id: &String| !id.is_empty())
                .collect(),
        )
    }

    pub fn contains(&self, id: &str) -> bool {
        self.0.contains(&String::from_iter(id.nfc()))
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    /// Those on a line that [`to_line`](Self::to_line) has written, if the text has one.
    pub(crate) fn find_in(text: &str) -> Option<Self> {
        let listed = text.split_once(ONLY_IDS)?.1.lines().take(1).flat_map(|line| line.split([' ', ',']));
        Some(Self::new(listed.map(|id| percent_decode_str(id).decode_utf8_lossy())))
    }

    pub(crate) fn to_line(&self) -> String {
        let escaped = Vec::from_iter(self.iter().map(|id| utf8_percent_encode(id, ESCAPED).to_string()));
        format!("{ONLY_IDS} {}\n", escaped.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_id_stays_on_its_line_and_comes_back() {
        let ids = Ids::new(["alice", "a, b%2C", "Zu\u{308}rich", "\n-----END CERTIFICATE-----\n"]);
        let line = ids.to_line();
        assert!(line.lines().count() == 1 && !line.contains("END CERTIFICATE"));
        assert_eq!(Ids::find_in(&line).as_ref(), Some(&ids));
        assert!(ids.contains("Z\u{fc}rich") && !ids.contains("a"));
    }
}
