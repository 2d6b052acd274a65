//! A small scenario, and rekeys for it.

use keybraid_check::{Checker, Digest, Options, Outcome, Rekey};
use keybraid_core::KeyId;
use keybraid_model::{Network, Scenario};
use uuid::Uuid;

/// `far` hangs off `b` by a link that carries 10 keys a second. The other links are ample.
const NETWORK: &str = r#"
node = [{ name = "a" }, { name = "b" }, { name = "c,\"é" }, { name = "far" }]
link = [
  { ends = ["a", "b"], kbps = 100 },
  { ends = ["b", "c,\"é"], kbps = 100 },
  { ends = ["a", "c,\"é"], kbps = 100 },
  { ends = ["b", "far"], kbps = 2.56 },
]"#;

/// Lasts 100 s.
pub fn scenario(traffic: &str, faults: &str) -> Scenario {
    let text =
        format!("seed = 1\nhead_start_s = 0\nduration_s = 100\ntraffic = [{traffic}]\nfault = [{faults}]");
    Scenario::parse_on(Network::parse(NETWORK, "network.toml").unwrap(), &text).unwrap()
}

pub fn checker(traffic: &str, faults: &str) -> Checker {
    Checker::new(&scenario(traffic, faults), Options { wire: false, solve: true })
}

/// Its ID and key follow from its time and pair.
pub fn served(pair: u32, due_s: f64) -> Rekey {
    let number = ((due_s * 1000.0) as u128) << 32 | u128::from(pair);
    let (key_id, digest) = (Some(KeyId(Uuid::from_u128(number))), Some(Digest::of(&number.to_le_bytes())));
    let (outcome, master, slave) = (Outcome::Served, digest, digest);
    Rekey { outcome, wait_ms: 2.0, key_id, master, slave, ..Rekey::begun(pair, due_s) }
}

pub fn refused(pair: u32, due_s: f64) -> Rekey {
    Rekey { outcome: Outcome::Refused, key_id: None, master: None, slave: None, ..served(pair, due_s) }
}

pub fn uncollected(pair: u32, due_s: f64) -> Rekey {
    Rekey { outcome: Outcome::Failed, wait_ms: 1000.0, slave: None, ..served(pair, due_s) }
}
