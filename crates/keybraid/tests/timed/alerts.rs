//! The example alert rules, run by `promtool` on the metrics that real faults give. One cause gives one page.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use keybraid_config::admin_api::METRICS_PATH;
use keybraid_core::{MachineId, Side};
use keybraid_etsi::Request;
use serde_json::json;

use crate::harness::*;

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/prometheus/alerts.yml");
const RUNBOOKS: &str = "file:///usr/share/doc/keybraid/docs/monitoring.md";
/// The last scrape is repeated for this many seconds, as if the fault lasted.
const HELD_S: usize = 180;

/// An alert's name, labels, summary and runbook.
type Page<'a> = (&'a str, &'a [(&'a str, &'a str)], &'a str, &'a str);

/// A network whose `west` and `east` have standbys, scraped once a second while `alice` asks for keys.
struct Watched {
    net: Net,
    /// With the keys that each of its calls asks for.
    alice: (App, u32),
    /// Each series, with its value.
    scrapes: Vec<BTreeMap<String, String>>,
}

impl Watched {
    async fn start() -> Self {
        let net = Net::start(&SMALL.replace("apps =", "standby = true, apps =")).await;
        let mut watched = Self { alice: (net.app("alice"), 1), net, scrapes: Vec::new() };
        watched
            .until(&[r#"keybraid_covered{instance="west",} 1"#, r#"keybraid_covered{instance="east",} 1"#])
            .await;
        watched.outlast(&["shortage", "peer_unreachable"]).await;
        watched
    }

    fn machine(&self, name: &str) -> MachineId {
        let (node, side) =
            name.strip_suffix(".standby").map_or((name, Side::First), |node| (node, Side::Second));
        MachineId { node: self.net.id(node), side }
    }

    fn kill(&mut self, machines: &[&str]) {
        machines.iter().for_each(|name| self.net.cluster.kill(self.machine(name)).unwrap());
    }

    async fn scrape(&mut self) {
        let _ = self.alice.0.send(&Request::enc_keys("bob", self.alice.1, 1024)).await;
        let (operator, mut scrape) = (self.net.cluster.operator().unwrap(), BTreeMap::new());
        for name in ["west", "west.standby", "north", "south", "east", "east.standby"] {
            let reply = operator.call_machine(self.machine(name), &Request::get(METRICS_PATH)).await;
            scrape.insert(
                format!(r#"up{{instance="{name}",job="keybraid"}}"#),
                u8::from(reply.is_ok()).to_string(),
            );
            let text = reply.map_or(String::new(), |reply| String::from_utf8(reply.body().to_vec()).unwrap());
            for line in text.lines().filter(|line| !line.starts_with('#')) {
                let (series, value) = line.rsplit_once(' ').unwrap();
                let (metric, labels) = series.split_once('{').unwrap_or((series, "}"));
                scrape.insert(format!(r#"{metric}{{instance="{name}",{labels}"#), value.into());
            }
        }
        self.scrapes.push(scrape);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }

    /// Scrapes until each of these is part of some sample's line, and twice more.
    async fn until(&mut self, parts: &[&str]) {
        until(&parts.join(" and "), async || {
            self.scrape().await;
            let lines = self.scrapes.last().unwrap().iter();
            let lines = lines.map(|(series, value)| format!("{series} {value}"));
            parts.iter().all(|part| lines.clone().any(|line| line.contains(part)))
        })
        .await;
        self.scrape().await;
        self.outlast(&["overloaded", "catching_up"]).await;
    }

    /// Scrapes until no pair is listed for these reasons. One refusal lists it for 15 s, which must not be held.
    async fn outlast(&mut self, reasons: &[&str]) {
        let lists = |series: &String| {
            series.starts_with("keybraid_going_without") && reasons.iter().any(|why| series.contains(why))
        };
        until("a passing refusal is forgotten", async || {
            self.scrape().await;
            !self.scrapes.last().unwrap().keys().any(lists)
        })
        .await;
    }

    /// No page fires at any time but these.
    fn pages(&self, expected: &[Page]) {
        let mut series = BTreeMap::<_, Vec<&str>>::new();
        let held = std::iter::repeat_n(self.scrapes.last().unwrap(), HELD_S);
        for (second, scrape) in self.scrapes.iter().chain(held).enumerate() {
            scrape.keys().for_each(|name| _ = series.entry(name).or_insert_with(|| vec!["_"; second]));
            series
                .iter_mut()
                .for_each(|(name, values)| values.push(scrape.get(*name).map_or("stale", String::as_str)));
        }
        let input = series.iter().map(|(name, values)| json!({ "series": name, "values": values.join(" ") }));
        let end = format!("{}s", self.scrapes.len() + HELD_S - 1);
        let alerts = expected.iter().map(|(name, labels, summary, runbook)| {
            let labels: BTreeMap<_, _> = labels.iter().copied().chain([("severity", "page")]).collect();
            let notes = json!({ "summary": summary, "runbook_url": format!("{RUNBOOKS}#{runbook}") });
            json!({ "eval_time": end, "alertname": name, "exp_alerts": [{ "exp_labels": labels, "exp_annotations": notes }] })
        });
        let fired = expected
            .iter()
            .map(|(name, ..)| json!({ "labels": format!("{{alertname={name:?}}}"), "value": 1 }));
        let ever =
            r#"count by (alertname) (max_over_time(ALERTS{severity="page", alertstate="firing"}[1h]))"#;
        let test = json!({ "rule_files": [RULES], "evaluation_interval": "5s", "tests": [{
            "interval": "1s",
            "input_series": Vec::from_iter(input),
            "alert_rule_test": Vec::from_iter(alerts),
            "promql_expr_test": [{ "expr": ever, "eval_time": end, "exp_samples": Vec::from_iter(fired) }],
        }] });
        let file = self.net.dir().join("recorded.yml");
        std::fs::write(&file, test.to_string()).unwrap();
        let output = Command::new("promtool").args(["test", "rules"]).arg(file).output().unwrap();
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
        );
    }
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn a_dead_standby_pages_nobody_and_a_dead_site_once() {
    let mut watched = Watched::start().await;
    watched.kill(&["east.standby"]);
    watched.until(&[r#"kind="no-cover""#]).await;
    watched.pages(&[]);
    watched.kill(&["east"]);
    watched.until(&[r#"reason="peer_unreachable",source="west""#]).await;
    watched.pages(&[("KeybraidNodeDown", &[], "No machine serves at east", "a-site-is-down")]);
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn a_lost_power_feed_is_one_page_that_names_its_machines() {
    let mut watched = Watched::start().await;
    watched.kill(&["west", "east"]);
    watched
        .until(&[
            r#"kind="no-cover",about="node",peer="east""#,
            r#"kind="no-cover",about="node",peer="west""#,
        ])
        .await;
    let summary = "2 nodes have each lost a machine, as if by one power feed or switch: east west";
    watched.pages(&[("KeybraidMachinesDown", &[], summary, "many-machines-are-down")]);
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn losing_all_supply_is_one_page_although_refusals_follow() {
    let mut watched = Watched::start().await;
    watched.alice.1 = 100;
    for relay in ["north", "south"] {
        watched.net.run(&format!("fault link-cut {relay} east")).succeeds();
    }
    let cut = |relay| format!(r#"subject="{relay} - east""#);
    watched.until(&[&cut("north"), &cut("south"), r#"reason="shortage",source="west""#]).await;
    watched.pages(&[("KeybraidNoSupply", &[], "No link yields key at east", "a-site-has-no-supply")]);
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn a_shortage_is_one_page_that_names_its_sites() {
    let mut watched = Watched::start().await;
    watched.alice.1 = 100;
    watched.until(&[r#"reason="shortage",source="west""#]).await;
    let summary = "Pairs are going without (shortage), most of all at east west";
    watched.pages(&[("KeybraidRefusals", &[("reason", "shortage")], summary, "pairs-are-going-without")]);
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn a_planned_replacement_is_no_tampering_and_an_eavesdropper_is_one_page() {
    let mut watched = Watched::start().await;
    watched.kill(&["north"]);
    watched.net.run("admin replace north");
    watched.net.restart("north");
    watched.until(&[r#"kind="rolled-back""#]).await;
    watched.pages(&[]);
    watched.net.run("fault link-eavesdrop west south").succeeds();
    watched.until(&[r#"instance="west",kind="eavesdropping""#]).await;
    let labels = [("kind", "eavesdropping"), ("subject", "west - south")];
    watched.pages(&[("KeybraidTampering", &labels, "eavesdropping at west - south", "answering-an-alarm")]);
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn a_divergence_that_ends_between_two_scrapes_pages() {
    let mut watched = Watched::start().await;
    let is_raised = async |net: &Net| {
        let alarms = [net.status("south").await.alarms, net.status("west").await.alarms].concat();
        alarms.iter().any(|alarm| alarm.kind == keybraid_core::AlarmKind::Divergence)
    };
    watched.net.run("fault link-diverge west south").succeeds();
    until("it is raised", async || is_raised(&watched.net).await).await;
    watched.net.run("fault link-heal west south").succeeds();
    until("it has cleared", async || !is_raised(&watched.net).await).await;
    watched.until(&[]).await;
    let labels = [("kind", "divergence"), ("subject", "west - south")];
    watched.pages(&[("KeybraidTampering", &labels, "divergence at west - south", "answering-an-alarm")]);
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn an_application_that_calls_its_old_node_shows_in_status_and_pages() {
    let mut watched = Watched::start().await;
    watched.net.run("admin move alice --node east").succeeds();
    watched.until(&[r#"keybraid_shut_out_applications{instance="west",} 1"#]).await;
    let status = watched.net.run("status --seconds 1");
    assert!(status.code == Some(1) && status.stdout.contains("alice is refused with 401"), "{status:?}");
    let summary = "An enrolled application keeps being turned away at west";
    watched.pages(&[("KeybraidShutOut", &[("node", "west")], summary, "an-application-is-shut-out")]);
}
