//! Fair sharing serves small flows on long paths in full. They fill links that were not scarce, whose own large flows
//! must then be refused too. So a pair of sites may be shed if its exact share is less than it asks, whatever it crosses.
//! That must hold of the whole run so far too, with all stored key.

use std::ops::Range;

use keybraid_core::Priority;
use keybraid_model::Scenario;
use keybraid_plan::Solver;

use super::books::Books;
use super::shortage::SLACK;
use super::starving::steady_times;
use super::{Finding, Keyless, Service, by_class};
use crate::report::ShortageReport;

/// Check values and second lanes take this fraction of each link.
const OVERHEADS: f64 = 0.03;
/// Links' rates wander, so shares are worked out afresh for each time of at least this long and two bursts.
const WINDOW_S: f64 = 30.0;

/// Sheds the refusals of such pairs, as long as they get all but the [`SLACK`] of their shares between them.
pub(super) fn shed(
    service: &mut Service,
    scenario: &Scenario,
    books: &Books,
    solver: &mut Solver,
    shortage: &ShortageReport,
) {
    let least = ((WINDOW_S + 2.0 * scenario.longest_burst_s()) / books.step_s).ceil() as usize;
    for time_s in steady_times(scenario, shortage.shares_from_s..shortage.to_s) {
        let steps = (time_s.start / books.step_s).ceil() as usize..(time_s.end / books.step_s) as usize;
        let windows = steps.len() / least;
        let edge = |window: usize| steps.start + window * steps.len() / windows;
        (0..windows).for_each(|window| shed_within(service, books, solver, edge(window)..edge(window + 1)));
    }
}

fn shed_within(service: &mut Service, books: &Books, solver: &mut Solver, steps: Range<usize>) {
    let Service { sites, pairs, keyless, .. } = service;
    let (asked, got) = (books.asked(&steps), books.got(&steps));
    // No class is shed while a lower one is served. Nor is bulk here, since it is also due a part of the reserves.
    let served = sites.iter().zip(&got).filter(|(_, bits)| **bits > 0.0);
    let Some(class) = served.map(|(stock, _)| stock.grade.priority).max().filter(|it| *it != Priority::Bulk)
    else {
        return;
    };
    let within = Keyless::due_within(keyless, books.time_s(steps.start)..books.time_s(steps.end));
    let findings = || keyless[within.clone()].iter().map(|rekey| rekey.finding);
    let is_in_shortage = findings().any(|it| matches!(it, Finding::Shed(shed, _) if shed == class));
    if !is_in_shortage || findings().all(|it| it != Finding::Open) {
        return;
    }
    let mut share_out = |supply: &[f64], asked: &[f64]| {
        let supply: Vec<_> = supply.iter().map(|bits| (1.0 - OVERHEADS) * bits).collect();
        solver.max_min(&supply, asked, &by_class(sites)).bits
    };
    let shares = share_out(&books.available(&steps), &asked);
    // Those leave out stored key that the router did not spend, so a refusal would justify itself.
    // Demand that was refused earlier took no key, so the sum is also made without it.
    let still_asked =
        books.got(&(0..steps.start)).iter().zip(&asked).map(|(got, asked)| got + asked).collect();
    let whole_runs = [books.asked(&(0..steps.end)), still_asked]
        .map(|asked: Vec<f64>| (share_out(books.stored_by(steps.end), &asked), asked));
    let is_short = |at: usize| {
        let lacks_stored_key = whole_runs.iter().all(|(due, asked)| due[at] < asked[at]);
        sites[at].grade.priority == class && shares[at] < asked[at] && lacks_stored_key
    };
    let short = (0..asked.len()).filter(|&at| is_short(at));
    let mut owed: f64 = short.map(|at| (1.0 - SLACK) * shares[at] - got[at]).sum();
    for rekey in keyless[within].iter_mut().filter(|rekey| rekey.finding == Finding::Open) {
        let tally = &pairs[rekey.pair as usize];
        if is_short(tally.sites) {
            if owed <= 0.0 {
                rekey.finding = Finding::Shed(class, steps.start as u32);
            }
            owed -= f64::from(tally.pair.key_bits);
        }
    }
}
