//! `keybraid report`, against what the clients themselves saw.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use keybraid_core::{MachineId, Refusal};
use keybraid_etsi::{ApiError, ClientError, Key, Request};
use keybraid_history::{Book, Span};
use keybraid_model::LinkFault;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::*;
use crate::standbys::covered;

/// A machine that is killed loses what it has counted in the last second.
const SAVED_AND_COPIED: Duration = Duration::from_secs(3);
const DOWN_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Seen {
    keys: u64,
    bits: u64,
    collected: u64,
    refusals: Vec<(SystemTime, Refusal)>,
}

impl Seen {
    async fn call(&mut self, app: &App, request: &Request) -> Option<Key> {
        match once_listening(async || app.send(request).await?.keys()).await {
            Ok(mut container) => return container.keys.pop(),
            Err(ClientError::Api(ApiError { reason: Some(reason), .. })) => {
                self.refusals.push((SystemTime::now(), reason))
            }
            Err(error) => panic!("{error}"),
        }
        sleep(Duration::from_millis(50)).await;
        None
    }

    async fn rekey(&mut self, [master, slave]: [&App; 2], bits: u32) -> bool {
        let Some(key) = self.call(master, &Request::enc_keys(&slave.name, 1, bits)).await else {
            return false;
        };
        let collect = Request::dec_keys(&master.name, &[key.id]);
        until("the slave has it", async || self.call(slave, &collect).await.is_some()).await;
        (self.keys, self.bits, self.collected) =
            (self.keys + 1, self.bits + u64::from(bits), self.collected + 1);
        true
    }

    fn times(&self, reason: Refusal) -> Vec<SystemTime> {
        self.refusals.iter().filter(|it| it.1 == reason).map(|it| it.0).collect()
    }

    #[track_caller]
    fn is_in(&self, report: &Value, master: &str) {
        let pair = rows(report, "pairs", json!({ "master": master }))[0];
        let counts = ["keys", "bits", "collected", "refused"].map(|count| pair[count].as_u64().unwrap());
        assert_eq!(counts, [self.keys, self.bits, self.collected, self.refusals.len() as u64], "{report:#}");
        for (_, reason) in &self.refusals {
            let (times, episodes) = (
                self.times(*reason),
                rows(report, "episodes", json!({ "master": master, "reason": reason })),
            );
            assert_eq!(
                episodes.iter().map(|it| it["calls"].as_u64().unwrap()).sum::<u64>(),
                times.len() as u64
            );
            let ends = Vec::from_iter(episodes.iter().flat_map(|it| [time(&it["from"]), time(&it["until"])]));
            for (said, seen) in [(ends.iter().min(), times.first()), (ends.iter().max(), times.last())] {
                let (said, seen) = (said.unwrap(), seen.unwrap());
                assert!(said.max(seen).duration_since(*said.min(seen)).unwrap() < Duration::from_secs(2));
            }
        }
    }
}

fn time(text: &Value) -> SystemTime {
    humantime::parse_rfc3339(text.as_str().unwrap()).unwrap()
}

fn rows<'a>(report: &'a Value, table: &str, with: Value) -> Vec<&'a Value> {
    let fits = |row: &&Value| with.as_object().unwrap().iter().all(|(field, value)| row[field] == *value);
    report[table].as_array().unwrap().iter().filter(fits).collect()
}

/// W2892.
#[tokio::test]
async fn what_a_killed_machine_had_yet_to_save_is_in_doubt_and_no_more_once_it_was_saved() {
    let mut net = Net::start(SMALL).await;
    let (alice, bob, mut seen) = (net.app("alice"), net.app("bob"), Seen::default());
    let west = net.cluster.operator().unwrap().map.machine_named("west").unwrap();
    let mut doubts = Vec::new();
    for is_saved in [false, false, true] {
        let goal = seen.keys + 5;
        until("a few keys", async || seen.rekey([&alice, &bob], 256).await && seen.keys == goal).await;
        if is_saved {
            let (book, last_key) = (net.layout().node("west").data().join("history.db"), SystemTime::now());
            let stored_before = || Book::reader(&book).ok()?.last_sheet("west").ok()??.1.stored_before;
            let due = (last_key + Duration::from_secs(1)).duration_since(SystemTime::UNIX_EPOCH).unwrap();
            until("a later sample", async || stored_before() > Some(due.as_millis() as u64)).await;
        }
        net.cluster.kill(west).unwrap();
        net.cluster.restart(west).unwrap();
        net.cluster.wait_ready(PATIENCE).await.unwrap();
        let report: Value = serde_json::from_str(&net.run("report --json").stdout).unwrap();
        let pair = rows(&report, "pairs", json!({ "master": "alice" }))[0];
        let [keys, in_doubt] = ["keys", "in_doubt"].map(|count| pair[count].as_u64().unwrap());
        assert!(keys + in_doubt >= seen.keys, "it counts {keys} of {}, with {in_doubt} in doubt", seen.keys);
        doubts.push(in_doubt);
    }
    assert_eq!(doubts[2], doubts[1], "keys that were saved are in doubt");
}

#[tokio::test]
async fn a_report_has_the_clients_own_counts_after_a_takeover_a_lost_disk_and_a_restart_of_every_node() {
    let mut net =
        Net::start(&SMALL.replace("apps = [\"alice\"]", "standby = true, apps = [\"alice\"]")).await;
    let (operator, mut alice, bob) = (net.cluster.operator().unwrap(), net.app("alice"), net.app("bob"));
    let (mut out, mut back) = (Seen::default(), Seen::default());
    covered(&operator, "west").await;
    until("a few keys each way", async || {
        out.rekey([&alice, &bob], 256).await;
        back.rekey([&bob, &alice], 512).await;
        out.keys > 4 && back.keys > 2
    })
    .await;
    for relay in ["north", "south"] {
        operator.start_fault([relay, "east"], LinkFault::Cut, None).await.unwrap();
    }
    until("a lasting shortage", async || {
        while out.rekey([&alice, &bob], 4096).await {}
        out.times(Refusal::Shortage).len() > 30
    })
    .await;
    for relay in ["north", "south"] {
        operator.heal([relay, "east"]).await.unwrap();
    }

    // Only its partner's copy is left of what the active machine counted.
    let lost = covered(&operator, "west").await;
    sleep(SAVED_AND_COPIED).await;
    net.cluster.kill(lost).unwrap();
    std::fs::remove_dir_all(net.layout().node(&operator.map.machine_name(lost)).data()).unwrap();
    let url = operator.map.nodes[lost.node.index()].url_of(lost.partner().side).unwrap();
    alice = App::calling(
        url,
        net.layout(),
        net.layout().application("alice").read().unwrap().credentials().unwrap(),
    );
    until("service", async || out.rekey([&alice, &bob], 256).await).await;
    let partial = net.run("report --json");
    out.is_in(&serde_json::from_str(&partial.stdout).unwrap(), "alice");
    partial.fails(1, "is missing");
    net.cluster.restart(lost).unwrap();
    covered(&operator, "west").await;

    sleep(SAVED_AND_COPIED).await;
    let all: Vec<MachineId> = operator.map.machines().collect();
    all.iter().for_each(|machine| net.cluster.kill(*machine).unwrap());
    let killed_at = SystemTime::now();
    sleep(DOWN_FOR).await;
    all.iter().for_each(|machine| net.cluster.restart(*machine).unwrap());
    net.cluster.wait_ready(PATIENCE).await.unwrap();
    covered(&operator, "west").await;

    let report: Value = serde_json::from_str(&net.run("report --json").succeeds().stdout).unwrap();
    out.is_in(&report, "alice");
    back.is_in(&report, "bob");
    let shortages = rows(&report, "episodes", json!({ "master": "alice", "reason": "shortage" }));
    let links = shortages.iter().max_by_key(|it| it["calls"].as_u64()).unwrap()["links"].to_string();
    assert!(["east", "north", "south"].iter().all(|end| links.contains(end)), "{report:#}");
    for site in rows(&report, "sites", json!({})) {
        let down = rows(&report, "events", json!({ "kind": "down", "node": site["name"] }));
        assert!(
            down.iter()
                .any(|it| time(&it["from"]) <= killed_at && time(&it["until"]) >= killed_at + DOWN_FOR)
        );
        assert!(
            site["down_s"].as_f64().unwrap() >= DOWN_FOR.as_secs_f64()
                && site["availability"].as_f64().unwrap() < 1.0
        );
    }
    let survivor = operator.map.machine_name(lost.partner());
    for event in [
        json!({ "detail": "shortage: east" }),
        json!({ "node": survivor, "detail": "standby" }),
        json!({ "node": survivor, "detail": "active" }),
    ] {
        assert!(!rows(&report, "events", event).is_empty(), "{report:#}");
    }

    let row = format!("alice,bob,{},{},{},{},", out.keys, out.bits, out.collected, out.refusals.len());
    assert!(net.run("report --csv").succeeds().stdout.contains(&row));
    assert!(net.run("report --html").succeeds().stdout.contains(&format!("<td>{}</td>", out.bits)));
    let text = net.run("report").succeeds().stdout;
    assert!(text.contains(&out.bits.to_string()));
    // Nobody is asking now.
    let plan: Value =
        serde_json::from_str(&net.run("plan --peak --seconds 3 --json").succeeds().stdout).unwrap();
    assert!(plan["phases"][0]["pairs"].as_u64() > Some(0) && plan["phases"][0]["supply"].is_f64(), "{plan}");
    net.run("report --since 1m --until 2m").fails(2, "before --until");
}

/// W1681.
#[tokio::test]
async fn a_machines_death_is_in_the_report_for_as_long_as_it_lasted() {
    const DEAD_FOR: Duration = Duration::from_secs(8);
    let mut net =
        Net::start(&SMALL.replace("apps = [\"alice\"]", "standby = true, apps = [\"alice\"]")).await;
    let operator = net.cluster.operator().unwrap();
    let dead = covered(&operator, "west").await;
    sleep(SAVED_AND_COPIED).await;
    net.cluster.kill(dead).unwrap();
    let killed_at = SystemTime::now();
    sleep(DEAD_FOR).await;
    net.cluster.restart(dead).unwrap();
    covered(&operator, "west").await;

    let report: Value = serde_json::from_str(&net.run("report --json").succeeds().stdout).unwrap();
    let slack = Duration::from_secs(2);
    let is_the_death = |row: &&Value| {
        (killed_at - slack..killed_at + slack).contains(&time(&row["from"]))
            && time(&row["until"]) > killed_at + DEAD_FOR - slack
    };
    let stopped = json!({ "kind": "stopped", "node": operator.map.machine_name(dead) });
    for event in [stopped, json!({ "detail": "no-cover: west" })] {
        assert!(rows(&report, "events", event).iter().any(is_the_death), "{report:#}");
    }
}

/// W1681 and L737. If its partner had no cover before, nothing but a machine's own record says when it died.
#[tokio::test]
async fn an_idle_machine_saves_each_sample() {
    let net = Net::start(SMALL).await;
    let (book, mut ends) = (net.layout().node("north").data().join("history.db"), BTreeSet::new());
    // A report would make it save.
    let saved_until = || {
        let answer =
            Book::reader(&book).and_then(|book| book.answer(Span { from: 0, until: u64::MAX })).ok()?;
        answer.runs.values().flat_map(|run| &run.sheet.conditions).map(|it| it.1.until).max()
    };
    until("it has saved ten times", async || {
        ends.extend(saved_until());
        ends.len() >= 10
    })
    .await;
    let gaps = ends.iter().zip(ends.iter().skip(1)).map(|(last, next)| next - last);
    assert!(gaps.skip(5).min() < Some(2000), "{ends:?}");
}
