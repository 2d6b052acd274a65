//! The busiest hour, and what was asked for in it.

use std::collections::BTreeMap;

use keybraid_history::{HOUR, Millis, Name, Span};
use keybraid_types::Grade;
use serde::Serialize;

use crate::Time;
use crate::site::Site;

/// The whole network's.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Hour {
    pub from: Time,
    pub keys: u64,
    pub refused: u64,
    /// Those that masters got, and an estimate of those that a shortage kept back.
    pub asked_bits: u64,
}

/// What one site's masters asked for with another's slaves, on average while the first was up.
#[derive(Debug, PartialEq)]
pub struct Demand {
    pub sites: [Name; 2],
    pub grade: Grade,
    pub pairs: u32,
    pub bits_per_s: f64,
}

pub fn hours<'a>(sites: impl Iterator<Item = &'a Site>) -> Vec<Hour> {
    let mut hours = BTreeMap::new();
    for (hour, totals) in sites.flat_map(Site::hours) {
        let from = Time(Millis::from(*hour) * HOUR);
        let sum = hours.entry(hour).or_insert(Hour { from, keys: 0, refused: 0, asked_bits: 0 });
        sum.keys += totals.keys;
        sum.refused += totals.refused;
        sum.asked_bits += totals.asked_bits();
    }
    hours.into_values().collect()
}

pub fn demands<'a>(sites: impl Iterator<Item = &'a Site>) -> Vec<Demand> {
    let mut demands = Vec::new();
    for site in sites {
        let seconds = site.up().into_iter().map(Span::length).sum::<Millis>().max(1000) as f64 / 1e3;
        let mut bits = BTreeMap::<_, BTreeMap<_, u64>>::new();
        for (pair, totals) in site.sheets().flat_map(|sheet| &sheet.totals) {
            if let asked @ 1.. = totals.asked_bits() {
                let grade = Grade { priority: pair.class, shielded: pair.shielded };
                *bits.entry((&pair.sites, grade)).or_default().entry(pair).or_default() += asked;
            }
        }
        demands.extend(bits.into_iter().map(|((sites, grade), pairs)| Demand {
            sites: sites.clone(),
            grade,
            pairs: pairs.len() as u32,
            bits_per_s: pairs.values().sum::<u64>() as f64 / seconds,
        }));
    }
    demands
}
