//! A shortage justifies refusals, but not that they all fall on a few pairs of sites.

use std::ops::Range;

use keybraid_model::Scenario;
use keybraid_plan::Solver;

use super::books::Books;
use super::{Finding, Keyless, Service};
use crate::report::ShortageReport;

/// Every pair of sites is owed this much of its fair share.
const OWED: f64 = 0.5;
/// Less what it is due in this long and a burst, since a router needs time to find the shares.
const SETTLING_S: f64 = 10.0;

/// Takes back the shedding of whatever a pair of sites was owed and did not get.
pub(super) fn unshed(
    service: &mut Service,
    scenario: &Scenario,
    books: &Books,
    solver: &mut Solver,
    shortage: &ShortageReport,
) {
    if shortage.least_fair_share.as_ref().is_none_or(|least| least.fraction >= OWED) {
        return;
    }
    for time_s in steady_times(scenario, shortage.shares_from_s..shortage.to_s) {
        let settled = 1.0 - (SETTLING_S + scenario.longest_burst_s()) / (time_s.end - time_s.start);
        let steps = (time_s.start / books.step_s).ceil() as usize..(time_s.end / books.step_s) as usize;
        if settled <= 0.0 || steps.is_empty() {
            continue;
        }
        let shares = service.fair_shares(books, solver, &steps).bits;
        // The last step's key may have come after its requests.
        let (got, too_early) = (books.got(&steps), books.asked(&(steps.end - 1..steps.end)));
        let mut owed: Vec<_> =
            (0..shares.len()).map(|at| OWED * settled * shares[at] - got[at] - too_early[at]).collect();
        let within =
            Keyless::due_within(&service.keyless, books.time_s(steps.start)..books.time_s(steps.end));
        let mut rekeys: Vec<_> =
            service.keyless[within].iter_mut().filter(|rekey| rekey.finding != Finding::Excused).collect();
        // Those that are misses already count first.
        rekeys.sort_by_key(|rekey| matches!(rekey.finding, Finding::Shed(..)));
        for rekey in rekeys {
            let tally = &service.pairs[rekey.pair as usize];
            owed[tally.sites] -= f64::from(tally.pair.key_bits);
            if owed[tally.sites] >= 0.0 && matches!(rekey.finding, Finding::Shed(..)) {
                rekey.finding = Finding::Open;
            }
        }
    }
}

/// The parts of a time in which no fault or traffic starts or stops. Shares are worked out from totals, and
/// across such a change they could promise a pair key that came too late for it.
pub(super) fn steady_times(scenario: &Scenario, time_s: Range<f64>) -> Vec<Range<f64>> {
    let faults = scenario.faults.iter().flat_map(|fault| [fault.at_s, fault.end_s()]);
    let traffic =
        scenario.traffic.iter().flat_map(|traffic| [Some(traffic.start_s), traffic.stop_s]).flatten();
    let within = faults.chain(traffic).filter(|at_s| time_s.contains(at_s));
    let mut changes: Vec<_> = within.chain([time_s.start, time_s.end]).collect();
    changes.sort_by(f64::total_cmp);
    changes.windows(2).map(|span| span[0]..span[1]).collect()
}
