//! What a long command is doing, on standard error if that is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

/// It is cleared when dropped.
pub fn waiting(doing: String) -> ProgressBar {
    let style = ProgressStyle::with_template("{spinner} {elapsed}  {wide_msg}").expect("a valid template");
    let line = ProgressBar::new_spinner().with_style(style).with_message(doing);
    line.enable_steady_tick(Duration::from_millis(200));
    line
}
