use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Context, Result};
use keybraid_config::admin_api::AUDIT_PATH;
use keybraid_core::{AlarmSubject, AuditEvent, LinkEnds, NodeId};
use keybraid_drill::{Drill, DrillReport, Rehearsal, RehearsalStep, Settings};
use keybraid_etsi::Request;
use keybraid_model::{LinkFault, Network, Scenario};
use keybraid_store::{AuditPage, AuditQuery};

use super::interrupt::until_interrupted;

const HEAD_START_S: f64 = 20.0;
const CUT_S: f64 = 20.0;
const KILL_S: f64 = 40.0;
const DURATION_S: f64 = 60.0;
const ROW_S: f64 = 4.0;

/// Run Tidewater on real processes, cut its busiest link, and kill a machine at its busiest site. It takes 90 s
///
/// It first measures what this machine can carry, and has the pairs rekey less often if it must.
#[derive(clap::Args)]
pub struct Args {
    /// Give a second machine to every node that is not relay_only [default: only to the busiest]
    #[arg(long)]
    standbys: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut steady = Scenario::load("steady")?;
    let (busiest, _) = busiest_site(&steady);
    steady.network.nodes[busiest.index()].standby = true;
    if args.standbys {
        steady.network.add_standbys();
    }
    let scenario =
        Scenario { name: "demo".into(), head_start_s: HEAD_START_S, duration_s: DURATION_S, ..steady };
    let (outcome, choice) = until_interrupted(show(scenario))?;
    println!("\n{outcome}");
    println!("{choice}");
    Ok(outcome.report.exit_code())
}

/// Prints what was tried, and returns a sentence on what was chosen.
fn show_rehearsal(rehearsal: &Rehearsal, pairs: usize) -> String {
    for step @ RehearsalStep { rekeys_per_s, prompt } in &rehearsal.steps {
        let (percent, verdict) = (100.0 * prompt, if step.is_carried() { "" } else { ", which is too few" });
        println!(
            "{rekeys_per_s:>9.0} rekeys/s: {percent:5.1}% within {} ms{verdict}",
            RehearsalStep::PROMPT_MS
        );
    }
    let (percent, rekeys_per_s) = (100.0 * rehearsal.load, rehearsal.load * pairs as f64);
    let reason = match rehearsal.steps.iter().any(RehearsalStep::is_carried) {
        true => "which leaves this machine some slack",
        false => "the least there is, since this machine is too busy or slow to carry any with slack",
    };
    format!("This run is at {percent}% of the full load, {rekeys_per_s:.0} rekeys a second, {reason}.")
}

async fn show(scenario: Scenario) -> Result<(DrillReport, String)> {
    let (network, pairs) = (scenario.network.clone(), scenario.pairs());
    let (site, site_pairs) = busiest_site(&scenario);
    println!(
        "Tidewater Clearing has {} nodes, joined by {} links that each make a few kbit/s of shared secret bits.\n\
         {} pairs of applications each need a fresh AES-256 key every second. Nodes relay every key over\n\
         several paths, under a one-time pad of link key on each hop.\n",
        network.nodes.len(),
        network.links.len(),
        pairs.len()
    );
    println!(
        "Starting a process for each node, connecting {} applications over mutual TLS, and measuring what this\n\
         machine can carry while the empty pools fill...",
        2 * pairs.len()
    );
    let settings = Settings { program: std::env::current_exe()?, rehearses: true, ..Settings::default() };
    let mut drill = Drill::start(scenario, settings).await?;
    let choice = show_rehearsal(drill.rehearsal.as_ref().expect("it was asked for"), pairs.len());
    println!("{choice}\n");
    println!("Watch the network, or cut more links, at {}\n", super::dashboard::spawn(drill.dir())?);

    drill.run_until(0.0).await?;
    let (mut table, at_start) = (Table::start(&network, &drill), pad_carried(&drill));
    table.follow(&mut drill, CUT_S).await?;
    let (link, bytes) = busiest_link(&drill, &at_start).context("no node has given its status")?;
    let [a, b] = [link.leader, link.follower].map(|end| network.node(end).name.as_str());
    println!(
        "\nThe busiest link is {a}-{b}, which has carried {:.0} kbit/s. Cutting it now.\n",
        kbit(bytes) / CUT_S
    );
    drill.operator().start_fault([a, b], LinkFault::Cut, None).await?;
    let before = *drill.counts();
    table.cut = Some(link);
    table.follow(&mut drill, KILL_S).await?;
    let name = &network.node(site).name;
    println!(
        "\nThe busiest site is {name}, with one end of {site_pairs} pairs. Killing its active machine now.\n"
    );
    let (survivor, before_kill) = (drill.kill_active(site).await?.partner(), *drill.counts());
    // The audit trail is written a moment after a key is served, so the very last key would not do.
    table.follow(&mut drill, DURATION_S - ROW_S).await?;
    let rekey = drill.last_served().context("no rekey was served")?;
    table.follow(&mut drill, DURATION_S).await?;

    let (asked, served) = (drill.counts().asked - before.asked, drill.counts().served - before.served);
    println!("\nSince the cut, {served} of {asked} rekeys were served within 200 ms.");
    let report = drill.operator().machine_status(survivor).await?;
    let (asked, served) =
        (drill.counts().asked - before_kill.asked, drill.counts().served - before_kill.served);
    println!(
        "Since the kill, {served} of {asked} were. The site's other machine, {}, is {}, and has issued {} keys.",
        report.name,
        keybraid_dashboard::word(report.status.machine.role),
        report.status.counters.keys_issued
    );
    let pair = pairs[rekey.pair as usize];
    let query = AuditQuery { id: rekey.key_id, ..AuditQuery::default() };
    let page: AuditPage = drill
        .operator()
        .call(pair.from, &Request::post(AUDIT_PATH, serde_json::to_vec(&query)?))
        .await?
        .json()?;
    let issued = page.entries.into_iter().find(|(_, entry)| entry.event == AuditEvent::Issued);
    let (_, entry) = issued.context("the audit trail lacks a key that was served")?;
    println!("One of them, key {}, reached both its applications in {:.1} ms.", entry.id, rekey.wait_ms);
    println!("The audit trail says that its {} bits took these paths:", entry.key_bits);
    for path in entry.paths.iter() {
        let names: Vec<_> = path.iter().map(|node| network.node(*node).name.as_str()).collect();
        println!("    {}", names.join(" -> "));
    }
    Ok((drill.finish().await?, choice))
}

/// The node at which most pairs have an end, and how many do.
fn busiest_site(scenario: &Scenario) -> (NodeId, usize) {
    let pairs = scenario.pairs();
    let count = |node| (node, pairs.iter().filter(|pair| [pair.from, pair.to].contains(&node)).count());
    scenario.network.node_ids().map(count).max_by_key(|(_, count)| *count).expect("a network has a node")
}

/// The link that has carried the most pad since `before`, and how many bytes that was.
fn busiest_link(drill: &Drill, before: &BTreeMap<LinkEnds, u64>) -> Option<(LinkEnds, u64)> {
    let since =
        |(ends, bytes): (LinkEnds, u64)| (ends, bytes.saturating_sub(*before.get(&ends).unwrap_or(&0)));
    pad_carried(drill).into_iter().map(since).max_by_key(|(_, bytes)| *bytes)
}

fn pad_carried(drill: &Drill) -> BTreeMap<LinkEnds, u64> {
    links(drill).map(|(ends, link)| (ends, link.sent_bytes + link.received_bytes)).collect()
}

/// Each link as its leader sees it.
fn links(drill: &Drill) -> impl Iterator<Item = (LinkEnds, &keybraid_core::LinkStatus)> {
    drill.statuses().iter().flat_map(|(node, status)| {
        status
            .links
            .iter()
            .filter(|link| *node < link.peer)
            .map(|link| (LinkEnds::new(*node, link.peer), link))
    })
}

fn kbit(bytes: u64) -> f64 {
    bytes as f64 / 125.0
}

/// Prints a row every few seconds, and each alarm about a link as it is raised.
struct Table<'a> {
    network: &'a Network,
    cut: Option<LinkEnds>,
    alarms: Vec<keybraid_core::Alarm>,
    /// The time, rekeys served and pad spent at the last row.
    last: (f64, u64, u64),
}

impl<'a> Table<'a> {
    fn start(network: &'a Network, drill: &Drill) -> Self {
        println!("   time   rekeys/s   missed   link key spent   left in all links   left in the cut link");
        Self {
            network,
            cut: None,
            alarms: Vec::new(),
            last: (drill.now_s(), 0, pad_carried(drill).values().sum()),
        }
    }

    async fn follow(&mut self, drill: &mut Drill, until_s: f64) -> Result<()> {
        while self.last.0 < until_s {
            drill.run_until(((self.last.0 / ROW_S).floor() + 1.0) * ROW_S).await?;
            self.print_row(drill);
            self.print_alarms(drill);
        }
        Ok(())
    }

    fn print_row(&mut self, drill: &Drill) {
        let spent = pad_carried(drill).values().sum::<u64>();
        let left = |wanted: Option<LinkEnds>| {
            let links = links(drill).filter(|(ends, _)| wanted.is_none_or(|wanted| wanted == *ends));
            kbit(links.map(|(_, link)| link.reserve_bytes + link.working_bytes).sum())
        };
        let (now_s, counts) = (drill.now_s(), drill.counts());
        let (last_s, last_served, last_spent) =
            std::mem::replace(&mut self.last, (now_s, counts.served, spent));
        let served_per_s = (counts.served - last_served) as f64 / (now_s - last_s);
        let spent_kbps = kbit(spent.saturating_sub(last_spent)) / (now_s - last_s);
        let in_cut = self.cut.map(|cut| format!("{:>18.0} kbit", left(Some(cut)))).unwrap_or_default();
        let (missed, in_all) = (counts.asked - counts.served - counts.excused, left(None));
        println!(
            "{now_s:>5.0} s{served_per_s:>11.0}{missed:>9}{spent_kbps:>10.0} kbit/s{in_all:>15.0} kbit{in_cut}"
        );
    }

    fn print_alarms(&mut self, drill: &Drill) {
        let name = |node: NodeId| &self.network.node(node).name;
        for alarm in drill.statuses().values().flat_map(|status| &status.alarms) {
            if let AlarmSubject::Link(LinkEnds { leader, follower }) = alarm.about
                && !self.alarms.contains(alarm)
            {
                println!(
                    "          alarm: {} on {}-{}",
                    keybraid_dashboard::word(alarm.kind),
                    name(leader),
                    name(follower)
                );
                self.alarms.push(*alarm);
            }
        }
    }
}
