//! Counts what a machine holds in short turns of the engine, so that a backlog holds up no call and no heartbeat.

use std::time::{Duration, Instant};

use keybraid_config::admin_api::Holdings;
use keybraid_core::Machine;

/// It rests this many times as long as each step took.
const REST_PER_STEP: u32 = 3;

pub struct Census {
    with_custody: bool,
    count: Option<keybraid_core::Census>,
    last_step_took: Duration,
    /// The machine counts as leaving, or as having calls, if it did so at any step.
    pub holdings: Holdings,
}

impl Census {
    pub fn new(with_custody: bool) -> Self {
        let holdings = Holdings { stocks: None, is_leaving: false, has_calls: false, custody: None };
        Self { with_custody, count: None, last_step_took: Duration::ZERO, holdings }
    }

    pub fn step(&mut self, machine: &Machine, is_leaving: bool, has_calls: bool) {
        let began = Instant::now();
        self.holdings.is_leaving |= is_leaving;
        self.holdings.has_calls |= has_calls;
        let count = self.count.get_or_insert_with(|| machine.begin_census(self.with_custody));
        if let Some((stocks, custody)) = machine.count(count) {
            (self.holdings.stocks, self.holdings.custody, self.count) = (stocks, custody, None);
        }
        self.last_step_took = began.elapsed();
    }

    /// How long to wait before the next step. `None` after the last.
    pub fn rest(&self) -> Option<Duration> {
        self.count.as_ref().map(|_| REST_PER_STEP * self.last_step_took)
    }
}
