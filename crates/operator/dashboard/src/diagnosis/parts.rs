//! The disks, processors and lines that a site's replies rest on.

use keybraid_history::timings::{Histogram, Timings, Wakes, ms};

use super::{Cause, Finding, Site};

/// To a machine that does not run, disks and lines seem slow too, but not this often.
const NEARLY_ALWAYS: f64 = 0.9;
/// The engine has one thread, so a process that uses this much of a core may be at its limit.
const BUSY_CORES: f64 = 0.7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Duty {
    Active,
    Standby,
    Recorder,
    Neighbour,
}

pub(crate) struct Part<'a> {
    pub cause: Cause,
    pub machine: &'a str,
    pub duty: Duty,
    /// A line's nearer end.
    pub from: Option<&'a str>,
    pub times: &'a Histogram,
    /// Of the machine that has timed it.
    timings: &'a Timings,
}

impl<'a> Site<'a> {
    pub fn parts(&self) -> Vec<Part<'a>> {
        let duty_of = |machine: &str| match self.machines.iter().find(|(own, _)| *own == machine) {
            Some((_, it))
                if self.machines.iter().all(|(_, other)| other.active_ms <= it.active_ms)
                    && it.active_ms > 0 =>
            {
                Duty::Active
            }
            None if machine.strip_suffix(keybraid_config::STANDBY_SUFFIX).unwrap_or(machine) != self.name => {
                Duty::Recorder
            }
            _ => Duty::Standby,
        };
        let mut machines = Vec::from_iter(
            self.backers().filter_map(|it| self.all.get_key_value(&**it)).map(|(a, b)| (*a, *b)),
        );
        machines.extend(&self.machines);
        machines.sort_by_key(|(machine, _)| *machine);
        machines.dedup_by_key(|(machine, _)| *machine);
        let mut parts = Vec::new();
        for (machine, timings) in machines {
            let part =
                |cause, times| Part { cause, machine, duty: duty_of(machine), from: None, times, timings };
            parts.extend([part(Cause::Disk, &timings.syncs), part(Cause::Cpu, &timings.wakes)]);
        }
        for &(from, timings) in &self.machines {
            for (machine, times) in
                timings.round_trips.iter().filter(|(to, _)| timings.backed_by.contains_key(*to))
            {
                // After a takeover, each of two machines has timed the line to the other.
                if !parts.iter().any(|it| it.from == Some(machine) && it.machine == from) {
                    parts.push(Part {
                        cause: Cause::Line,
                        machine,
                        duty: duty_of(machine),
                        from: Some(from),
                        times,
                        timings,
                    });
                }
            }
        }
        parts.retain(|part| !part.times.is_empty());
        parts
    }

    /// What is slow at a machine whose answers its calls may wait for.
    pub fn slow_neighbour(&self, machine: &str, timings: &Timings) -> Option<Finding> {
        let parts = [(Cause::Cpu, &timings.wakes), (Cause::Disk, &timings.syncs)];
        let (cause, times) = parts.into_iter().find(|(_, times)| times.is_lasting())?;
        Some(Part { cause, machine, duty: Duty::Neighbour, from: None, times, timings }.finding(self.name))
    }

    /// It is slow, and not only because a machine that times it runs late.
    pub fn is_at_fault(&self, part: &Part) -> bool {
        let runs_late = |machine| self.all.get(machine).is_some_and(|timings| timings.wakes.is_lasting());
        part.times.is_lasting()
            && (part.cause == Cause::Cpu
                || part.is_nearly_always_slow()
                || !part.from.into_iter().chain([part.machine]).any(runs_late))
    }
}

impl Part<'_> {
    /// Of the machine that has timed it.
    pub fn wakes(&self) -> Wakes<'_> {
        Wakes { times: &self.timings.wakes, period_ms: self.timings.span.map_or(0, |it| it.length()) as f64 }
    }

    fn is_nearly_always_slow(&self) -> bool {
        self.times.slow_count() as f64 >= NEARLY_ALWAYS * self.times.count() as f64
    }

    /// Such as `west.standby, the standby of west`.
    pub fn title(&self, site: &str) -> String {
        match self.duty {
            Duty::Active if self.machine == site => site.into(),
            Duty::Active => format!("{}, the active machine of {site}", self.machine),
            Duty::Standby => format!("{}, the standby of {site}", self.machine),
            Duty::Recorder => format!("{}, the recorder of {site}", self.machine),
            Duty::Neighbour => format!("{}, a neighbour that {site} waits for", self.machine),
        }
    }

    pub fn finding(&self, site: &str) -> Finding {
        let (title, machine, times) = (self.title(site), self.machine, self.times);
        let (slow, all) = (times.slow_count(), times.count());
        let figure = |things: &str| match slow {
            0 => format!("{things} took {}", ms(times.mean_ms())),
            _ if self.is_nearly_always_slow() => format!("{things} took {}", ms(times.slow_mean_ms())),
            _ => format!("{slow} of {all} {things} took {}", ms(times.slow_mean_ms())),
        };
        let (what, step) = match (self.cause, self.duty) {
            (Cause::Disk, duty) => (
                format!("Slow disk at {title}: {}.", figure("syncs")),
                format!(
                    "Give {machine} a disk that syncs within a few milliseconds, or stop whatever else writes to it. {}",
                    match duty {
                        Duty::Recorder => format!("Or give {site} a standby, or other witnesses."),
                        Duty::Standby => format!(
                            "Replies wait for both disks. If {machine} is stopped, {site} goes on without cover."
                        ),
                        Duty::Neighbour => "It stores each part of a key that it keeps or relays.".into(),
                        Duty::Active => "Every reply waits for it.".into(),
                    }
                ),
            ),
            (Cause::Line, duty) => {
                let (from, is_far) = (self.from.unwrap_or(site), slow == 0 || 2 * slow >= all);
                let step = match duty {
                    _ if !is_far => "Look for lost packets or a full queue on that line.".into(),
                    Duty::Recorder => format!(
                        "Give {site} witnesses that are nearer than {machine}, or a standby beside it."
                    ),
                    _ => format!(
                        "Put {from} and {machine} nearer to each other, or mend the route between them."
                    ),
                };
                (format!("Slow line from {from} to {title}: {}.", figure("round trips")), step)
            }
            _ => {
                let (often, late) =
                    (if slow == 1 { "once".into() } else { format!("{slow} times") }, times.slow_mean_ms());
                let what = match slow {
                    0 => format!("it ran {} late", ms(times.mean_ms())),
                    _ => format!("it ran {} late, {often}", ms(late)),
                };
                (
                    format!("Short of CPU at {title}: {what}, and used {}.", cores(self.timings)),
                    cpu_step(machine, self.timings),
                )
            }
        };
        let at = self.from.into_iter().chain([machine]).map(Into::into).collect();
        Finding { cause: self.cause, site: site.into(), at, what, step }
    }
}

/// Calls have waited for their turn at this machine.
pub(super) fn queueing(site: &str, machine: &str, timings: &Timings) -> Finding {
    let what =
        format!("Short of CPU at {machine}: calls waited for their turn, and it used {}.", cores(timings));
    Finding {
        cause: Cause::Cpu,
        site: site.into(),
        at: vec![machine.into()],
        what,
        step: cpu_step(machine, timings),
    }
}

fn cores_used(timings: &Timings) -> f64 {
    timings.cpu_ms / timings.span.map_or(0, |span| span.length()).max(1) as f64
}

fn cores(timings: &Timings) -> String {
    format!("{:.0}% of a core", 100.0 * cores_used(timings))
}

fn cpu_step(machine: &str, timings: &Timings) -> String {
    match cores_used(timings) >= BUSY_CORES {
        true => format!("Give {machine} more or faster cores, or move some of its applications."),
        false => format!(
            "Give {machine} cores of its own: look for a CPU limit, a busy neighbour, swap or a host that pauses it."
        ),
    }
}
