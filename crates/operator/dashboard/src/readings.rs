//! One machine's recent reports, from which its counters become rates.

use std::collections::VecDeque;

use keybraid_config::admin_api::StatusReport;
use keybraid_core::{LinkStatus, NodeId};

/// Link key moves in blocks, so a shorter window would make the pools' trends flicker.
const WINDOW_S: f64 = 8.0;

#[derive(Default)]
pub struct Readings {
    reports: VecDeque<StatusReport>,
    pub error: Option<String>,
}

/// Two reports from one run of a node, timed by its own clock.
#[derive(Clone, Copy)]
pub struct Span<'a> {
    pub old: &'a StatusReport,
    pub new: &'a StatusReport,
}

impl Readings {
    pub fn add(&mut self, reading: anyhow::Result<StatusReport>) {
        self.error = reading.as_ref().err().map(|error| format!("{error:#}"));
        let Ok(report) = reading else { return self.reports.clear() };
        if let Some(last) = self.reports.back_mut() {
            // The bulk of a report, and only the latest is shown.
            (last.status.stocks, last.names) = Default::default();
            // A machine counts afresh each time that it becomes the active one.
            if report.uptime_s <= last.uptime_s || report.status.machine.role != last.status.machine.role {
                self.reports.clear();
            }
        }
        while self.reports.len() > 1 && report.uptime_s - self.reports[0].uptime_s > WINDOW_S {
            self.reports.pop_front();
        }
        self.reports.push_back(report);
    }

    pub fn latest(&self) -> Option<&StatusReport> {
        self.reports.back()
    }

    /// It has answered only once in its present role, so it has no rates yet.
    pub fn is_first(&self) -> bool {
        self.reports.len() == 1
    }

    pub fn window(&self) -> Option<Span<'_>> {
        Some(Span { old: self.reports.front()?, new: self.latest()? })
    }

    pub fn last_step(&self) -> Option<Span<'_>> {
        Some(Span { old: self.reports.get(self.reports.len().saturating_sub(2))?, new: self.latest()? })
    }
}

impl Span<'_> {
    pub fn rate(self, counter: impl Fn(&StatusReport) -> u64) -> f64 {
        let seconds = self.new.uptime_s - self.old.uptime_s;
        if seconds > 0.0 { counter(self.new).saturating_sub(counter(self.old)) as f64 / seconds } else { 0.0 }
    }

    pub fn link_kbps(self, peer: NodeId, bytes: impl Fn(&LinkStatus) -> u64) -> f64 {
        kbps(self.rate(|report| link_to(report, peer).map_or(0, &bytes)))
    }
}

pub fn link_to(report: &StatusReport, peer: NodeId) -> Option<&LinkStatus> {
    report.status.links.iter().find(|link| link.peer == peer)
}

pub fn kbps(bytes_per_s: f64) -> f64 {
    bytes_per_s / 125.0
}
