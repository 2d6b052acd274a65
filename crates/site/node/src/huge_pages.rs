//! A quiet node wakes with nothing in the processor's caches, not even the addresses of its own code. So that is on huge
//! pages, which every process of the program shares. See journal/decisions/wakings.md.

use std::ffi::c_void;

use anyhow::{Context, Result, ensure};
use rustix::thread::disable_transparent_huge_pages;

/// The libc crate has it only for glibc.
const MADV_COLLAPSE: i32 = 25;

/// Where the kernel hands them out unasked for other memory, they nearly double a small node's.
pub fn use_only_for_code() {
    if let Err(cause) = collapse_code() {
        tracing::debug!("cannot put the program on huge pages: {cause:#}");
    }
    if let Err(cause) = disable_transparent_huge_pages(true) {
        tracing::debug!("cannot turn off huge pages: {cause}");
    }
}

fn collapse_code() -> Result<()> {
    let (maps, here) = (std::fs::read_to_string("/proc/self/maps")?, collapse_code as *const () as usize);
    let mut ranges = maps.lines().filter_map(|line| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    });
    let code = ranges.find(|range| range.contains(&here)).context("it is not mapped")?;
    #[expect(unsafe_code, reason = "no safe wrapper offers this advice")]
    // SAFETY: the range stays mapped, and the advice does not change what it holds.
    let outcome = unsafe { libc::madvise(code.start as *mut c_void, code.len(), MADV_COLLAPSE) };
    ensure!(outcome == 0, std::io::Error::last_os_error());
    Ok(())
}
