//! Pairs 150 ms apart ask for more than the trunks make.

use keybraid_check::report::Kind;
use keybraid_core::Refusal;
use keybraid_model::{Network, Scenario};
use keybraid_sim::scenario::{Settings, simulate};

const NETWORK: &str = "node = [{ name = 'a' }, { name = 'p' }, { name = 'q' }, { name = 'w' },
            { name = 'b' }, { name = 'r' }, { name = 's' }, { name = 'x' }]
    link = [{ ends = ['a', 'p'], kbps = 30 }, { ends = ['a', 'q'], kbps = 30 }, { ends = ['a', 'w'], kbps = 30 },
            { ends = ['b', 'r'], kbps = 30 }, { ends = ['b', 's'], kbps = 30 }, { ends = ['b', 'x'], kbps = 30 },
            { ends = ['p', 'r'], kbps = 8 }, { ends = ['q', 's'], kbps = 8 }]";

/// W210 and P210. Each of 55 pairs is due about one key a second. Twelve others ask every 10 s, two of them for larger keys.
#[test]
fn greedy_pairs_are_told_at_once_of_the_shortage_and_modest_ones_are_served() {
    let text = "head_start_s = 5\nduration_s = 120
        line = [{ nodes = ['a', 'p', 'q', 'w'], to = ['b', 'r', 's', 'x'], round_trip_ms = 150 }]
        traffic = [{ from = 'a', to = 'b', pairs = 55, rekey_hz = 2 }, { from = 'a', to = 'b', pairs = 10, rekey_hz = 0.1 },
                   { from = 'a', to = 'b', pairs = 2, rekey_hz = 0.1, key_bits = 512 }]";
    let scenario = Scenario::parse_on(Network::parse(NETWORK, "network.toml").unwrap(), text).unwrap();
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.rekeys.served > 6900, "{report}");
    assert!(
        report.refused.iter().all(|row| row.reason == Some(Refusal::Shortage) || row.last_s < 5.0),
        "{report}"
    );
    assert!(report.rekeys.missed < 110, "more than the first second missed\n{report}");
    // A pair's first call gives no notice of its size.
    assert!(report.kinds[&Kind::FarSlow].refused <= 3, "{report}");
}
