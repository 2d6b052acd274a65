//! Printing that never panics, be the reader gone or the disk full. The command goes on, so a change is never
//! left half made.

use std::fmt::Arguments;
use std::io::{ErrorKind, Write};
use std::sync::atomic::{AtomicBool, Ordering};

static IS_LOST: AtomicBool = AtomicBool::new(false);

macro_rules! print {
    ($($text:tt)*) => { $crate::output::print(format_args!($($text)*)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($text:tt)*) => { print!("{}\n", format_args!($($text)*)) };
}

macro_rules! eprintln {
    ($($text:tt)*) => { $crate::output::warn(format_args!($($text)*)) };
}

pub fn print(text: Arguments) {
    let written = anstream::stdout().write_fmt(text);
    // A reader such as `head` has had enough.
    if let Some(cause) = written.err().filter(|cause| cause.kind() != ErrorKind::BrokenPipe)
        && !IS_LOST.swap(true, Ordering::Relaxed)
    {
        eprintln!("error: cannot write the output: {cause}");
    }
}

pub fn warn(text: Arguments) {
    let _ = writeln!(anstream::stderr(), "{text}");
}

/// Whether something could not be printed.
pub fn is_lost() -> bool {
    IS_LOST.load(Ordering::Relaxed)
}
