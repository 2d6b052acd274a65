//! Adds the sites' records up.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_history::{HOUR, Millis, Name, Pair, Span, Totals};
use keybraid_types::Refusal;

use crate::episodes::episodes;
use crate::site::Site;
use crate::stays::Stays;
use crate::time::{share_without, within};
use crate::{Asked, Group, Missing, PairUse, Report, SiteUse, Time, Use, peak, word};

/// An episode costs its pair this long after its last refusal, as `Retry-After` does.
const REFUSAL_COSTS: Millis = 1000;
/// A network's nodes do not all start at once.
const STARTS_WITHIN: Millis = 60_000;

#[derive(Default)]
struct Sum {
    totals: Totals,
    /// By pair.
    availabilities: BTreeMap<[Name; 2], Option<f64>>,
}

impl Sum {
    fn used(&self) -> Use {
        let sum: Option<f64> = self.availabilities.values().copied().sum();
        Use { totals: self.totals, availability: sum.map(|sum| sum / self.availabilities.len() as f64) }
    }
}

impl Report {
    /// The period is cut to begin no earlier than the oldest record.
    pub fn new(asked_for: Span, asked: Vec<Asked>) -> Self {
        let (sites, mut missing) = gather(asked);
        let oldest = sites.values().filter_map(|site| site.begins).min().unwrap_or(0);
        let period = Span { from: oldest.min(asked_for.until).max(asked_for.from), ..asked_for };
        for (node, begins) in sites.iter().filter_map(|(name, site)| Some((name.clone(), site.begins?))) {
            if begins > period.from + STARTS_WITHIN {
                missing.push(Missing { node, why: format!("it begins only at {}", Time(begins)) });
            }
        }
        let unknown = BTreeMap::from_iter(sites.iter().map(|(name, site)| (name, site.unknown(period))));
        for (node, span) in
            unknown.iter().flat_map(|(name, spans)| spans.iter().map(move |span| (*name, span)))
        {
            let why = format!(
                "its clock jumped from {} to {}, or its host had paused it",
                Time(span.from),
                Time(span.until)
            );
            missing.push(Missing { node: node.clone(), why });
        }
        let down =
            BTreeMap::from_iter(sites.iter().filter_map(|(name, site)| Some((name, site.down(period)?))));
        let mut episodes = Vec::from_iter(sites.values().flat_map(|site| episodes(site, period)));
        episodes.sort_by_key(|episode| episode.from);
        let mut events = Vec::from_iter(sites.iter().flat_map(|(name, site)| site.events(name, period)));
        events.sort();

        let mut refused: BTreeMap<[&Name; 2], Vec<Span>> = BTreeMap::new();
        for it in episodes.iter().filter(|it| !matches!(it.reason, Refusal::Quota | Refusal::RateLimit)) {
            let span = Span { from: it.from.0, until: it.until.0 + REFUSAL_COSTS };
            refused.entry([&it.master, &it.slave]).or_default().push(span);
        }
        let mut lines: BTreeMap<&Pair, Totals> = BTreeMap::new();
        for (pair, totals) in sites.values().flat_map(Site::sheets).flat_map(|sheet| &sheet.totals) {
            *lines.entry(pair).or_default() += *totals;
        }
        let stays = Stays::new(sites.values());
        let availability = |names| {
            let (mut lost, mut left_out) = (refused.get(&names).cloned().unwrap_or_default(), Vec::new());
            for (site, stay) in stays.of(names) {
                if within(stay, period).is_some() {
                    lost.extend(down.get(site)?.iter().filter_map(|down| within(*down, stay)));
                    left_out.extend(unknown.get(site)?.iter().filter_map(|span| within(*span, stay)));
                }
            }
            share_without(lost, left_out, period)
        };
        let mut pairs: BTreeMap<[&Name; 2], Sum> = BTreeMap::new();
        let [mut classes, mut by_site, mut applications] = [(); 3].map(|()| BTreeMap::<Name, Sum>::new());
        for (pair, totals) in lines {
            let names = [&pair.master, &pair.slave];
            let availability = availability(names);
            let add = |sum: &mut Sum| {
                sum.totals += totals;
                sum.availabilities.insert(names.map(Name::clone), availability);
            };
            add(pairs.entry(names).or_default());
            add(classes.entry(word(pair.class).into()).or_default());
            names.into_iter().for_each(|name| add(applications.entry(name.clone()).or_default()));
            BTreeSet::from_iter(pair.sites.iter().filter(|site| !site.is_empty()))
                .into_iter()
                .for_each(|site| add(by_site.entry(site.clone()).or_default()));
        }
        let gone = by_site.keys().filter(|site| !sites.contains_key(*site));
        missing.extend(gone.map(|site| Missing { node: site.clone(), why: "it is not in service".into() }));

        let site_use = |name: &Name| {
            let down = down.get(name);
            let availability =
                down.and_then(|down| share_without(down.clone(), unknown[name].clone(), period));
            let used = by_site.get(name).map_or(Use { totals: Totals::default(), availability }, Sum::used);
            SiteUse {
                group: Group { name: name.clone(), used },
                down_s: down.map(|down| down.iter().map(|span| span.length()).sum::<Millis>() as f64 / 1e3),
                record_begins: sites.get(name).and_then(|site| site.begins).map(Time),
                enc_keys: sites.get(name).and_then(|site| site.waits(false)),
                dec_keys: sites.get(name).and_then(|site| site.waits(true)),
            }
        };
        let groups = |sums: BTreeMap<Name, Sum>| {
            sums.into_iter().map(|(name, sum)| Group { name, used: sum.used() }).collect()
        };
        let pair_use = |([master, slave], sum): ([&Name; 2], Sum)| PairUse {
            master: master.clone(),
            slave: slave.clone(),
            used: sum.used(),
        };
        Self {
            since: Time(period.from),
            until: Time(period.until),
            totals_since: Time(period.from / HOUR * HOUR),
            totals_until: Time(period.until.next_multiple_of(HOUR)),
            missing,
            classes: groups(classes),
            sites: BTreeSet::from_iter(sites.keys().chain(by_site.keys()))
                .into_iter()
                .map(site_use)
                .collect(),
            applications: groups(applications),
            pairs: pairs.into_iter().map(pair_use).collect(),
            episodes,
            events,
            hours: peak::hours(sites.values()),
            demands: peak::demands(sites.values()),
        }
    }
}

fn gather(asked: Vec<Asked>) -> (BTreeMap<Name, Site>, Vec<Missing>) {
    let (mut sites, mut missing) = (BTreeMap::<Name, Site>::new(), Vec::new());
    for Asked { site, machine: node, answer } in asked {
        let site = sites.entry(site).or_default();
        match answer {
            Err(why) => missing.push(Missing { node, why }),
            Ok(answer) => {
                if let sheets @ 1.. = answer.damaged {
                    missing
                        .push(Missing { node, why: format!("it cannot read or save {sheets} of its hours") });
                }
                site.add(answer);
            }
        }
    }
    for (node, site) in &sites {
        if let count @ 1.. = site.sheets().map(|sheet| sheet.left_out).sum::<u64>() {
            missing.push(Missing {
                node: node.clone(),
                why: format!("it had no room for {count} entries; a shorter period may have them"),
            });
        }
    }
    (sites, missing)
}
