//! How well each shortage was handled.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use keybraid_core::NodeId;
use keybraid_model::{Network, Pair};
use keybraid_plan::{Solver, water_level};

use super::books::Books;
use super::shortage::Shortage;
use super::{Finding, Keyless, PairTally, Service};
use crate::report::{FairShare, ShortageReport};

/// Shortages that overlap in time, which are reported as one.
struct Spell<'a> {
    service: &'a Service,
    network: &'a Network,
    books: &'a Books<'a>,
    shortages: Vec<&'a Shortage>,
    from: usize,
    dry: usize,
    to: usize,
}

pub(super) fn reports(
    service: &Service,
    network: &Network,
    books: &Books,
    solver: &mut Solver,
    shortages: &[Shortage],
) -> Vec<ShortageReport> {
    let mut in_order: Vec<_> = shortages.iter().collect();
    in_order.sort_by_key(|shortage| shortage.from);
    let mut spells = Vec::<Spell>::new();
    for shortage @ &Shortage { from, dry, to, .. } in in_order {
        match spells.last_mut().filter(|spell| from < spell.to) {
            Some(spell) => {
                (spell.dry, spell.to) = (spell.dry.min(dry), spell.to.max(to));
                spell.shortages.push(shortage);
            }
            None => spells.push(Spell { service, network, books, shortages: vec![shortage], from, dry, to }),
        }
    }
    let next_starts = spells.iter().skip(1).map(|next| next.from).chain([books.end]);
    spells.iter().zip(next_starts).map(|(spell, next)| spell.report(solver, next)).collect()
}

impl Spell<'_> {
    /// `next` is the moment at which the next spell begins, or the run ends.
    fn report(&self, solver: &mut Solver, next: usize) -> ShortageReport {
        let Self { books, network, from, dry, to, .. } = *self;
        let supply = |shortage: &Shortage| {
            let steps = shortage.from..shortage.to;
            shortage.prices.worth(&books.released(&steps)) / shortage.prices.cost(&books.asked(&steps))
        };
        let scarcest =
            self.shortages.iter().min_by(|a, b| supply(a).total_cmp(&supply(b))).expect("a spell has one");
        let is_scarce =
            |link: &usize| self.shortages.iter().any(|shortage| shortage.prices.links[*link] > 0.0);
        let is_needy =
            |sites: usize| self.shortages.iter().any(|shortage| shortage.prices.demands[sites] > 0.0);
        let needy_times =
            |steps| self.refusals(steps).filter(|(_, pair)| is_needy(pair.sites)).map(|(due_s, _)| due_s);

        let first_refusal_s = needy_times(from..books.end).next().unwrap_or(books.time_s(from));
        let refused = needy_times(from..to).count() as u64;
        let refused_sites: BTreeSet<_> =
            self.refusals(from..to).map(|(_, tally)| [tally.pair.from, tally.pair.to]).collect();
        let is_common = |node: &&NodeId| refused_sites.iter().all(|ends| ends.contains(node));

        let measured = dry.max(books.step_of(first_refusal_s)).min(to - 1) + 1..to;
        let (available, asked, got) =
            (books.available(&measured), books.asked(&measured), books.got(&measured));
        let sites = &self.service.sites;
        let shares = self.service.fair_shares(books, solver, &measured);
        let site_shares = worst_first(
            (0..sites.len()).map(|at| self.share(at, None, [asked[at], shares.bits[at], got[at]])),
        );
        let application_shares = self.application_shares(&measured, &shares.bits);
        let worth = scarcest.prices.worth(&available);
        ShortageReport {
            from_s: books.time_s(from),
            dry_s: books.time_s(dry),
            to_s: books.time_s(to),
            supply: supply(scarcest),
            scarce_links: (0..network.links.len())
                .filter(is_scarce)
                .map(|link| self.names(network.links[link].ends))
                .collect(),
            first_refusal_s,
            refused,
            refused_elsewhere: self.refusals(from..to).count() as u64 - refused,
            refused_site_pairs: refused_sites.len(),
            common_end: refused_sites
                .first()
                .into_iter()
                .flatten()
                .find(is_common)
                .map(|&node| network.node(node).name.clone()),
            class_inversion_s: self.class_inversion_s(),
            recovery_s: (to < books.end)
                .then(|| needy_times(to..next).next_back().map_or(0.0, |due_s| due_s - books.time_s(to))),
            shares_from_s: books.time_s(measured.start),
            delivered_share: (worth > 0.0).then(|| scarcest.prices.cost(&got) / worth),
            least_fair_share: site_shares.first().cloned(),
            least_application_share: application_shares.first().cloned(),
            site_shares,
            application_shares,
            share_error: shares.unrouted,
        }
    }

    /// Each pair of sites' share, shared max-min in turn between its pairs of applications.
    fn application_shares(&self, steps: &Range<usize>, site_shares: &[f64]) -> Vec<FairShare> {
        let pairs = &self.service.pairs;
        let due_by = |pair: &Pair, moment| {
            ((self.books.time_s(moment) - pair.first_due_s) / pair.period_s)
                .ceil()
                .clamp(0.0, pair.rekeys as f64)
        };
        let mut asked: Vec<_> = pairs
            .iter()
            .map(|tally| due_by(&tally.pair, steps.end) - due_by(&tally.pair, steps.start))
            .collect();
        let mut got = asked.clone();
        for rekey in self.keyless(steps.clone()) {
            asked[rekey.pair as usize] -= f64::from(rekey.finding == Finding::Excused);
            got[rekey.pair as usize] -= 1.0;
        }
        let bits = |keys: &[f64], at: usize| keys[at].max(0.0) * f64::from(pairs[at].pair.key_bits);
        let mut order: Vec<_> = (0..pairs.len()).collect();
        order.sort_by_key(|&at| (pairs[at].sites, bits(&asked, at) as u64));
        let shares = order.chunk_by(|&a, &b| pairs[a].sites == pairs[b].sites).flat_map(|users| {
            let sites = pairs[users[0]].sites;
            let claims: Vec<_> = users.iter().map(|&at| (bits(&asked, at), 1.0)).collect();
            let level = water_level(&claims, site_shares[sites]);
            let (asked, got) = (&asked, &got);
            users.iter().map(move |&at| {
                let share = bits(asked, at).min(level);
                // A share of less than one key cannot be served.
                let share = if share.round() < f64::from(pairs[at].pair.key_bits) { 0.0 } else { share };
                self.share(sites, Some(at as u32), [bits(asked, at), share, bits(got, at)])
            })
        });
        worst_first(shares)
    }

    /// The time for which a class was refused while a lower one, in the same shortage, was asking and had
    /// not been refused in that step or the one before.
    fn class_inversion_s(&self) -> f64 {
        let mut refused = BTreeMap::<_, BTreeSet<_>>::new();
        for (due_s, tally) in self.refusals(self.from..self.to) {
            refused.entry(self.books.step_of(due_s)).or_default().insert(tally.sites);
        }
        let is_inverted = |step: usize, shortage: &Shortage| {
            let classes = |sites: &mut dyn Iterator<Item = usize>| -> BTreeSet<_> {
                let needy = sites.filter(|&at| shortage.prices.demands[at] > 0.0);
                needy.map(|at| self.service.sites[at].grade.priority).collect()
            };
            let refused_in = |steps| classes(&mut refused.range(steps).flat_map(|(_, sites)| sites).copied());
            let asked = self.books.asked(&(step..step + 1));
            let asking = classes(&mut (0..asked.len()).filter(|&at| asked[at] > 0.0));
            let lowest_spared = asking.difference(&refused_in(step.saturating_sub(1)..=step)).max().copied();
            refused_in(step..=step).first().is_some_and(|&highest| Some(highest) < lowest_spared)
        };
        let steps = refused.keys().filter(|&&step| {
            self.shortages
                .iter()
                .any(|shortage| (shortage.from..shortage.to).contains(&step) && is_inverted(step, shortage))
        });
        self.books.time_s(steps.count())
    }

    fn keyless(&self, steps: Range<usize>) -> &[Keyless] {
        let time_s = self.books.time_s(steps.start)..self.books.time_s(steps.end);
        &self.service.keyless[Keyless::due_within(&self.service.keyless, time_s)]
    }

    /// Those that were not excused, each with when it fell due.
    fn refusals(&self, steps: Range<usize>) -> impl DoubleEndedIterator<Item = (f64, &PairTally)> {
        let refusals =
            self.keyless(steps).iter().filter(|rekey| rekey.is_refused && rekey.finding != Finding::Excused);
        refusals.map(|rekey| (rekey.due_s, &self.service.pairs[rekey.pair as usize]))
    }

    fn share(&self, sites: usize, pair: Option<u32>, bits: [f64; 3]) -> FairShare {
        let (stock, [asked_bits, share_bits, got_bits]) =
            (self.service.sites[sites], bits.map(|bits| bits.round() as u64));
        let (fraction, sites) =
            (got_bits as f64 / share_bits as f64, self.names([stock.source, stock.destination]));
        FairShare { fraction, priority: stock.grade.priority, sites, pair, asked_bits, share_bits, got_bits }
    }

    fn names(&self, nodes: [NodeId; 2]) -> [String; 2] {
        nodes.map(|node| self.network.node(node).name.clone())
    }
}

fn worst_first(shares: impl Iterator<Item = FairShare>) -> Vec<FairShare> {
    let is_short = |share: &FairShare| share.share_bits.min(share.got_bits) < share.asked_bits;
    let mut shares: Vec<_> = shares.filter(|share| share.share_bits > 0 && is_short(share)).collect();
    shares.sort_by(|a, b| a.fraction.total_cmp(&b.fraction));
    shares
}
