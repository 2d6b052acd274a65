//! Long lists, cut to what a message has room for.

const MOST_LINES: usize = 20;

/// Such as `a, b and 7 more`.
pub fn first_few(names: &[String], most: usize) -> String {
    match names.split_at(names.len().min(most)) {
        (shown, []) => shown.join(", "),
        (shown, more) => format!("{} and {} more", shown.join(", "), more.len()),
    }
}

/// The same with a line for each.
pub fn first_lines(lines: &[String], indent: &str) -> String {
    let (shown, more) = lines.split_at(lines.len().min(MOST_LINES));
    let last = (!more.is_empty()).then(|| format!("and {} more", more.len()));
    shown.iter().chain(&last).map(|line| format!("{indent}{line}\n")).collect()
}
