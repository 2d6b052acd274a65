//! `keybraid status` and `keybraid audit` on a running network.

use std::fs;

use serde_json::{Value, json};

use crate::harness::*;

fn audit(net: &Net, words: &str) -> Outcome {
    let dir = ["--dir", net.dir().to_str().unwrap()];
    keybraid(&["audit"].into_iter().chain(words.split(' ')).chain(dir).collect::<Vec<_>>())
}

fn entries(net: &Net, filters: &str) -> Vec<Value> {
    let lines = audit(net, &format!("query --json {filters}")).succeeds().stdout;
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn status_names_a_dead_node_and_exits_with_1() {
    let mut net = Net::start(SMALL).await;
    let table = eventually(async || {
        let outcome = net.run("status --links --seconds 1");
        if outcome.code == Some(0) { Ok(outcome.stdout) } else { Err(outcome) }
    })
    .await;
    assert!(
        table.contains("4 of 4 nodes ready, 4 of 4 links usable") && table.contains("west - north"),
        "{table}"
    );

    net.kill("north");
    let outcome = net.run("status --json --seconds 1");
    let overview: Value = serde_json::from_str(&outcome.stdout).unwrap();
    assert_eq!((outcome.code, &overview["nodes"][1]["state"]), (Some(1), &json!("unreachable")));
    assert_eq!(overview["links"][0]["usable"], false);
    audit(&net, "query").fails(1, "\"north\"");
}

#[tokio::test]
async fn the_trail_says_who_got_a_key_and_shows_a_lost_disk() {
    let mut net = Net::start(SMALL).await;
    let mut pair = net.pair();
    pair.rekey().await;
    let (key, _) = pair.issue().await;
    pair.collect(&key).await;
    let by_id = format!("--id {}", key.id);
    until("both ends have recorded the key", async || entries(&net, &by_id).len() == 2).await;
    net.restart("west");
    net.status("west").await;

    let summary = |entry: &Value| json!([entry["node"], entry["event"], entry["master"], entry["slave"]]);
    let found = entries(&net, &by_id);
    assert_eq!(summary(&found[0]), json!(["west", "issued", "alice", "bob"]));
    assert_eq!(summary(&found[1]), json!(["east", "delivered", "alice", "bob"]));
    for relay in ["north", "south"] {
        assert!(found[0]["paths"].as_array().unwrap().contains(&json!(["west", relay, "east"])), "{found:?}");
    }
    let path_bits = found[0]["path_bits"].as_array().unwrap();
    assert_eq!(path_bits.iter().map(|bits| bits.as_u64().unwrap()).sum::<u64>(), 256);
    assert_eq!(found[0]["path_bits"], found[1]["path_bits"]);
    assert_eq!([&found[0]["hybrid"], &found[1]["hybrid"]], [true, true]);
    assert_eq!(entries(&net, "--node west --master alice --slave bob --since 1h").len(), 2);
    assert_eq!(entries(&net, "--master bob").len() + entries(&net, "--until 2020-01-01T00:00:00Z").len(), 0);
    audit(&net, "query --since yesterday").fails(2, "neither a UTC time");

    let (saved, ca) = (Scratch::new(), net.layout().ca());
    let verify = |exports: &[&str]| {
        let mut args =
            vec!["audit".into(), "verify".into(), "--allow-partial".into(), "--ca".into(), ca.clone()];
        for (index, text) in exports.iter().enumerate() {
            args.push(saved.path().join(format!("{index}.jsonl")));
            fs::write(args.last().unwrap(), text).unwrap();
        }
        keybraid(&args)
    };
    let is_broken = |exports: &[&str], finding| {
        let outcome = verify(exports);
        assert!(outcome.code == Some(1) && outcome.stdout.contains(finding), "{outcome:?}");
    };
    let before = audit(&net, "export --node west").succeeds().stdout;
    assert!(verify(&[&before]).succeeds().stdout.contains("records a restart"));
    verify(&[&before, &format!("\u{feff}{}", before.replace('\n', "\r\n"))]).succeeds();
    is_broken(&[&before.replace("\"bob\"", "\"eve\"")], "was altered");
    verify(&[&before[..40]]).fails(2, "0.jsonl, line 1");

    net.kill("west");
    fs::remove_dir_all(net.layout().node("west").data()).unwrap();
    net.restart("west");
    net.status("west").await;
    is_broken(&[&before, &audit(&net, "export --node west").succeeds().stdout], "lost its disk");
}

#[tokio::test]
async fn a_health_probe_is_no_refused_caller() {
    use tokio::io::AsyncWriteExt;
    let net = Net::start(SMALL).await;
    let settings = net.cluster.settings("west").unwrap();
    for address in [settings.api_listen, settings.peer_listen] {
        for resets in [true, false] {
            let probe = tokio::net::TcpStream::connect(address).await.unwrap();
            net.status("west").await;
            if resets {
                probe.set_zero_linger().unwrap();
            }
        }
    }
    net.status("west").await;
    let mut stranger = tokio::net::TcpStream::connect(settings.api_listen).await.unwrap();
    stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let refusals = async || {
        let lines = audit(&net, "query --events --json --node west").succeeds().stdout;
        Vec::from_iter(lines.lines().filter(|line| line.contains("refused")).map(String::from))
    };
    until("the stranger is in the trail", async || !refusals().await.is_empty()).await;
    let found = refusals().await;
    assert!(found.iter().all(|line| line.contains("did not begin with TLS")), "{found:?}");
}

#[tokio::test]
async fn each_machine_lists_a_refused_pair_until_either_has_served_it() {
    let mut net = Net::start(&SMALL.replacen("apps =", "standby = true, apps =", 1)).await;
    for name in ["amy", "ann"] {
        net.run(&format!("admin enrol {name} --node west")).succeeds();
    }
    let operator = net.cluster.operator().unwrap();
    let active = crate::standbys::covered(&operator, "west").await;
    let (machines, entry) = ([active, active.partner()], &net.cluster.publish().unwrap().nodes["west"]);
    let callers = ["amy", "alice", "ann"].map(|name| {
        [&entry.url, &entry.standby.as_ref().unwrap().url].map(|url| {
            let own = net.layout().application(name).read().unwrap().credentials().unwrap();
            App::calling(url, net.layout(), own)
        })
    });
    net.kill("east");
    for caller in callers.as_flattened() {
        until("it is refused", async || caller.enc_keys_status("bob").await == Some(503)).await;
    }
    net.restart("east");
    for caller in [&callers[1][0], &callers[2][1]] {
        once_recovered(async || caller.enc_keys("bob").await).await.unwrap();
    }
    for machine in machines {
        let listed = eventually(async || {
            let groups = operator.machine_status(machine).await?.refused.groups;
            let masters =
                Vec::from_iter(groups.into_iter().flat_map(|it| it.named).map(|[master, _]| master));
            anyhow::ensure!(masters.iter().all(|name| &**name == "amy"), "{masters:?} are listed");
            Ok(masters)
        });
        assert_eq!(listed.await.len(), 1, "the pair that neither has served is still going without");
    }
}

#[tokio::test]
async fn a_machine_does_not_list_a_pair_for_a_call_that_waited_through_its_stall() {
    let mut net = Net::start(&SMALL.replacen("apps =", "standby = true, apps =", 1)).await;
    let operator = net.cluster.operator().unwrap();
    let active = crate::standbys::covered(&operator, "west").await;
    let entry = &net.cluster.publish().unwrap().nodes["west"];
    let url = [&entry.url, &entry.standby.as_ref().unwrap().url][active.side as usize];
    let own = net.layout().application("alice").read().unwrap().credentials().unwrap();
    let alice = App::calling(url, net.layout(), own);
    alice.send(&keybraid_etsi::Request::status("bob")).await.unwrap();
    net.cluster.pause(active).unwrap();
    let stall = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        net.cluster.resume(active).unwrap();
    };
    tokio::join!(alice.enc_keys_status("bob"), stall);
    let groups = operator.machine_status(active).await.unwrap().refused.groups;
    assert!(groups.iter().all(|group| group.reason != keybraid_core::Refusal::CatchingUp), "{groups:?}");
}

#[tokio::test]
async fn reports_after_a_cut_and_a_lost_site_are_true() {
    let mut net = Net::start(SMALL).await;
    let has_reserves = async || net.status("west").await.links.iter().all(|link| link.reserve_bytes > 10_000);
    until("west has reserves", has_reserves).await;
    for relay in ["north", "south"] {
        net.run(&format!("fault link-cut west {relay}")).succeeds();
    }
    let status = |net: &Net| net.run("status --seconds 1").stdout;
    until("both cuts show", async || status(&net).contains("2 of 4 links usable, 2 with a failed supply"))
        .await;
    net.pair().rekey().await;
    let plan = net.run("plan --seconds 3");
    assert!(
        plan.stdout.contains("only any that is in reserve") && plan.stderr.contains("still holds"),
        "{plan:?}"
    );

    net.kill("west");
    net.run("admin move alice --node east").fails(1, "--stopped");
    assert!(status(&net).contains("again with --stopped"));
    net.run("admin move alice --node east --stopped").fails(1, "not updated: node \"west\"");
    assert!(net.run("admin retire-node west").succeeds().stdout.contains("No audit trail was exported"));
}
