//! Gives a trial network a made-up month of 3,000 pairs and 30,000 episodes, to time a report on it.
//!
//! ```sh
//! keybraid up tidewater --standbys --dir net
//! cargo run --release --example month -- net
//! time keybraid report --dir net >report.txt
//! ```

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use keybraid_history::*;
use keybraid_types::Refusal;

const PAIRS: u64 = 3000;
const HOURS: u32 = 720;
const HOURS_BETWEEN_EPISODES: u64 = 72;

fn main() -> Result<()> {
    let nodes = PathBuf::from(std::env::args().nth(1).context("give the network's directory")?).join("nodes");
    let mut sites = Vec::<Name>::new();
    for folder in nodes.read_dir()? {
        sites.extend(folder?.file_name().to_string_lossy().strip_suffix(".standby").map(Name::from));
    }
    ensure!(!sites.is_empty(), "no node has a standby");
    sites.sort();
    let now = (UNIX_EPOCH.elapsed()?.as_secs() / 3600) as u32;
    for (site, number) in sites.iter().zip(0..) {
        let pairs = (0..PAIRS).map(|n| (n, pair(n, &sites))).filter(|(_, pair)| pair.sites.contains(site));
        let (pairs, machines) = (Vec::from_iter(pairs), [site.clone(), format!("{site}.standby").into()]);
        let open = |machine: &Name| Book::open(&nodes.join(machine).join("data/history.db"));
        let mut books = [open(&machines[0])?, open(&machines[1])?];
        for hour in now - HOURS..now {
            for (machine, run) in machines.iter().zip(2 * number..) {
                let page = Page::new(Head { hour, run, version: 1 }, &sheet(machine, site, hour, &pairs))?;
                books.iter_mut().try_for_each(|book| book.put(&page))?;
            }
        }
    }
    Ok(())
}

/// The first sites have the most masters.
fn pair(number: u64, sites: &[Name]) -> Pair {
    let [master, slave] = ["master", "slave"].map(|side| format!("{side}-{number}").into());
    let count = sites.len() as u64;
    let sites = [count * number.pow(2) / PAIRS.pow(2), number % count].map(|at| sites[at as usize].clone());
    Pair { master, slave, class: Default::default(), shielded: false, sites }
}

/// Every pair calls both machines in every hour, which costs a report most.
fn sheet(machine: &Name, site: &Name, hour: u32, pairs: &[(u64, Pair)]) -> Sheet {
    let (hour, mut sheet) = (u64::from(hour), Sheet { machine: machine.clone(), ..Sheet::default() });
    let span = |length: Millis| Span { from: hour * HOUR, until: hour * HOUR + length };
    sheet.conditions.push((Condition::Serving, span(HOUR)));
    for (number, pair) in pairs {
        let (keys, mut totals) = (1700 + (number * 7919 + hour * 104_729) % 199, Totals::default());
        if pair.sites[0] == *site {
            (totals.keys, totals.bits) = (keys, 256 * keys);
            if (number + hour).is_multiple_of(HOURS_BETWEEN_EPISODES) {
                let (pair, reason, span) = (pair.clone(), Refusal::Shortage, span(9000));
                sheet.refusals.push(Refusals {
                    bits: 0,
                    served_bits: 0,
                    pair,
                    is_slave: false,
                    reason,
                    span,
                    calls: 5,
                    goes_on: false,
                });
                totals.refused = 5;
            }
        }
        totals.collected = if pair.sites[1] == *site { keys } else { 0 };
        sheet.totals.push((pair.clone(), totals));
    }
    sheet
}
