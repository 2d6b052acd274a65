//! Where a machine's threads note how long things take. A note costs one lock and a few additions, and the rest is done
//! once a second.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use keybraid_config::Loaded;
use keybraid_config::admin_api::StatusReport;
use keybraid_core::{AppName, MachineId, Role, WaitingFor};
use keybraid_history::timings::{
    Histogram, OTHER_MACHINES, Question, Recent, SLOW_MS, Stage, Stages, Timings,
};
use keybraid_history::{Millis, Span};

/// A status has this many seconds.
const STATUS_SECONDS: usize = 10;
/// Of the slow calls in such a time, the slowest is logged, with how many there were.
const LOG_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Meter(Arc<Shared>);

#[derive(Default)]
struct Shared {
    second: Mutex<Second>,
    past: Mutex<Past>,
}

#[derive(Default)]
struct Second {
    timings: Timings,
    round_trips: BTreeMap<MachineId, Histogram>,
    slowest: Option<SlowCall>,
}

struct SlowCall {
    names: [AppName; 2],
    is_slave: bool,
    is_served: bool,
    stages: Stages,
}

#[derive(Default)]
struct Past {
    recent: Recent,
    whole_run: Timings,
    /// When the last second ended, and the process's CPU time then.
    ended: Option<(Instant, Duration)>,
    logged_at: Option<Instant>,
    unlogged: u64,
    slowest: Option<SlowCall>,
}

impl Meter {
    pub fn call(&self, names: [AppName; 2], is_slave: bool, is_served: bool, stages: Stages) {
        let mut second = lock(&self.0.second);
        second.timings.record_call(&names, is_slave, is_served, &stages);
        if stages.total_ms() > SLOW_MS {
            keep_slowest(&mut second.slowest, SlowCall { names, is_slave, is_served, stages });
        }
    }

    /// A wait of a call that the partner has passed on.
    pub fn passed_on(&self, stage: Stage, took: Duration) {
        lock(&self.0.second).timings.passed_on.entry(stage).or_default().record(millis(took));
    }

    pub fn sync(&self, took: Duration) {
        lock(&self.0.second).timings.syncs.record(millis(took));
    }

    pub fn woke(&self, late: Duration) {
        lock(&self.0.second).timings.wakes.record(millis(late));
    }

    pub fn round_trip(&self, to: MachineId, took: Duration) {
        lock(&self.0.second).round_trips.entry(to).or_default().record(millis(took));
    }

    /// Call about once a second. Returns that second.
    pub fn end_second(&self, config: &Loaded, report: &StatusReport, unix_ms: Millis) -> Timings {
        let mut past = lock(&self.0.past);
        let Second { mut timings, round_trips, slowest } = std::mem::take(&mut *lock(&self.0.second));
        let (now, cpu) = (Instant::now(), cpu_time());
        let (began, cpu_before) = past.ended.replace((now, cpu)).unwrap_or((now, cpu));
        let lasted = (now - began).as_millis() as Millis;
        timings.cpu_ms = millis(cpu.saturating_sub(cpu_before));
        if report.status.machine.role == Role::Active {
            timings.active_ms = lasted;
            timings
                .backed_by
                .extend(report.backers.iter().map(|it| (config.machine_name(*it).into(), lasted)));
        }
        for (to, trips) in round_trips {
            let is_near = to.node == config.core.id || config.core.witnesses.contains(&to.node);
            let name = match is_near || report.backers.contains(&to) {
                true => config.machine_name(to).into(),
                false => OTHER_MACHINES.into(),
            };
            *timings.round_trips.entry(name).or_default() += &trips;
        }
        timings.end_second(Span { from: unix_ms.saturating_sub(lasted), until: unix_ms });
        past.log(now, slowest, &timings);
        past.whole_run.add_figures(&timings);
        past.recent.push(timings);
        past.recent.latest(1)
    }

    pub fn latest(&self) -> Timings {
        lock(&self.0.past).recent.latest(STATUS_SECONDS)
    }

    pub fn answer(&self, question: &Question) -> Timings {
        lock(&self.0.past).recent.answer(question)
    }

    /// With the second that is under way, but for its round trips.
    pub fn whole_run(&self) -> Timings {
        let past = lock(&self.0.past);
        let mut sum = past.whole_run.clone();
        sum.add_figures(&lock(&self.0.second).timings);
        sum
    }
}

impl Past {
    fn log(&mut self, now: Instant, slowest: Option<SlowCall>, second: &Timings) {
        slowest.into_iter().for_each(|call| keep_slowest(&mut self.slowest, call));
        for calls in [&second.enc_keys, &second.dec_keys] {
            self.unlogged += calls.served.slow_count() + calls.denied.slow_count();
        }
        let is_due = self.logged_at.is_none_or(|at| now >= at + LOG_EVERY);
        let Some(SlowCall { names: [master, slave], is_slave, is_served, stages }) =
            self.slowest.take_if(|_| is_due)
        else {
            return;
        };
        self.logged_at = Some(now);
        tracing::info!(
            call = if is_slave { "dec_keys" } else { "enc_keys" },
            master = &*master,
            slave = &*slave,
            served = is_served,
            ms = stages.total_ms(),
            stages = stages.to_string(),
            slow_calls = std::mem::take(&mut self.unlogged),
            "slow call"
        );
    }
}

fn keep_slowest(slowest: &mut Option<SlowCall>, call: SlowCall) {
    if slowest.as_ref().is_none_or(|it| it.stages.micros() < call.stages.micros()) {
        *slowest = Some(call);
    }
}

pub fn stage_of(what: WaitingFor) -> Stage {
    match what {
        WaitingFor::Commit => Stage::Commit,
        WaitingFor::Disk => Stage::Disk,
        WaitingFor::Processor => Stage::Processor,
        WaitingFor::Takeover => Stage::Takeover,
        WaitingFor::Witnesses => Stage::Witnesses,
        WaitingFor::Recovery => Stage::Recovery,
        WaitingFor::Evidence => Stage::Evidence,
        WaitingFor::Answer => Stage::Answer,
        WaitingFor::Peer => Stage::Peer,
        WaitingFor::Distance => Stage::Distance,
        WaitingFor::Key => Stage::Key,
    }
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn millis(time: Duration) -> f64 {
    time.as_secs_f64() * 1000.0
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
