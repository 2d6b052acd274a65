//! Which refusals a shortage justifies.
//!
//! The proof of a shortage is a set of [`Prices`] at which the demand up to some moment costs more than
//! the supply up to that moment is worth. The solver only suggests prices, and the proof is added up here.
//! So a poor solution can leave a refusal unjustified, but cannot justify one wrongly.

use std::ops::Range;

use keybraid_core::Priority;
use keybraid_plan::{Prices, Solver};

use super::books::{Books, Takeover};
use super::{CLASSES, Finding, Keyless, PairTally, by_class};
use crate::report::Margin;
use crate::site_pairs::SitePairs;

/// Refusals are still justified this long after a shortage.
const AFTERMATH_S: f64 = 5.0;
/// The share of the scarce key that a router may fail to deliver, for tags, second lanes and lack of foresight.
pub(super) const SLACK: f64 = 0.1;
/// Fair sharing needs key in hand. So in a true shortage, scarce links count as dry once they hold this long of their inflow.
const IN_HAND_S: f64 = 2.0;
/// Bulk must leave higher classes this share of the most that links have held. The rest is its supply.
const KEPT_FROM_BULK: f64 = 0.9;
/// How closely the tightest moment is looked for.
const GAP: f64 = 1e-3;
/// Traffic that scarce links hold back is cut to this much of its share, which takes it out of the way of the
/// next shortage.
const RELIEF: f64 = 0.98;
/// Bounds the work on a network that is short almost everywhere.
const MOST_SHORTAGES_AT_ONCE: usize = 200;

/// Its moments are those of the [`Books`].
pub(super) struct Shortage {
    pub prices: Prices,
    /// When supply was last furthest ahead of demand.
    pub from: usize,
    /// The start of the first step at whose end demand was ahead.
    pub dry: usize,
    /// The same if links keep what they need in hand, and what that is worth.
    low: usize,
    in_hand: f64,
    /// When demand was furthest ahead, and by what cost.
    pub to: usize,
    deficit: f64,
    /// The cost of the demand between `from` and `to` that could be met, and is in no other shortage.
    servable: f64,
}

impl Shortage {
    /// The part of its traffic that `earlier` shortages do not hold at the same time. Traffic that crosses two
    /// bottlenecks has its [`SLACK`] only once.
    fn own_part(&self, fair_bits: &[f64], earlier: &[(Self, bool)]) -> f64 {
        let overlap = |other: &Self| {
            self.to.min(other.to).saturating_sub(self.from.max(other.from)) as f64
                / (self.to - self.from) as f64
        };
        let own = |(at, bits): (usize, &f64)| {
            let holding = earlier.iter().filter(|(other, _)| other.prices.demands[at] > 0.0);
            bits * (1.0 - holding.map(|(other, _)| overlap(other)).fold(0.0, f64::max))
        };
        let own_bits: Vec<_> = fair_bits.iter().enumerate().map(own).collect();
        let whole = self.prices.cost(fair_bits);
        if whole > 0.0 { self.prices.cost(&own_bits) / whole } else { 1.0 }
    }
}

pub(super) struct Judge<'a> {
    books: &'a Books<'a>,
    solver: &'a mut Solver,
    burst_s: f64,
    pairs: &'a [PairTally],
    /// In order of time.
    rekeys: &'a mut [Keyless],
    /// Whose refusals are being judged, and for each pair of sites whether its class is lower.
    class: Priority,
    outranked: Vec<bool>,
    classes: [Vec<usize>; 4],
}

impl<'a> Judge<'a> {
    pub fn new(
        books: &'a Books,
        solver: &'a mut Solver,
        burst_s: f64,
        pairs: &'a [PairTally],
        rekeys: &'a mut [Keyless],
    ) -> Self {
        Self {
            books,
            solver,
            burst_s,
            pairs,
            rekeys,
            class: Priority::Bulk,
            outranked: Vec::new(),
            classes: Default::default(),
        }
    }

    pub fn margin(&mut self) -> Option<Margin> {
        let run = self.books.whole_run();
        let (supply, at, _) =
            self.tightest(&run, self.books.end, &vec![1.0; run.demand(0).len()], f64::INFINITY)?;
        Some(Margin { supply, at_s: self.books.time_s(at) })
    }

    /// Marks the refusals that are shed, and returns the shortages that justify them.
    ///
    /// Each class is judged apart: that a lower one went without proves no shortage for it.
    pub fn shed(&mut self, sites: &SitePairs) -> Vec<Shortage> {
        self.classes = by_class(sites);
        let shortages = CLASSES.into_iter().flat_map(|class| {
            self.class = class;
            self.outranked = sites.iter().map(|stock| stock.grade.priority > class).collect();
            self.shed_class()
        });
        shortages.collect()
    }

    fn shed_class(&mut self) -> Vec<Shortage> {
        let mut found = Vec::new();
        for stretch in self.books.stretches() {
            let mut start = Some(stretch.start);
            while let Some(at) = start.and_then(|at| self.first_step_to_judge(at..stretch.end)) {
                let mut shortages = self.search(at..stretch.end);
                shortages.sort_by_key(|(shortage, _)| shortage.dry);
                // Refused demand does not come back, so start again as soon as every shortage has let up.
                start = shortages.first().map(|(first, _)| {
                    let overlapping = |to: usize, (next, _): &(Shortage, _)| {
                        if next.dry < to { to.max(next.to) } else { to }
                    };
                    shortages.iter().fold(first.to, overlapping)
                });
                found.extend(
                    shortages.into_iter().filter(|(_, is_needed)| *is_needed).map(|(shortage, _)| shortage),
                );
            }
        }
        found
    }

    /// The reserves are kept for the higher classes, so bulk's sums start from when it is refused.
    fn first_step_to_judge(&mut self, steps: Range<usize>) -> Option<usize> {
        if self.class != Priority::Bulk {
            return Some(steps.start);
        }
        let first = self.first_open(self.books.time_s(steps.start)..self.books.time_s(steps.end))?;
        Some(self.books.step_of(first))
    }

    fn takeover<'b>(&self, at: usize, outranked: &'b [bool]) -> Takeover<'b>
    where
        'a: 'b,
    {
        match self.class {
            Priority::Bulk => self.books.takeover_of_inflow(at, self.burst_s),
            _ => self.books.takeover(at, outranked),
        }
    }

    /// When the first of this class's refusals that are still open fell due.
    fn first_open(&mut self, time_s: Range<f64>) -> Option<f64> {
        let (pairs, class) = (self.pairs, self.class);
        let mut open = self.due_within(time_s).iter().filter(|rekey| rekey.finding == Finding::Open);
        open.find(|rekey| pairs[rekey.pair as usize].pair.grade.priority == class).map(|rekey| rekey.due_s)
    }

    /// Finds the worst shortage, then the worst that remains once the traffic in that one is cut to its fair
    /// shares, and so on while any refusal is open. Each comes with whether it justified one.
    ///
    /// Cutting that traffic evenly would hide shortages: higher classes and small flows are rightly served
    /// in full, and go on loading the other links of their paths.
    fn search(&mut self, steps: Range<usize>) -> Vec<(Shortage, bool)> {
        let outranked = self.outranked.clone();
        let takeover = self.takeover(steps.start, &outranked);
        let near_s = self.books.time_s(steps.start)..self.books.time_s(steps.end) + AFTERMATH_S;
        let (mut kept, mut found) = (vec![1.0; takeover.demand(steps.start).len()], Vec::new());
        let mut fair = None;
        for round in 0..MOST_SHORTAGES_AT_ONCE {
            if self.first_open(near_s.clone()).is_none() {
                break;
            }
            // Up to half of the supply may be kept for others. Later rounds would count that twice.
            let ceiling = if round > 0 || self.kept_for().is_empty() { 1.0 } else { 2.0 };
            let Some((supply, by, prices)) = self.tightest(&takeover, steps.end, &kept, ceiling) else {
                break;
            };
            let fair = fair.get_or_insert_with(|| self.fair_fractions(&takeover, by));
            let uncut = Vec::from_iter(
                prices
                    .demands
                    .iter()
                    .zip(&kept)
                    .map(|(price, kept)| if *kept > 0.0 { price / kept } else { 0.0 }),
            );
            let normal = &self.classes[CLASSES.partition_point(|class| *class < Priority::Normal)];
            let held = self.books.kept_for(
                [&self.kept_for(), normal],
                &Prices { demands: uncut, ..prices.clone() },
                &steps,
            );
            let (mut start, fair_bits) = (steps.start, times(fair, &takeover.demand(by)));
            while let Some(mut shortage) = self.next_shortage(&takeover, &prices, &held, start..steps.end) {
                start = shortage.to;
                shortage.servable *= shortage.own_part(&fair_bits, &found);
                let is_needed =
                    self.justify(&shortage, &takeover, Finding::Shed(self.class, steps.start as u32));
                found.push((shortage, is_needed));
            }
            if supply >= 1.0 {
                break;
            }
            let needy: Vec<_> = (0..kept.len()).filter(|&at| prices.demands[at] > 0.0).collect();
            let mut rest = prices;
            for &at in needy.iter().filter(|&&at| fair[at] < 1.0 - GAP) {
                let cut = (RELIEF * fair[at] / kept[at]).min(1.0);
                (kept[at], rest.demands[at]) = (kept[at] * cut, rest.demands[at] * cut);
            }
            // The shares are for one moment, and may not fit another.
            if let Some((supply, _)) = takeover.tightest(&rest, steps.end).filter(|(supply, _)| *supply < 1.0)
            {
                needy.iter().for_each(|&at| kept[at] *= RELIEF * supply);
            }
        }
        found
    }

    /// The pairs of sites for which links keep key from this class. Bulk's supply has no such key in it.
    fn kept_for(&self) -> Vec<usize> {
        let higher = CLASSES.iter().zip(&self.classes).filter(|(class, _)| **class < self.class);
        higher.filter(|_| self.class == Priority::Normal).flat_map(|(_, sites)| sites.clone()).collect()
    }

    /// The fraction of each demand up to this moment that is its fair share.
    fn fair_fractions(&mut self, takeover: &Takeover, by: usize) -> Vec<f64> {
        let demand = takeover.demand(by);
        let shares = self.solver.max_min(&takeover.supply(by), &demand, &self.classes).bits;
        shares.iter().zip(demand).map(|(share, bits)| if bits > 0.0 { share / bits } else { 1.0 }).collect()
    }

    /// The least multiple of demand that supply had reached at any moment up to `end`, if it is under
    /// `ceiling`, with that moment and the prices that prove it. Only the share `kept` of each demand counts.
    fn tightest(
        &mut self,
        takeover: &Takeover,
        end: usize,
        kept: &[f64],
        ceiling: f64,
    ) -> Option<(f64, usize, Prices)> {
        let of_kept = |amounts: &[f64]| times(amounts, kept);
        let weigh = |(_, prices): (_, Prices)| {
            let prices = Prices { demands: of_kept(&prices.demands), ..prices };
            takeover.tightest(&prices, end).map(|(multiple, by)| (multiple, by, prices))
        };
        // The routes for one moment usually do for the next, so most moments take no solving.
        let mut best: Option<(f64, usize, Prices)> = None;
        for by in (takeover.at + 1..=end).rev() {
            let least = best.as_ref().map_or(ceiling, |best| best.0);
            let found = self.solver.estimate(
                &takeover.supply(by),
                &of_kept(&takeover.demand(by)),
                least * (1.0 - GAP),
                GAP,
            );
            best = found.and_then(weigh).filter(|found| found.0 < least).or(best);
        }
        // Exact prices fall on no link that is not scarce.
        let (least, by, _) = *best.as_ref()?;
        let exact = self.solver.solve(&takeover.supply(by), &of_kept(&takeover.demand(by)), f64::INFINITY);
        exact.and_then(weigh).filter(|found| found.0 < ceiling.min(least * (1.0 + GAP))).or(best)
    }

    /// The first shortage in `steps` that these prices prove, for a router that has refused no more than it had to.
    fn next_shortage(
        &self,
        takeover: &Takeover,
        prices: &Prices,
        held: &[f64],
        steps: Range<usize>,
    ) -> Option<Shortage> {
        let lacked = |by: usize| {
            prices.cost(&takeover.demand(by)) + held[by] - (1.0 + 1e-9) * prices.worth(&takeover.supply(by))
        };
        let refused = lacked(steps.start).max(0.0);
        let deficit = |by: usize| lacked(by) - refused;
        let (mut from, mut dry) = ((steps.start, deficit(steps.start)), steps.start);
        while let next = (dry < steps.end).then(|| deficit(dry + 1))?
            && next <= 0.0
        {
            dry += 1;
            from = if next <= from.1 { (dry, next) } else { from };
        }
        // One burst of key, or a few good seconds, is not the end of it.
        let (mut to, mut worst) = (dry + 1, deficit(dry + 1));
        for by in dry + 2..=steps.end {
            if self.books.time_s(by - 1 - to) > self.burst_s + AFTERMATH_S {
                break;
            }
            (to, worst) = Some((by, deficit(by))).filter(|next| next.1 > worst).unwrap_or((to, worst));
        }
        to = if self.books.time_s(steps.end - to) < self.burst_s { steps.end } else { to };
        let servable = prices.cost(&takeover.wanted(to)) - prices.cost(&takeover.wanted(from.0)) - worst;
        let inflow = prices.worth(&self.books.released(&(from.0..to))) / self.books.time_s(to - from.0);
        let in_hand = IN_HAND_S * inflow;
        let low = (from.0..dry).find(|step| deficit(step + 1) + in_hand > 0.0).unwrap_or(dry);
        Some(Shortage {
            prices: prices.clone(),
            from: from.0,
            dry,
            low,
            in_hand,
            to,
            deficit: worst,
            servable,
        })
    }

    /// Sheds this class's refusals of pairs that need the scarce links, latest first, as far as the shortage
    /// explains them. Returns whether it shed any.
    fn justify(&mut self, shortage: &Shortage, takeover: &Takeover, shed: Finding) -> bool {
        let (books, pairs, class) = (self.books, self.pairs, self.class);
        let &Shortage { ref prices, from, dry, low, in_hand, to, deficit, servable } = shortage;
        let deficit = match class {
            Priority::Bulk => deficit - books.stored_beyond(KEPT_FROM_BULK, prices, takeover.at),
            _ => deficit,
        };
        // The step before holds the moment itself of a fault.
        let time_s = books.time_s(from) - books.step_s..books.time_s(to) + AFTERMATH_S;
        let mut lacking = deficit + SLACK * servable.max(0.0);
        // Afterwards refusals may linger, but no faster than the shortage allowed them.
        let mut lingering = lacking * (AFTERMATH_S / books.time_s(to - dry)).min(1.0);
        // A node may refuse before the key has run out, but gains nothing by saving more than will be lacking.
        let mut worth_saving = deficit + in_hand;
        // Key that went to a lower class in this step, and could have served those refused in it.
        let (mut step, mut misgiven) = (usize::MAX, 0.0);
        // This search has already cut the traffic that it shed. An earlier one may have found this
        // very shortage, so what that one shed counts.
        let counts = |finding| matches!(finding, Finding::Open | Finding::Shed(..)) && finding != shed;
        let mut is_needed = false;
        for rekey in self.due_within(time_s).iter_mut().rev().filter(|rekey| counts(rekey.finding)) {
            let PairTally { pair, sites, .. } = &pairs[rekey.pair as usize];
            let cost = prices.demands[*sites] * f64::from(pair.key_bits);
            if cost == 0.0 || pair.grade.priority > class {
                continue;
            }
            if step != books.step_of(rekey.due_s) {
                step = books.step_of(rekey.due_s);
                misgiven = prices.cost(&takeover.taken_by_outranked(step));
            }
            let is_open = rekey.finding == Finding::Open && pair.grade.priority == class;
            let is_explained = (step >= low || draw(&mut worth_saving, cost))
                && (step < from || draw(if step < to { &mut lacking } else { &mut lingering }, cost));
            if is_open && !draw(&mut misgiven, cost) && is_explained {
                (rekey.finding, is_needed) = (shed, true);
            }
        }
        is_needed
    }

    fn due_within(&mut self, time_s: Range<f64>) -> &mut [Keyless] {
        let found = Keyless::due_within(self.rekeys, time_s);
        &mut self.rekeys[found]
    }
}

fn times(amounts: &[f64], factors: &[f64]) -> Vec<f64> {
    amounts.iter().zip(factors).map(|(amount, factor)| amount * factor).collect()
}

/// Takes `cost` from an allowance, if any of it is left.
fn draw(allowance: &mut f64, cost: f64) -> bool {
    let is_left = *allowance > 1e-6 * cost;
    *allowance -= cost;
    is_left
}

impl Keyless {
    /// Their places in a list that is in order of time.
    pub(super) fn due_within(rekeys: &[Self], time_s: Range<f64>) -> Range<usize> {
        let place = |at_s| rekeys.partition_point(|rekey| rekey.due_s < at_s);
        place(time_s.start)..place(time_s.end.max(time_s.start))
    }
}
