//! Files that people write or keep. What is accepted must come back the same once written again.

use keybraid_check::{Checker, Options};
use keybraid_config::{AppIndex, NetworkMap, NodeSettings, directory_text, parse_directory};
use keybraid_core::NodeId;
use keybraid_model::{Network, Scenario};

use crate::{Target, in_file, texts};

const NETWORK: &str = r#"name = "example"
node = [
  { name = "a", at_km = [0.0, 0], apps = ["alice", { name = "é", priority = "bulk", peers = ["bob"] }] },
  { name = "r", at_km = [4.0, 1.0], relay_only = true, host = "r.example" },
  { name = "b", at_km = [9.0, 0.0], apps = ["bob"] },
]
link = [{ ends = ["a", "r"], kbps = 20.0, swing = 0.15 }, { ends = ["r", "b"], kbps = 1 }]
"#;

const SCENARIO: &str = r#"seed = 1
head_start_s = 5
duration_s = 30.5
burst_s = 0.2
devices = { key_bits = 256, max_keys_per_request = 128 }
traffic = [
  { from = "a", to = "b", pairs = 2, rekey_hz = 2, key_bits = 128, start_s = 1, stop_s = 20, aligned = true },
  { from = "b", to = "a", pairs = 1, priority = "critical" },
]
fault = [
  { at_s = 3, kind = "link-slow", link = ["a", "r"], factor = 0.01, for_s = 9 },
  { at_s = 4, kind = "node-kill", node = "b", disk = "old", for_s = 1 },
  { at_s = 25, kind = "partition", nodes = ["r"] },
  { at_s = 26, kind = "line", node = "a", machine = "both", loss = 0.4 },
]
line = [{ mbit_s = 10 }, { nodes = ["a"], to = ["r", "b"], round_trip_ms = 150, jitter_ms = 2.5 }]
"#;

fn network() -> Network {
    Network::parse(NETWORK, "network.toml").expect("the example is valid")
}

/// Parses text, and if it is accepted, checks that writing and parsing it again changes nothing.
fn round_trip<T: PartialEq + std::fmt::Debug, E: std::fmt::Display>(
    input: &[u8],
    parse: impl Fn(&str) -> Result<T, E>,
    write: impl Fn(&T) -> String,
) -> Option<T> {
    let parsed = parse(str::from_utf8(input).ok()?).map_err(|error| error.to_string()).ok()?;
    let text = write(&parsed);
    let again = parse(&text).unwrap_or_else(|error| panic!("{error}, in what was written:\n{text}"));
    assert_eq!(write(&again), text);
    Some(parsed)
}

pub const NETWORK_FILE: Target = Target {
    name: "network_file",
    run: |input| {
        let network = round_trip(input, |text| Network::parse(text, "network.toml"), Network::to_toml);
        network.map(|network| network.topology()).is_some()
    },
    examples: || texts(&[NETWORK]),
    test_inputs: 5000,
};

pub const SCENARIO_FILE: Target = Target {
    name: "scenario_file",
    run: |input| {
        // `base`, which an escape could also spell, would open whatever path the fuzzer made up.
        if input.contains(&b'\\') || input.windows(4).any(|word| word == b"base") {
            return false;
        }
        let scenario =
            round_trip(input, |text| Scenario::parse_on(network(), text), |s| s.to_toml("network.toml"));
        scenario.map(|scenario| Checker::new(&scenario, Options { wire: false, solve: true })).is_some()
    },
    examples: || texts(&[SCENARIO]),
    test_inputs: 3000,
};

/// Any history that is accepted gives a report that adds up.
pub const HISTORY: Target = Target {
    name: "history",
    run: |input| {
        let scenario = Scenario::parse_on(network(), SCENARIO).expect("the example is valid");
        let mut checker = Checker::new(&scenario, Options { wire: false, solve: true });
        let accepted = in_file(input, |path| checker.read_history(path).is_ok());
        let report = checker.finish(40.0).expect("nothing is spilled");
        let counts = report.rekeys;
        assert_eq!(counts.served + counts.late + counts.refused + counts.failed, counts.asked);
        assert_eq!(counts.served + counts.excused + counts.shed + counts.missed, counts.asked);
        assert!(report.html().contains(&report.verdict()));
        accepted
    },
    examples: || {
        texts(&["due_s,pair,from,to,priority,outcome,wait_ms,key_id,master_sha256,slave_sha256\n\
            1.5,0,a,b,normal,served,2.25,0a1b2c3d-0000-8000-8000-00000000000e,00112233445566ff,00112233445566ff\n\
            2,0,a,b,normal,failed,1000,0a1b2c3d-0000-8000-8000-00000000000f,00112233445566ee,\n\
            3.1,2,b,a,critical,refused,0.4,,,\n26,2,b,a,critical,refused,0.4,,,\n"])
    },
    test_inputs: 1000,
};

pub const NODE_SETTINGS: Target = Target {
    name: "node_settings",
    run: |input| {
        round_trip(input, NodeSettings::parse, |s| s.to_text().expect("it was read from TOML")).is_some()
    },
    examples: || {
        texts(&[r#"name = "a"
api_listen = "127.0.0.1:1"
peer_listen = "[::1]:2"
data = "data"
map = "map.json"
directory = "applications.jsonl"
ca = "ca.pem"
cert = "cert.pem"
key = "key.pem"
storage_key = "storage.key"
witnesses = ["r", "b"]
limits = { quota_keys = 5 }
dial = { r = "r.example:2" }
device = [{ peer = "r", url = "https://device.example:3", key_bits = 256 }]
"#])
    },
    test_inputs: 3000,
};

pub const NETWORK_MAP: Target = Target {
    name: "network_map",
    run: |input| {
        let map = str::from_utf8(input).ok().and_then(|text| NetworkMap::parse(text).ok());
        map.is_some_and(|map| map.topology().is_ok())
    },
    examples: || {
        texts(&[
            r#"{"name": "example", "revoked_certs": ["00"], "links": [{"ends": ["a", "b"], "kbps": 2.5}],
"nodes": [{"name": "a", "address": "a.example:2", "drained": true}, {"name": "b", "address": "b.example:2"},
{"name": "c", "address": "", "at_km": [1, 2.5], "retired": true}]}"#,
        ])
    },
    test_inputs: 5000,
};

pub const DIRECTORY: Target = Target {
    name: "directory",
    run: |input| {
        let parse = |text: &str| {
            parse_directory(text).map(|line| line.map(|(_, app)| app)).collect::<Result<Vec<_>, _>>()
        };
        let Some(applications) = round_trip(input, parse, |all| directory_text(all)) else { return false };
        let nodes = [("a".into(), NodeId(0)), ("b".into(), NodeId(1))].into();
        let Ok((index, _)) = AppIndex::build(&directory_text(&applications), [], &nodes, NodeId(0)) else {
            return false;
        };
        assert!(applications.iter().all(|app| index.find(&app.name).is_none() == app.revoked));
        true
    },
    examples: || {
        texts(&[
            r#"{"name": "alice", "node": "a", "priority": "bulk", "peers": ["böb"], "only_certs": ["00"]}
{"name": "böb", "node": "b", "shielded": true, "revoked": true}"#,
        ])
    },
    test_inputs: 5000,
};

pub const LINKS_CONFIG: Target = Target {
    name: "links_config",
    run: |input| in_file(input, |path| keybraid_links::Config::load(path).is_ok()),
    examples: || {
        texts(&["burst_s = 0.1\nstore_s = 9\nlink = [{ ends = [\"a\", \"b\"], kbps = 2, swing = 0.1 }]"])
    },
    test_inputs: 1000,
};

pub const LINK_RECORD: Target = Target {
    name: "link_record",
    run: |input| {
        in_file(input, |path| {
            keybraid_links::record::read(path).is_ok_and(|mut all| all.all(|entry| entry.is_ok()))
        })
    },
    examples: || {
        texts(&[r#"{"unix_s": 1.5, "ends": ["a", "b"], "event": {"generated": {"bytes": 40}}}
{"unix_s": 2, "ends": ["a", "b"], "event": {"key": {"id": "0a1b2c3d-0000-8000-8000-00000000000f", "bytes": "00ff"}}}
"#])
    },
    test_inputs: 1000,
};

pub const MASK_FILE: Target = Target {
    name: "mask_file",
    run: |input| {
        let Ok(masks) = keybraid_config::parse_mask(input) else { return false };
        let next = masks.first().saturating_add(1);
        assert!(masks.without_those_before(next).named(masks.at(next).0).is_some());
        true
    },
    examples: || {
        ["", "epoch 7 ", "\u{feff}epoch 65535 "]
            .map(|it| format!("{it}{}\r\n", "5e".repeat(32)).into())
            .into()
    },
    test_inputs: 5000,
};
