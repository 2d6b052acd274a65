//! Brings a scenario's supply to a chosen ratio.

use keybraid_model::Scenario;

use super::patterns::SLOW_HZ;
use super::shape::MIN_KBPS;
use super::{Error, rounded};

const TOLERANCE: f64 = 0.002;
/// Slow pairs keep their period, so one step falls a little short.
const MAX_STEPS: usize = 20;

/// Slower links are tried first, since they let pairs keep rekeying once a second. What the links'
/// range cannot make up, the rekey rates do.
pub(crate) fn set_supply(scenario: &mut Scenario, supply: f64) -> Result<(), Error> {
    for step in 0..MAX_STEPS {
        // What keys within a site cost depends on standbys, which are added later.
        let mut between_sites = scenario.clone();
        between_sites.traffic.retain(|traffic| traffic.from != traffic.to);
        let phases = keybraid_plan::phases(&between_sites);
        let surplus = phases.iter().map(|phase| phase.supply().lower).fold(f64::INFINITY, f64::min) / supply;
        if (surplus - 1.0).abs() <= TOLERANCE {
            return Ok(());
        }
        if step == 0 && surplus > 1.0 {
            for link in &mut scenario.network.links {
                link.kbps = rounded(link.kbps / surplus, 4).max(MIN_KBPS);
            }
        } else {
            for traffic in scenario.traffic.iter_mut().filter(|traffic| traffic.rekey_hz != SLOW_HZ) {
                traffic.rekey_hz = rounded(traffic.rekey_hz * surplus, 4);
            }
        }
    }
    Err(Error::SupplyOutOfReach)
}
