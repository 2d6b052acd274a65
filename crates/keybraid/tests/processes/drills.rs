//! `drill`, `load` and `check`. A busy machine makes rekeys late, so these do not count misses.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use keybraid_cluster::ClusterFile;
use rustix::process::{Pid, Signal, test_kill_process};
use serde_json::Value;

use crate::harness::{Daemon, KEYBRAID, Outcome, SMALL, Scratch, claim_ports, eventually, keybraid, run_in};

/// Ten pairs from `west` to `east`, with these further keys.
fn scenario(scratch: &Scratch, rest: &str) -> String {
    std::fs::write(scratch.path().join("network.toml"), SMALL).unwrap();
    let traffic = "traffic = [{ from = 'west', to = 'east', pairs = 10 }]";
    let path = text(&scratch.path().join("scenario.toml"));
    std::fs::write(&path, format!("network = 'network.toml'\nhead_start_s = 3\n{traffic}\n{rest}")).unwrap();
    path
}

fn text(path: &Path) -> String {
    path.to_str().unwrap().into()
}

fn report(outcome: &Outcome) -> Value {
    let report: Value = serde_json::from_str(&outcome.stdout).unwrap_or_else(|_| panic!("{outcome:?}"));
    let passed = report["violations"] == Value::Array(vec![]) && report["rekeys"]["missed"] == 0;
    assert_eq!(outcome.code, Some(i32::from(!passed)), "{outcome:?}");
    report
}

fn count(report: &Value, outcome: &str) -> u64 {
    report["rekeys"][outcome].as_u64().unwrap()
}

/// The history's rows, each split into its fields.
fn rows(history: &str) -> Vec<Vec<String>> {
    let history = std::fs::read_to_string(history).unwrap();
    history.lines().skip(1).map(|line| line.split(',').map(Into::into).collect()).collect()
}

#[test]
fn each_fault_of_a_node_stops_its_pairs_for_a_while_and_breaks_no_promise() {
    // With each fault, how long pairs may go on being served. Two running nodes have keys bound ahead,
    // which they use until they have not heard each other for 3 s.
    let faults = [
        ("kind = 'node-kill', node = 'east'", 0.0),
        ("kind = 'node-kill', node = 'west', disk = 'old'", 0.0),
        ("kind = 'node-kill', node = 'east', disk = 'empty'", 0.0),
        ("kind = 'node-pause', node = 'east'", 0.0),
        ("kind = 'partition', nodes = ['west']", 3.0),
    ];
    std::thread::scope(|threads| {
        for (fault, unnoticed_s) in faults {
            threads.spawn(move || {
                let scratch = Scratch::large();
                let (for_s, duration_s) = (unnoticed_s + 4.0, unnoticed_s + 24.0);
                let rest =
                    format!("duration_s = {duration_s}\nfault = [{{ at_s = 11, for_s = {for_s}, {fault} }}]");
                let [history, dir] = ["history.csv", "net"].map(|name| text(&scratch.path().join(name)));
                let scenario = scenario(&scratch, &rest);
                let report =
                    report(&keybraid(&["drill", &scenario, "--json", "--history", &history, "--dir", &dir]));
                assert_eq!(report["violations"], Value::Array(vec![]), "{fault}");
                assert_eq!(count(&report, "asked"), 10 * duration_s as u64);
                assert_eq!(report["link_bits"]["source"], "wire");

                let rows = rows(&history);
                let served = |from_s: f64, to_s: f64| {
                    let during = rows.iter().filter(|row| (from_s..to_s).contains(&row[0].parse().unwrap()));
                    during.filter(|row| ["served", "late"].contains(&row[5].as_str())).count()
                };
                assert!(served(0.0, 11.0) > 0 && served(11.0 + for_s, duration_s) > 0, "{fault}: {report}");
                assert_eq!(served(unnoticed_s + 12.5, unnoticed_s + 13.9), 0, "{fault}");
                assert!(count(&report, "excused") > 0, "{fault}: {report}");
            });
        }
    });
}

#[test]
fn corrupted_frames_raise_an_alarm_that_names_the_link() {
    let scratch = Scratch::new();
    let fault = "fault = [{ at_s = 1, kind = 'link-corrupt', link = ['west', 'north'] }]";
    let report =
        report(&keybraid(&["drill", &scenario(&scratch, &format!("duration_s = 15\n{fault}")), "--json"]));
    assert_eq!(report["violations"], Value::Array(vec![]));
    let bad_frames: Vec<_> =
        report["alarms"].as_array().unwrap().iter().filter(|alarm| alarm["kind"] == "bad-frame").collect();
    assert!(!bad_frames.is_empty(), "{report}");
    assert!(bad_frames.iter().all(|alarm| alarm["link"] == serde_json::json!(["west", "north"])), "{report}");
}

#[tokio::test]
async fn an_interrupted_drill_leaves_no_process() {
    let scratch = Scratch::new();
    let (scenario, dir) = (scenario(&scratch, "duration_s = 600"), scratch.path().join("net"));
    let drill = Daemon::start(
        &[KEYBRAID, "drill", &scenario, "--dir", &text(&dir)],
        &scratch.path().join("drill.log"),
    );
    let file = eventually(async || ClusterFile::read(&dir)).await;
    assert_eq!(drill.end(Signal::INT).await.code(), Some(2));
    for pid in file.nodes.values().map(|node| node.pid).chain(file.links.map(|links| links.pid)) {
        assert!(test_kill_process(Pid::from_raw(pid as i32).unwrap()).is_err());
    }
}

#[tokio::test]
async fn the_histories_of_two_generators_are_checked_together() {
    let scratch = Scratch::new();
    let (scenario, dir) = (scenario(&scratch, "duration_s = 5"), scratch.path().join("net"));
    let _up = Daemon::start(
        &[KEYBRAID, "up", "--scenario", &scenario, "--dir", &text(&dir)],
        &scratch.path().join("up.log"),
    );
    eventually(async || ClusterFile::read(&dir)).await;

    let kit = text(&dir.join("load"));
    let histories: [PathBuf; 2] = ["0.csv", "1.csv"].map(|name| scratch.path().join(name));
    let [first, second] = histories.map(|path| text(&path));
    for (shard, history) in [("0/2", &first), ("1/2", &second)] {
        let load =
            keybraid(&["load", &scenario, "--kit", &kit, "--shard", shard, "--history", history, "--json"]);
        assert_eq!(count(&report(&load), "asked"), 25);
    }
    let together = report(&keybraid(&["check", &scenario, &first, &second, "--json"]));
    assert_eq!((count(&together, "asked"), &together["violations"]), (50, &Value::Array(vec![])));

    keybraid(&["check", &scenario, &first]).fails(2, "25 of the scenario's 50 rekeys");

    // One generator's key turns up at the other's pair.
    let with_key = |history| rows(history).into_iter().rfind(|row| !row[9].is_empty()).unwrap();
    let forged =
        std::fs::read_to_string(&second).unwrap().replace(&with_key(&second)[8], &with_key(&first)[8]);
    std::fs::write(&second, forged).unwrap();
    let forged = report(&keybraid(&["check", &scenario, &first, &second, "--json"]));
    assert_ne!(forged["violations"], Value::Array(vec![]));

    // Each run names its calls afresh, or the second would get the first one's keys.
    let [earlier, later] = [&first, &second].map(|history| {
        report(&keybraid(&[
            "load",
            &scenario,
            "--kit",
            &kit,
            "--idempotent",
            "--history",
            history,
            "--json",
        ]));
        BTreeSet::from_iter(rows(history).into_iter().map(|row| row[7].clone()).filter(|id| !id.is_empty()))
    });
    assert!(!later.is_empty() && earlier.is_disjoint(&later));

    keybraid(&["load", &scenario, "--kit", &kit, "--start-at", "1000"]).fails(2, "the start was");
    keybraid(&["load", &scenario, "--kit", &kit, "--shard", "2/2"]).fails(2, "shards count from 0");
}

#[test]
fn a_line_that_loses_every_packet_stops_its_pairs_until_it_is_mended() {
    let scratch = Scratch::large();
    let lists = "duration_s = 20\nline = [{ round_trip_ms = 4, jitter_ms = 1, mbit_s = 10 }]
        fault = [{ at_s = 1, for_s = 6, kind = 'line', node = 'east', loss = 1 }]";
    let history = text(&scratch.path().join("history.csv"));
    let report = report(&keybraid(&["drill", &scenario(&scratch, lists), "--json", "--history", &history]));
    assert_eq!(report["violations"], Value::Array(vec![]));
    assert_eq!(count(&report, "excused"), 0);
    let got_keys = |due_s: std::ops::Range<f64>| {
        let got_key = |row: &Vec<String>| ["served", "late"].contains(&row[5].as_str());
        rows(&history).iter().any(|row| due_s.contains(&row[0].parse().unwrap()) && got_key(row))
    };
    assert_eq!([5.0..6.0, 15.0..20.0].map(got_keys), [false, true], "{report}");
}

#[tokio::test]
async fn of_two_hosts_only_the_one_with_the_active_machine_kills_it() {
    let (scratch, ports) = (Scratch::large(), claim_ports());
    let kill = "fault = [{ at_s = 1, for_s = 2, kind = 'node-kill', node = 'west' }]";
    let (scenario, dir) =
        (scenario(&scratch, &format!("duration_s = 5\n{kill}")), scratch.path().join("net"));
    let (hosts, base) = (["127.0.0.31", "127.0.0.32"], ports.local_addr().unwrap().port());
    let bundle =
        format!("bundle --scenario {scenario} --standbys --hosts {} --base-port {base}", hosts.join(","));
    run_in(&dir, &bundle).succeeds();
    let start_at = (keybraid_drill::unix_now_s() + 8.0).to_string();
    let run = [&scenario, "--standbys", "--start-at", &start_at];
    run_in(&dir, &format!("drill {} --host other", run.join(" "))).fails(2, "no host \"other\"");
    let _hosts = hosts.map(|host| {
        let own = ["--dir", &text(&dir), "--host", host];
        Daemon::start(&[&[KEYBRAID, "drill"][..], &run, &own].concat(), &scratch.path().join(host))
    });
    let report =
        report(&keybraid(&[&["load"][..], &run, &["--json", "--kit", &text(&dir.join("load"))]].concat()));
    let said = hosts.map(|host| std::fs::read_to_string(scratch.path().join(host)).unwrap()).concat();
    assert_eq!(["killed west", "restarted west"].map(|it| said.matches(it).count()), [1, 1], "{said}");
    // Only 10 are due before the kill.
    assert!(count(&report, "served") + count(&report, "late") > 20, "{report}");
}

#[test]
fn a_lost_sites_slaves_collect_every_key_at_their_recovery_node() {
    let scratch = Scratch::large();
    let rest = "duration_s = 10\nrecovery = [{ node = 'east', at = ['west'] }]\n\
                fault = [{ at_s = 1, kind = 'site-loss', node = 'east' }]";
    let (scenario, history) = (scenario(&scratch, rest), text(&scratch.path().join("history.csv")));
    let report = report(&keybraid(&["drill", &scenario, "--json", "--load", "3", "--history", &history]));
    assert_eq!(report["violations"], Value::Array(vec![]));
    assert!(rows(&history).iter().any(|row| row[5] == "served" && row[0].parse::<f64>().unwrap() > 4.0));
}
