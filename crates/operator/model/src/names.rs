//! The names of nodes and applications. They are kept as they were typed.

use std::borrow::Cow;

use unicode_normalization::UnicodeNormalization;

const MAX_NAME_BYTES: usize = 256;

/// Checks a new name. Any text will do, within limits.
pub fn check_name(name: &str) -> Result<(), String> {
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) {
        return Err(format!("a name has 1 to {MAX_NAME_BYTES} bytes and no control characters"));
    }
    if name.trim_matches(|c: char| c.is_whitespace() || is_invisible(c)) != name {
        return Err(format!("{name:?} starts or ends with a space or an invisible character"));
    }
    Ok(())
}

/// What is left of a name without the differences that a reader cannot see, such as whether `ë` is
/// one character or two. No two names in use may share it.
pub fn normal_name(name: &str) -> String {
    if name.is_ascii() {
        return name.trim().into();
    }
    name.chars().filter(|c| !is_invisible(*c)).nfkc().collect::<String>().trim().into()
}

/// Soft hyphens, joiners, marks of direction and the like.
fn is_invisible(c: char) -> bool {
    matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}' | '\u{feff}')
}

/// A name as a CSV cell, after an apostrophe if a spreadsheet would take it for a formula.
pub fn to_cell(name: &str) -> Cow<'_, str> {
    if is_formula(name) { format!("'{name}").into() } else { name.into() }
}

pub fn from_cell(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|name| is_formula(name)).unwrap_or(cell)
}

/// Also with apostrophes before it, so that adding one can always be undone.
fn is_formula(text: &str) -> bool {
    text.trim_start_matches('\'').trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_is_never_a_formula_and_gives_back_its_name() {
        for name in ["=1+1", "+a", "-a", "@a", " =a", "'=a", "''=a", "'a", "a=b", "'"] {
            assert!(!to_cell(name).trim_start().starts_with(['=', '+', '-', '@']), "{name}");
            assert_eq!(from_cell(&to_cell(name)), name);
        }
        assert_eq!(to_cell("o'hare"), "o'hare");
    }
}
