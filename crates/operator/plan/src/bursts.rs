//! Links whose key comes in rare bursts, as a satellite's does. The bound counts their mean rate, which takes stored key.

use keybraid_core::Limits;
use keybraid_model::Scenario;
use serde::Serialize;

use crate::explain::link_label;

#[derive(Clone, Debug, Serialize)]
pub struct RareBursts<'a> {
    pub link: [&'a str; 2],
    pub burst_s: f64,
    pub burst_bytes: f64,
    pub reserve_bytes: f64,
    /// For how long after time 0 it may have had no key at all.
    pub keyless_s: f64,
}

impl<'a> RareBursts<'a> {
    pub(crate) fn all(scenario: &'a Scenario, reserve_s: f64) -> Vec<Self> {
        let (network, limits) =
            (&scenario.network, Limits { reserve_s: reserve_s as u64, ..Limits::default() });
        let each = network.links.iter().filter_map(|link| {
            let burst_s = link.burst_s?;
            Some(Self {
                link: network.link_names(link),
                burst_s,
                burst_bytes: link.bits_per_s() / 8.0 * burst_s,
                reserve_bytes: link.spec().reserve_limit(&limits) as f64,
                keyless_s: (burst_s - scenario.head_start_s).max(0.0),
            })
        });
        each.collect()
    }

    pub(crate) fn sentences(&self) -> String {
        let (bursts, time) = (self.reserve_bytes / self.burst_bytes, crate::render::in_words);
        let mut text = format!(
            "{} gives {:.0} kB every {}, and its reserve holds {bursts:.1} of those.",
            link_label(self.link),
            self.burst_bytes / 1000.0,
            time(self.burst_s)
        );
        if bursts < 1.0 {
            text += " Its devices must keep the rest, or the supply is less than above.";
        }
        if self.keyless_s > 0.0 {
            text +=
                &format!(" It starts empty, so it may carry nothing for the first {}.", time(self.keyless_s));
        }
        text
    }
}
