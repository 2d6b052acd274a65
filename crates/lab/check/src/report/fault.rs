//! What followed each fault.

use keybraid_core::AlarmKind;
use keybraid_model::{Fault, FaultKind, LinkFault, Scenario};
use serde::Serialize;

use super::AlarmReport;
use crate::service::Service;
use crate::wire::Wire;

/// Trouble this long after a fault's end is still put down to it.
const AFTERMATH_S: f64 = 10.0;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultReport {
    /// Such as `link-cut s05 s15`.
    pub fault: String,
    pub at_s: f64,
    pub for_s: Option<f64>,
    /// From the fault's start until 10 s after its end.
    pub missed: u64,
    pub worst_second: Option<WorstSecond>,
    /// The alarm that should name this fault's link.
    pub expected_alarm: Option<AlarmKind>,
    /// From the fault's start until that alarm. `None` if it never came.
    pub alarm_after_s: Option<f64>,
    /// From the fault's end until its link carried a frame. `None` if that was not seen.
    pub frames_after_s: Option<f64>,
    /// From the fault's end until its link's ends agreed on new key.
    pub new_key_after_s: Option<f64>,
}

/// The second with the longest wait that was not excused.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct WorstSecond {
    pub at_s: f64,
    pub max_wait_ms: f32,
}

impl FaultReport {
    pub(crate) fn new(
        fault: &Fault,
        scenario: &Scenario,
        service: &Service,
        alarms: &[AlarmReport],
        wire: Option<&Wire>,
    ) -> Self {
        let (network, time_s) = (&scenario.network, fault.at_s..fault.end_s() + AFTERMATH_S);
        // A rekey that fell due up to a second earlier can be in flight when the fault starts.
        let seconds =
            || service.seconds.during(time_s.start - 1.0..time_s.end).map(|(at_s, row)| (at_s, row[0]));
        let worst = seconds().max_by(|a, b| a.1.longest_wait_ms.total_cmp(&b.1.longest_wait_ms));
        let (link, expected_alarm) = match fault.kind {
            FaultKind::Link { link, fault } => (Some(network.links[link].link_ends()), expected_alarm(fault)),
            _ => (None, None),
        };
        let names = link.map(|link| [link.leader, link.follower].map(|end| network.node(end).name.clone()));
        let is_expected = |alarm: &&AlarmReport| {
            Some(alarm.kind) == expected_alarm && alarm.link == names && time_s.contains(&alarm.at_s)
        };
        let seen = link.and_then(|link| wire?.links.get(&link));
        Self {
            fault: fault.kind.describe(network),
            at_s: fault.at_s,
            for_s: fault.for_s,
            missed: seconds().map(|(_, second)| u64::from(second.missed)).sum(),
            worst_second: worst
                .map(|(at_s, second)| WorstSecond { at_s, max_wait_ms: second.longest_wait_ms }),
            expected_alarm,
            alarm_after_s: alarms.iter().find(is_expected).map(|alarm| alarm.at_s - fault.at_s),
            frames_after_s: seen.and_then(|link| link.frames.resumed_after(fault.end_s())),
            new_key_after_s: seen.and_then(|link| link.intake.resumed_after(fault.end_s())),
        }
    }
}

fn expected_alarm(fault: LinkFault) -> Option<AlarmKind> {
    match fault {
        LinkFault::Cut => Some(AlarmKind::NoKey),
        LinkFault::Slow(_) => None,
        LinkFault::Eavesdrop => Some(AlarmKind::Eavesdropping),
        LinkFault::Diverge => Some(AlarmKind::Divergence),
        LinkFault::Corrupt => Some(AlarmKind::BadFrame),
    }
}
