//! Network and scenario files, as people write them and as they get them wrong.

use std::fs;
use std::path::PathBuf;

use keybraid_core::{NodeId, Priority};
use keybraid_model::{Disk, FaultKind, FileError, LinkFault, Network, Scenario, builtin_scenarios};
use tempfile::TempDir;

const NETWORK: &str = r#"name = "example"
node = [
  { name = "Zürich", at_km = [0.0, 0.0], apps = ["alice", { name = "爱丽丝", priority = "critical", peers = ["bob"] }] },
  { name = "r", at_km = [4.0, 1.0], relay_only = true, host = "10.0.0.2" },
  { name = "b", at_km = [9.0, 0.0], apps = ["bob"] },
]
link = [
  { ends = ["Zürich", "r"], kbps = 20.0, swing = 0.15 },
  { ends = ["b", "r"], kbps = 12.5, swing = 0.15 },
]
"#;

const SCENARIO: &str = r#"network = "network.toml"
duration_s = 30.0
traffic = [
  { from = "Zürich", to = "b", pairs = 2 },
  { from = "b", to = "b", pairs = 1, rekey_hz = 2.0, key_bits = 512, priority = "bulk", start_s = 5.0, stop_s = 9.0 },
]
fault = [
  { at_s = 1.0, kind = "link-slow", link = ["r", "b"], factor = 0.5, for_s = 2.0 },
  { at_s = 2.0, kind = "node-kill", node = "r", disk = "old" },
]
"#;

fn folder(files: &[(&str, &str)]) -> TempDir {
    let folder = TempDir::new().unwrap();
    for (name, text) in files {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    folder
}

fn load(network: &str, scenario: &str) -> Result<Scenario, FileError> {
    Scenario::load(
        folder(&[("network.toml", network), ("scenario.toml", scenario)]).path().join("scenario.toml"),
    )
}

#[track_caller]
fn assert_mistake<T>(result: Result<T, FileError>, file: &str, line: usize, cause: &str) {
    let message = result.err().expect(cause).to_string();
    assert!(message.contains(&format!("{file}:{line}: ")) && message.contains(cause), "{message}");
}

#[test]
fn fields_and_defaults_are_read() {
    let Scenario { network, traffic, faults, burst_s, head_start_s, .. } = load(NETWORK, SCENARIO).unwrap();
    let priorities: Vec<_> = network.nodes[0].apps.iter().map(|app| app.priority).collect();
    assert_eq!(priorities, [Priority::Normal, Priority::Critical]);
    assert_eq!(network.topology().links()[0].bytes_per_s, 2500);
    assert_eq!((burst_s, head_start_s), (0.1, 0.0));
    assert_eq!((traffic[0].bits_per_s(), traffic[1].bits_per_s()), (512.0, 1024.0));
    assert_eq!(faults[0].kind, FaultKind::Link { link: 1, fault: LinkFault::Slow(0.5) });
    assert_eq!(
        faults[1].kind,
        FaultKind::NodeKill { node: NodeId(1), disk: Disk::Old, machine: Default::default() }
    );
    assert_eq!((faults[0].end_s(), faults[1].end_s()), (3.0, f64::INFINITY));
}

#[test]
fn windows_line_ends_a_byte_order_mark_and_whole_numbers_change_nothing() {
    let messy = |text: &str| {
        let whole = [",", "]", " ", "\n"]
            .iter()
            .fold(text.to_owned(), |text, end| text.replace(&format!(".0{end}"), end));
        format!("\u{feff}{}", whole.replace('\n', "\r\n"))
    };
    assert!(messy(SCENARIO).contains("duration_s = 30\r\n"));
    assert_eq!(load(&messy(NETWORK), &messy(SCENARIO)).unwrap(), load(NETWORK, SCENARIO).unwrap());
    assert_mistake(load(&messy(&NETWORK.replace("12.5", "-1")), SCENARIO), "network.toml", 9, "`kbps` is -1");
}

#[test]
fn mistakes_in_a_network_name_their_line_and_cause() {
    for (right, wrong, line, cause) in [
        ("relay_only", "relay", 4, "unknown field `relay`"),
        ("priority =", "priorty =", 3, "unknown field `priorty`"),
        ("critical", "urgent", 3, "unknown variant `urgent`"),
        ("name = \"b\"", "name = \"r\"", 5, "another node is already named \"r\""),
        ("name = \"b\"", "name = \"\"", 5, "a name has 1 to"),
        ("apps = [\"bob\"]", "apps = [\"alice\"]", 5, "another application"),
        ("peers = [\"bob\"]", "peers = [\"eve\"]", 3, "no application named \"eve\""),
        ("true,", "true, apps = [\"x\"],", 4, "cannot have applications"),
        ("10.0.0.2", "a; b", 4, "DNS name or an IP address"),
        ("[\"b\", \"r\"]", "[\"c\", \"r\"]", 9, "no node named \"c\""),
        ("[\"b\", \"r\"]", "[\"r\", \"r\"]", 9, "to itself"),
        ("[\"b\", \"r\"]", "[\"b\"]", 9, "invalid length 1"),
        ("[\"b\", \"r\"]", "[\"b\", \"r\", \"Zürich\"]", 9, "invalid length 3"),
        ("[9.0, 0.0]", "[9.0, 0.0, 1.0]", 5, "invalid length 3"),
        ("kbps = 12.5", "kbps\u{a0}= 12.5", 9, "no-break space"),
        ("12.5", "nan", 9, "`kbps` is NaN"),
        ("12.5", "\"12.5\"", 9, "invalid type"),
        ("kbps = 12.5,", "", 9, "missing field `kbps`"),
        ("[4.0, 1.0]", "[inf, 1.0]", 4, "`at_km` is inf"),
    ] {
        assert_mistake(load(&NETWORK.replace(right, wrong), SCENARIO), "network.toml", line, cause);
    }
    let tables = "[[node]]\nname = \"a\"\n\n[[link]]\nends = [\"a\", \"z\"]\nkbps = 1\n";
    assert_mistake(Network::parse(tables, "tables.toml"), "tables.toml", 5, "no node named \"z\"");
}

#[test]
fn mistakes_in_a_scenario_name_their_line_and_cause() {
    for (right, wrong, line, cause) in [
        ("duration_s", "duration", 2, "unknown field `duration`"),
        ("duration_s = 30.0", "", 1, "missing `duration_s`"),
        ("30.0", "30\ndevices = { key_bits = 100 }", 3, "in whole bytes"),
        ("30.0", "30\ndevices = { max_keys_per_request = 0 }", 3, "must be 1 to 1024"),
        ("30.0", "30\ndevices = true", 3, "a table such as"),
        ("30.0", "0", 2, "`duration_s` is 0"),
        ("network.toml", "lost.toml", 1, "lost.toml: no such file"),
        ("to = \"b\", pairs = 2", "to = \"r\", pairs = 2", 4, "is `relay_only`"),
        ("pairs = 2", "pairs = 4000000000", 4, "at most 1000000 pairs"),
        ("512", "100", 5, "multiple of 8"),
        ("stop_s = 9.0", "stop_s = 4", 5, "`stop_s` is 4"),
        ("link-slow", "link-slower", 8, "unknown kind \"link-slower\""),
        ("link-slow", "link-cut", 8, "a link-cut fault has no `factor`"),
        ("factor = 0.5,", "", 8, "needs `factor`"),
        ("[\"r\", \"b\"]", "[\"Zürich\", \"b\"]", 8, "no link joins"),
        ("[\"r\", \"b\"]", "[\"r\", \"b\", \"Zürich\"]", 8, "must name two nodes"),
        ("node = \"r\"", "node = \"q\"", 9, "no node named \"q\""),
    ] {
        assert_mistake(load(NETWORK, &SCENARIO.replace(right, wrong)), "scenario.toml", line, cause);
    }
}

#[test]
fn a_base_supplies_missing_keys_and_its_paths_are_its_own() {
    let top = "base = \"site/base.toml\"\nseed = 7\nfault = []\n";
    let files = folder(&[("site/network.toml", NETWORK), ("site/base.toml", SCENARIO), ("top.toml", top)]);
    let scenario = Scenario::load(files.path().join("top.toml")).unwrap();
    assert_eq!(
        (scenario.seed, scenario.duration_s, scenario.traffic.len(), scenario.faults.len()),
        (7, 30.0, 2, 0)
    );

    fs::write(files.path().join("site/base.toml"), SCENARIO.replace("512", "8")).unwrap();
    assert_mistake(Scenario::load(files.path().join("top.toml")), "base.toml", 5, "`key_bits` is 8");
    fs::write(files.path().join("site/base.toml"), "seed = 1\nbase = \"../top.toml\"").unwrap();
    assert_mistake(Scenario::load(files.path().join("top.toml")), "base.toml", 2, "is a base of itself");
}

#[test]
fn tidewater_works_by_name_unless_a_real_file_has_that_name() {
    let steady = Scenario::load("steady").unwrap();
    assert_eq!(
        (steady.network.nodes.len(), steady.network.links.len(), steady.pairs().len()),
        (60, 130, 3000)
    );
    for name in ["steady.toml", "tidewater/steady.toml", "tidewater"] {
        assert_eq!(Scenario::load(name).unwrap(), steady);
    }
    assert_eq!(Network::load("tidewater").unwrap(), steady.network);
    assert!(Network::load("network.toml").is_err());

    let files = folder(&[("mine.toml", "base = \"steady.toml\""), ("network.toml", NETWORK)]);
    assert_eq!(Scenario::load(files.path().join("mine.toml")).unwrap().network, steady.network);
    fs::write(files.path().join("steady.toml"), SCENARIO).unwrap();
    assert_eq!(Scenario::load(files.path().join("mine.toml")).unwrap().network.name, "example");
}

#[test]
fn what_is_written_reads_back_the_same() {
    let mut awkward = load(NETWORK, SCENARIO).unwrap();
    awkward.network.nodes[2].name = "quote \" ' \\ ] }".into();
    for scenario in builtin_scenarios().map(|name| Scenario::load(name).unwrap()).chain([awkward]) {
        let again = load(&scenario.network.to_toml(), &scenario.to_toml("network.toml")).unwrap();
        assert_eq!(Scenario { name: scenario.name.clone(), ..again }, scenario);
    }
}

#[test]
fn a_devices_paths_are_relative_to_the_network_file() {
    let end = r#"{ url = "https://kme.example", sae_id = "A", cert = "a.pem", key = "a.key" }"#;
    let text =
        NETWORK.replace("12.5,", &format!("12.5, device = {{ ca = \"ca.pem\", ends = [{end}, {end}] }},"));
    let network = Network::parse(&text, "/etc/keybraid/network.toml").unwrap();
    assert_eq!(network.links[1].device.as_ref().unwrap().ca, PathBuf::from("/etc/keybraid/ca.pem"));
    assert_eq!(Network::parse(&network.to_toml(), "elsewhere.toml").unwrap(), network);
    assert_mistake(
        Network::parse(&text.replace("https", "http"), "n.toml"),
        "n.toml",
        9,
        "must start with https://",
    );
    let mixed = text.replace("[\"b\", \"r\"]", "[\"r\", \"Zürich\"]");
    assert_mistake(Network::parse(&mixed, "n.toml"), "n.toml", 9, "cannot be mixed");
}

#[test]
fn nodes_that_are_joined_twice_have_one_link_with_both_rates() {
    let text = NETWORK.replace("[\"b\", \"r\"]", "[\"r\", \"Zürich\"]");
    let network = Network::parse(&text, "network.toml").unwrap();
    let [link] = &network.links[..] else { panic!("{:?}", network.links) };
    assert_eq!((link.kbps, link.parts().len()), (32.5, 2));
    assert_eq!(Network::parse(&network.to_toml(), "network.toml").unwrap(), network);
}

#[test]
fn huge_deep_and_undecodable_files_are_refused() {
    let files = folder(&[("deep.toml", &format!("node = {}", "[".repeat(100_000)))]);
    assert_mistake(Network::load(files.path().join("deep.toml")), "deep.toml", 1, "recurs");

    let path = files.path().join("odd.toml");
    fs::write(&path, b"name = \"a\"\n# Z\xfcrich\n").unwrap();
    assert_mistake(Network::load(&path), "odd.toml", 2, "not UTF-8");
    fs::File::create(&path).unwrap().set_len(1 << 32).unwrap();
    assert!(Network::load(&path).unwrap_err().cause.contains("larger than"));
}
