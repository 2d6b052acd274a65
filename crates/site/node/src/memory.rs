//! Key is all over the heap, so the whole process is kept out of core dumps and swap.

use anyhow::{Context, Result};
use rlimit::Resource;
use tikv_jemalloc_ctl::{Access, Name};
use tokio::task::JoinHandle;

/// For any program that holds key for long. Returns whether memory is locked.
pub fn protect() -> Result<bool> {
    Resource::CORE.set(0, 0).context("cannot turn off core dumps")?;
    // The limit alone does not stop a dump that is piped to a program.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    #[cfg(target_os = "linux")]
    if lock().is_ok() {
        return Ok(true);
    } else if std::fs::read_to_string("/proc/swaps").is_ok_and(|list| list.lines().count() > 1) {
        tracing::warn!(
            "memory is not locked, so key may be written to swap. Allow it with `LimitMEMLOCK=infinity`, `ulimit -l \
             unlimited` or CAP_IPC_LOCK"
        );
    }
    Ok(false)
}

/// The allocator prefers pages that were freed in the last seconds to older ones, which it takes to have been given back.
/// Locked ones never are, so the heap would creep: journal/decisions/creeping-memory.md.
pub(crate) fn reuse_lowest_pages_first() {
    // Arenas that are yet to be made, and the main thread's.
    for name in [&b"arenas.dirty_decay_ms\0"[..], b"arena.0.dirty_decay_ms\0"] {
        // SAFETY: jemalloc's manual gives these settings the type `ssize_t`.
        #[expect(unsafe_code, reason = "the crate has no safe wrapper for these settings")]
        let delay = unsafe { Name::<isize>::new(name) };
        if let Err(cause) = delay.and_then(|it| it.write(0)) {
            tracing::debug!("cannot have freed pages reused in order: {cause}");
        }
    }
}

/// For work on editions. What one thread's arena has had stays there, so a large directory that each new thread read
/// afresh would take its memory again. These all use the arena in which the first was read.
pub(crate) fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    tokio::task::spawn_blocking(|| {
        // SAFETY: jemalloc's manual gives this setting the type `unsigned`.
        #[expect(unsafe_code, reason = "the crate has no safe wrapper for this setting")]
        let arena = unsafe { Name::<u32>::new(b"thread.arena\0") };
        arena.and_then(|it| it.write(0)).expect("the first arena is always there");
        work()
    })
}

/// Each page is locked as it is first used. The allocator can then give none back: journal/decisions/keys-in-an-hsm.md.
#[cfg(target_os = "linux")]
fn lock() -> std::io::Result<()> {
    use rustix::mm::{MlockAllFlags as Flags, mlockall};
    // Under any limit that binds, a later allocation would fail. A limit of 0 lets only CAP_IPC_LOCK through, which none binds.
    let (soft, hard) = Resource::MEMLOCK.get()?;
    Resource::MEMLOCK.set(if hard == rlimit::INFINITY { hard } else { 0 }, hard)?;
    mlockall(Flags::CURRENT | Flags::FUTURE | Flags::ONFAULT).or_else(|cause| {
        Resource::MEMLOCK.set(soft, hard)?;
        Err(cause.into())
    })
}
