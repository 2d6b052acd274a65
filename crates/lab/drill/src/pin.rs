//! Confines processes to chosen cores.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Pins this thread, and so every process that it starts.
pub fn pin_thread(cores: &[usize]) -> Result<()> {
    Ok(sched_setaffinity(None, &set_of(cores)?)?)
}

/// The numbers of the cores that this thread may use.
pub fn allowed_cores() -> Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect())
}

/// Reads a list such as `0-3,8`.
pub fn parse_cores(list: &str) -> Result<Vec<usize>> {
    let range = |part: &str| -> Result<RangeInclusive<usize>> {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        let range = first.parse::<u16>()?.into()..=last.parse::<u16>()?.into();
        ensure!(!range.is_empty(), "{part} runs backwards");
        Ok(range)
    };
    Ok(list.split(',').map(range).collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

fn set_of(cores: &[usize]) -> Result<CpuSet> {
    let mut set = CpuSet::new();
    for &core in cores {
        ensure!(core < CpuSet::MAX_CPU, "there is no core {core}");
        set.set(core);
    }
    Ok(set)
}
