//! A run's supply and demand in bits, added up from its start. Moment `n` is the start of step `n`.

use std::ops::Range;

use keybraid_core::CRITICAL_HELD_S;
use keybraid_model::{FaultKind, LinkFault, Scenario};
use keybraid_plan::Prices;

use crate::Outages;
use crate::series::Series;
use crate::supply::{Inventory, Supply};

/// One pair of sites' rekeys that fell due in one step, and were not excused.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub asked_bits: u64,
    pub got_bits: u64,
}

pub(super) struct Books<'a> {
    pub step_s: f64,
    /// The moment at which the run ended.
    pub end: usize,
    /// For each moment, then each link.
    released: Vec<Vec<f64>>,
    /// The same, less what devices dropped.
    stored: Vec<Vec<f64>>,
    /// For each moment, then each pair of sites.
    asked: Vec<Vec<f64>>,
    got: Vec<Vec<f64>>,
    inventories: &'a [Inventory],
    /// Links that could carry nothing, whatever key they held, and the steps wholly inside that time.
    blocked: Vec<(usize, Range<usize>)>,
}

/// What a router would have had to work with, had it taken over the network at one moment.
pub(super) struct Takeover<'a> {
    books: &'a Books<'a>,
    pub at: usize,
    released: &'a [Vec<f64>],
    /// The pairs of sites whose refusals are no loss, since a higher class is being judged.
    outranked: &'a [bool],
    /// For each link, the key that it had released and no longer held. Infinite if it is blocked.
    gone: Vec<f64>,
    /// For each pair of sites, the demand that was past, and that its stock covered.
    covered: Vec<f64>,
}

impl<'a> Books<'a> {
    pub fn new(
        scenario: &Scenario,
        supply: &'a Supply,
        traffic: &Series<Traffic>,
        sites: usize,
        outages: &Outages,
    ) -> Self {
        let (step_s, links) = (traffic.step_s, &scenario.network.links);
        let end = (scenario.duration_s / step_s).ceil() as usize;
        let steps =
            |from_s: f64, to_s: f64| (from_s / step_s).ceil() as usize..end.min((to_s / step_s) as usize);
        let corrupted = scenario.faults.iter().filter_map(|fault| match fault.kind {
            FaultKind::Link { link, fault: LinkFault::Corrupt } => {
                Some((link, steps(fault.at_s, fault.end_s())))
            }
            _ => None,
        });
        let parted = outages.spans.iter().flat_map(|outage| {
            let is_parted = |link: &usize| outage.parts(links[*link].ends.into());
            (0..links.len()).filter(is_parted).map(|link| (link, steps(outage.from_s, outage.to_s)))
        });
        let before = |moment: usize| traffic.row(moment.checked_sub(1)?);
        let [released, dropped] = [&supply.generated, &supply.dropped]
            .map(|bytes| totals(end, links.len(), |moment| bytes.row(moment), |bytes| 8 * bytes));
        Self {
            step_s,
            end,
            stored: released
                .iter()
                .zip(dropped)
                .map(|(released, dropped)| minus(released, &dropped))
                .collect(),
            released,
            asked: totals(end, sites, before, |traffic| traffic.asked_bits),
            got: totals(end, sites, before, |traffic| traffic.got_bits),
            inventories: &supply.inventories,
            blocked: corrupted.chain(parted).filter(|(_, steps)| !steps.is_empty()).collect(),
        }
    }

    pub fn time_s(&self, moment: usize) -> f64 {
        moment as f64 * self.step_s
    }

    pub fn step_of(&self, at_s: f64) -> usize {
        ((at_s / self.step_s) as usize).min(self.end - 1)
    }

    /// The run, split wherever a link is blocked or freed.
    pub fn stretches(&self) -> Vec<Range<usize>> {
        let changes = self.blocked.iter().flat_map(|(_, steps)| [steps.start, steps.end]);
        let mut changes: Vec<_> = changes.chain([0, self.end]).collect();
        changes.sort_unstable();
        changes.dedup();
        changes.windows(2).map(|span| span[0]..span[1]).collect()
    }

    /// With all the key that was ever released, and no link blocked.
    pub fn whole_run(&self) -> Takeover<'_> {
        Takeover {
            books: self,
            at: 0,
            released: &self.released,
            outranked: &[],
            gone: vec![0.0; self.released[0].len()],
            covered: self.asked[0].clone(),
        }
    }

    /// The pools hold what they held as this stretch began and all that came since, less the least that
    /// the keys served since can have cost. So key that the real router wasted meanwhile is still there.
    pub fn takeover<'b>(&'b self, at: usize, outranked: &'b [bool]) -> Takeover<'b> {
        let start =
            self.stretches().iter().rev().map(|steps| steps.start).find(|&start| start <= at).unwrap_or(0);
        let mut takeover = Takeover { at, released: &self.stored, outranked, ..self.whole_run() };
        let mut paid_for = self.got[start].clone();
        if let Some(Inventory { gone_bytes, stock_bytes }) = self.inventories.get(start).filter(|_| start > 0)
        {
            takeover.gone = gone_bytes.iter().map(|&bytes| 8.0 * bytes as f64).collect();
            paid_for.iter_mut().zip(stock_bytes).for_each(|(bits, &bytes)| *bits += 8.0 * f64::from(bytes));
        } else if self.blocked_at(start).next().is_none() {
            // Without the wire the pools are unknown, but all keys ever served came out of them.
            paid_for.fill(0.0);
        }
        let refused = minus(&takeover.wanted(at), &self.got[at]);
        takeover.covered =
            refused.iter().zip(paid_for).map(|(refused, paid_for)| refused + paid_for).collect();
        self.blocked_at(start).for_each(|link| takeover.gone[link] = f64::INFINITY);
        takeover
    }

    /// With no stored key but each link's last burst.
    pub fn takeover_of_inflow(&self, at: usize, burst_s: f64) -> Takeover<'_> {
        let mut gone = self.released[at.saturating_sub((burst_s / self.step_s).ceil() as usize)].clone();
        self.blocked_at(at).for_each(|link| gone[link] = f64::INFINITY);
        Takeover { at, gone, covered: self.asked[at].clone(), ..self.whole_run() }
    }

    /// What the links can have held at this moment beyond the share `kept` of the most that they have, at these prices.
    pub fn stored_beyond(&self, kept: f64, prices: &Prices, at: usize) -> f64 {
        let held = |by: usize| self.held(prices, by, at);
        (held(at) - kept * (0..=at).map(held).fold(0.0, f64::max)).max(0.0)
    }

    /// The most that the links can have held at moment `by`, but for those that are blocked `at` another.
    fn held(&self, prices: &Prices, by: usize, at: usize) -> f64 {
        let mut stored = self.stored[by].clone();
        self.blocked_at(at).for_each(|link| stored[link] = 0.0);
        prices.worth(&stored) - prices.cost(&self.got[by])
    }

    /// For each moment up to the end of `steps`, what the links may keep for these pairs of sites: what they would take in ten minutes, up
    /// to half of a peak that has not been spent. Key that was saved by refusing the `lower` ones makes no peak.
    pub fn kept_for(&self, [sites, lower]: [&[usize]; 2], prices: &Prices, steps: &Range<usize>) -> Vec<f64> {
        let refused = |by: usize| {
            lower.iter().map(|&at| prices.demands[at] * (self.asked[by][at] - self.got[by][at])).sum::<f64>()
        };
        let got = |by: usize| sites.iter().map(|&at| prices.demands[at] * self.got[by][at]).sum::<f64>();
        let rate = |by: usize, over_s: f64| {
            (got(by) - got(by.saturating_sub((over_s / self.step_s).ceil() as usize))) / over_s
        };
        let review = |kept: &mut f64, by: usize| {
            let held = self.held(prices, by, steps.start).max(0.0);
            let peak = if refused(by) > refused(steps.start.min(by)) { 0.0 } else { held };
            *kept = kept.clamp(peak / 2.0, held).min(CRITICAL_HELD_S * rate(by, 30.0).max(rate(by, 300.0)));
            Some(*kept)
        };
        (0..=steps.end).scan(0.0, review).collect()
    }

    /// All that each link has released and had room for, with its head start.
    pub fn stored_by(&self, moment: usize) -> &[f64] {
        &self.stored[moment]
    }

    /// What each link released over these steps and had room for, unless it was blocked.
    pub fn released(&self, steps: &Range<usize>) -> Vec<f64> {
        let mut bits = minus(&self.stored[steps.end], &self.stored[steps.start]);
        self.blocked_at(steps.start).for_each(|link| bits[link] = 0.0);
        bits
    }

    /// The same, or what the link gave up if that is more, because its pools ran down.
    pub fn available(&self, steps: &Range<usize>) -> Vec<f64> {
        let mut bits = self.released(steps);
        if let Some((first, last)) = self.inventories.get(steps.start).zip(self.inventories.get(steps.end)) {
            for ((bits, &before), &after) in bits.iter_mut().zip(&first.gone_bytes).zip(&last.gone_bytes) {
                *bits = bits.max(8.0 * after.saturating_sub(before) as f64);
            }
            self.blocked_at(steps.start).for_each(|link| bits[link] = 0.0);
        }
        bits
    }

    pub fn asked(&self, steps: &Range<usize>) -> Vec<f64> {
        minus(&self.asked[steps.end], &self.asked[steps.start])
    }

    pub fn got(&self, steps: &Range<usize>) -> Vec<f64> {
        minus(&self.got[steps.end], &self.got[steps.start])
    }

    fn blocked_at(&self, step: usize) -> impl Iterator<Item = usize> {
        self.blocked.iter().filter(move |(_, steps)| steps.contains(&step)).map(|(link, _)| *link)
    }
}

impl Takeover<'_> {
    /// The key that each link held, and released by this moment.
    pub fn supply(&self, by: usize) -> Vec<f64> {
        minus(&self.released[by], &self.gone)
    }

    /// The key that each pair of sites asked for by this moment, beyond its stock.
    pub fn demand(&self, by: usize) -> Vec<f64> {
        minus(&self.wanted(by), &self.covered)
    }

    /// The least multiple of demand that supply reached at these prices, and the moment up to `end` when it did.
    pub fn tightest(&self, prices: &Prices, end: usize) -> Option<(f64, usize)> {
        let multiples = (self.at + 1..=end).filter_map(|by| {
            let cost = prices.cost(&self.demand(by));
            (cost > 0.0).then(|| (prices.worth(&self.supply(by)) / cost, by))
        });
        multiples.min_by(|a, b| a.0.total_cmp(&b.0))
    }

    /// All that was asked for by this moment. Of the outranked, only what they got.
    pub fn wanted(&self, by: usize) -> Vec<f64> {
        let mut bits = self.books.asked[by].clone();
        self.outranked().for_each(|at| bits[at] = self.books.got[by][at]);
        bits
    }

    /// The key that the outranked took from the links in one step: what they got, and added to their stocks.
    pub fn taken_by_outranked(&self, step: usize) -> Vec<f64> {
        let Books { got, inventories, .. } = self.books;
        let stocks = inventories.get(step).zip(inventories.get(step + 1));
        let mut bits = vec![0.0; got[step].len()];
        for at in self.outranked() {
            let stocked = stocks.map_or(0.0, |(before, after)| {
                8.0 * (f64::from(after.stock_bytes[at]) - f64::from(before.stock_bytes[at]))
            });
            bits[at] = (got[step + 1][at] - got[step][at] + stocked).max(0.0);
        }
        bits
    }

    fn outranked(&self) -> impl Iterator<Item = usize> {
        (0..self.outranked.len()).filter(|&at| self.outranked[at])
    }
}

/// Never below 0.
fn minus(a: &[f64], b: &[f64]) -> Vec<f64> {
    a.iter().zip(b).map(|(a, b)| (a - b).max(0.0)).collect()
}

/// For each moment up to `end`, the sum of the rows so far.
fn totals<'a, T: Copy + 'a>(
    end: usize,
    columns: usize,
    row: impl Fn(usize) -> Option<&'a [T]>,
    bits: impl Fn(T) -> u64,
) -> Vec<Vec<f64>> {
    let sums = (0..=end).scan(vec![0.0; columns], |sums, moment| {
        sums.iter_mut()
            .zip(row(moment).unwrap_or_default())
            .for_each(|(sum, &cell)| *sum += bits(cell) as f64);
        Some(sums.clone())
    });
    sums.collect()
}
