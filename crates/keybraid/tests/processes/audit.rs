//! An audit that stands up: signed exports, refused callers, gaps, and logs for a collector.

mod lost_disks;

use std::fs;
use std::path::Path;
use std::process::Command;

use keybraid_config::admin_api::STATUS_PATH;
use keybraid_core::{AuditEntry, AuditEvent, KeyId, MachineId};
use keybraid_etsi::{Key, Request};
use keybraid_store::{Retention, Store};
use keybraid_tls::{Authority, Role};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::*;

fn audit(words: &str) -> Outcome {
    keybraid(&["audit"].into_iter().chain(words.split_whitespace()).collect::<Vec<_>>())
}

fn query(net: &Net, filters: &str) -> Outcome {
    audit(&format!("query --json --dir {} {filters}", net.dir().display()))
}

fn lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap_or_else(|_| panic!("{line}"))).collect()
}

/// Returns the file's name.
fn export(net: &Net, node: &str, to: &Path) -> String {
    let text = audit(&format!("export --dir {} --node {node}", net.dir().display())).succeeds().stdout;
    save(to, &format!("{node}.jsonl"), &text)
}

fn save(folder: &Path, name: &str, text: &str) -> String {
    fs::write(folder.join(name), text).unwrap();
    folder.join(name).display().to_string()
}

#[tokio::test]
async fn a_key_is_traced_from_signed_exports_alone_and_a_changed_one_fails() {
    let (net, saved) = (Net::start(SMALL).await, Scratch::new());
    let mut pair = net.pair();
    // Each query ends a block, so that the exports have several lines.
    let mut id = String::new();
    for _ in 0..3 {
        let (key, _) = pair.issue().await;
        pair.collect(&key).await;
        id = format!("--id {}", key.id);
        until("both ends have recorded the key", async || lines(&query(&net, &id).stdout).len() == 2).await;
    }
    let (live, [west, east]) =
        (query(&net, &id).stdout, ["west", "east"].map(|n| export(&net, n, saved.path())));
    let ca = save(saved.path(), "ca.pem", &fs::read_to_string(net.layout().ca()).unwrap());
    drop(net);

    let traced = audit(&format!("query --json --ca {ca} {id} --export {west} {west} {east}")).succeeds();
    assert_eq!(traced.stdout, live);
    assert!(
        audit(&format!("verify --allow-partial --ca {ca} {west}"))
            .succeeds()
            .stdout
            .contains("signed by node \"west\"")
    );
    for command in ["verify --allow-partial", "query --export"] {
        audit(&format!("{command} {west}")).fails(1, "not verified");
        assert!(audit(&format!("{command} {west} --allow-unsigned")).succeeds().stderr.contains("give --ca"));
    }
    let partial = audit(&format!("verify --ca {ca} {west} {east}"));
    assert!(partial.code == Some(1) && partial.stdout.contains("This leaves out"), "{partial:?}");

    let is_refused = |text: &str, ca: &str, finding: &str| {
        let file = save(saved.path(), "changed.jsonl", text);
        let verdict = audit(&format!("verify --allow-partial{ca} {file}"));
        assert!(verdict.code == Some(1) && verdict.stdout.contains(finding), "{verdict:?}");
        let answer = audit(&format!("query{ca} --export {file}"));
        assert_eq!(answer.stdout, "");
        answer.fails(2, finding);
    };
    let (text, with_ca) = (fs::read_to_string(&west).unwrap(), format!(" --ca {ca}"));
    is_refused(text.trim_end().rsplit_once('\n').unwrap().0, " --allow-unsigned", "cut short");
    is_refused(text.split_once('\n').unwrap().1, " --allow-unsigned", "lines were removed");
    is_refused(&text.replace("north", "other"), " --allow-unsigned", "signature is not good");
    let other_ca = save(saved.path(), "other.pem", &Authority::create("other").unwrap().pem().cert);
    is_refused(&text, &format!(" --ca {other_ca}"), "signature is not good");
    let mut stripped = lines(&text).pop().unwrap();
    stripped.as_object_mut().unwrap().retain(|field, _| field != "node" && field != "attestation");
    is_refused(&stripped.to_string(), &with_ca, "not signed");
}

#[tokio::test]
async fn either_node_alone_says_who_got_a_key_and_over_which_relays() {
    for (lost, event) in [("west", "delivered"), ("east", "issued")] {
        let mut net = Net::start(SMALL).await;
        let mut pair = net.pair();
        let [(collected, _), (waiting, _)] = [pair.issue().await, pair.issue().await];
        if lost == "west" {
            // The paths must have reached the disk with the key.
            net.restart("east");
        }
        pair.collect(&collected).await;
        net.kill(lost);
        fs::remove_dir_all(net.layout().node(lost).data()).unwrap();
        net.restart(lost);

        let find = async |key: &Key, event: &str| {
            eventually(async || {
                let answer = query(&net, &format!("--id {}", key.id));
                let warned = answer.stderr.contains(&format!("{lost:?} found its disk old or empty"));
                let entry = lines(&answer.stdout).into_iter().find(|entry| entry["event"] == event);
                entry.filter(|_| warned).ok_or(answer)
            })
            .await
        };
        assert!(find(&waiting, "resent").await["paths"][0].as_array().unwrap().len() == 3);
        pair.collect(&waiting).await;
        for entry in [find(&collected, event).await, find(&waiting, "delivered").await] {
            assert_eq!([&entry["master"], &entry["slave"]], ["alice", "bob"]);
            for relay in ["north", "south"] {
                assert!(
                    entry["paths"].as_array().unwrap().contains(&json!(["west", relay, "east"])),
                    "{entry}"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_key_issued_while_a_machine_was_away_is_found_once_on_the_other() {
    let mut net =
        Net::start(&SMALL.replace("apps = [\"alice\"]", "apps = [\"alice\"], standby = true")).await;
    let (saved, mut pair, first) = (Scratch::new(), net.pair(), MachineId::first(net.id("west")));
    let issued = |net: &Net| lines(&query(net, "--node west").stdout).len();
    pair.rekey().await;
    until("it is recorded", async || issued(&net) == 1).await;
    net.cluster.kill(first.partner()).unwrap();
    pair.rekey().await;
    until("it is recorded", async || issued(&net) == 2).await;
    net.cluster.restart(first.partner()).unwrap();
    net.cluster.wait_ready(PATIENCE).await.unwrap();
    net.run("admin hand-over west").succeeds();
    assert_eq!(issued(&net), 2);

    let [west, standby] = ["west", "west.standby"].map(|machine| export(&net, machine, saved.path()));
    assert_eq!(
        lines(&audit(&format!("query --json --allow-unsigned --export {standby} {west}")).succeeds().stdout)
            .len(),
        2
    );
    let alone = audit(&format!("query --json --allow-unsigned --export {standby}")).succeeds();
    assert!(alone.stderr.contains("no export from the machine \"west\""), "{alone:?}");
}

#[tokio::test]
async fn refused_callers_are_recorded_with_who_and_why_and_a_flood_is_only_counted() {
    let net = Net::start(SMALL).await;
    let (alice, bob) = (net.app("alice"), net.app("bob"));
    net.run("admin enrol carol --node east").succeeds();
    net.run("admin restrict alice bob").succeeds();
    let connection = tokio::sync::Mutex::new(alice.endpoint.connect().await.unwrap());
    let call = || async { connection.lock().await.send(&Request::enc_keys("carol", 1, 256)).await };
    for _ in 0..500 {
        assert_eq!(unless_stalled(call).await.unwrap().status, 401);
    }
    assert_eq!(alice.send(&Request::get(STATUS_PATH)).await.unwrap().status, 401);
    net.run("admin revoke bob").succeeds();
    assert_eq!(bob.enc_keys_status("alice").await, Some(401));
    let west = &net.cluster.operator().unwrap().map.nodes[0].url.clone();
    let forged = Authority::create("other").unwrap().issue(Role::Application, "alice", &[]).unwrap();
    let stranger = App::calling(west, net.layout(), forged.credentials().unwrap());
    assert_eq!(stranger.enc_keys_status("bob").await, None);

    let mut events = Vec::new();
    let times = |events: &[Value], by: &str, reason: &str| -> u64 {
        let text = |value: &Value| value.as_str().unwrap().to_owned();
        let those = events
            .iter()
            .filter(|e| text(&e["by"]).contains(by) && text(&e["details"]["reason"]).contains(reason));
        those.map(|event| text(&event["details"]["times"]).parse::<u64>().unwrap()).sum()
    };
    until("every refusal is counted", async || {
        events = lines(&query(&net, "--events refused").succeeds().stdout);
        let wanted =
            [("alice", "may not pair"), ("alice", "operator role"), ("bob", ""), ("a stranger at", "")];
        wanted.map(|(by, reason)| times(&events, by, reason)) == [500, 1, 1, 1]
    })
    .await;
    assert!(events.len() < 20, "{events:?}");
    let revoked = lines(&query(&net, "--node east --events revoked").stdout);
    assert!(revoked.len() == 1 && revoked[0].to_string().contains("bob"), "{revoked:?}");
}

#[tokio::test]
async fn a_query_warns_of_a_crash_but_not_of_a_stop_and_the_log_can_be_json() {
    let mut net = Net::start(SMALL).await;
    net.kill("west");
    let (config, log) = (net.layout().node("west").config(), net.dir().join("json.log"));
    let command = [KEYBRAID, "node", "--log-format", "json", "--config", config.to_str().unwrap()];
    for _ in 0..2 {
        let west = Daemon::start(&command, &log);
        net.status("west").await;
        let warnings = query(&net, "--master alice").succeeds().stderr;
        assert!(warnings.contains("\"west\" came back from a crash at"), "{warnings}");
        assert_eq!(warnings.matches("warning").count(), 1, "{warnings}");
        assert!(west.end(Signal::TERM).await.success());
    }
    let logged = lines(&fs::read_to_string(&log).unwrap());
    assert!(logged.iter().any(|line| line["message"] == "stopping" && line["timestamp"].is_string()));

    let failed = keybraid(&["node", "--log-format", "json", "--config", "no \"such\"\nfile"]);
    assert_eq!((failed.code, &lines(&failed.stderr)[0]["level"]), (Some(2), &json!("ERROR")));
}

fn with_standbys() -> String {
    ["alice", "bob"].iter().fold(SMALL.into(), |network: String, app| {
        network.replace(&format!("apps = [\"{app}\"]"), &format!("apps = [\"{app}\"], standby = true"))
    })
}

/// Several, so that no commit is likely to fall after the last.
async fn rekeys(pair: &mut Pair) -> Vec<String> {
    let mut ids = Vec::new();
    for _ in 0..10 {
        let (key, _) = pair.issue().await;
        pair.collect(&key).await;
        ids.push(key.id.to_string());
    }
    ids
}

fn verify_network(dir: &Path) -> Outcome {
    audit(&format!("verify --dir {}", dir.display()))
}

#[tokio::test]
async fn losing_one_machine_of_two_loses_no_entry() {
    let mut net = Net::start(&with_standbys()).await;
    let ends = [("west", "issued"), ("east", "delivered")];
    for (node, _) in ends {
        until("it has cover", async || net.status(node).await.machine.covered).await;
    }
    let (operator, mut pair) = (net.cluster.operator().unwrap(), net.pair());
    let mut active = Vec::new();
    for (node, _) in ends {
        active.push(operator.active(net.id(node)).await.unwrap());
    }
    let ids = rekeys(&mut pair).await;
    active.iter().for_each(|machine| net.cluster.kill(*machine).unwrap());

    for (node, event) in ends {
        until("the other machine has every entry", async || {
            let found = lines(&query(&net, &format!("--node {node}")).stdout);
            ids.iter().all(|id| found.iter().any(|entry| entry["id"] == **id && entry["event"] == event))
        })
        .await;
    }
    let verdict = verify_network(net.dir());
    assert!(verdict.code == Some(1) && verdict.stdout.contains("This leaves out"), "{verdict:?}");
}

#[tokio::test]
async fn after_a_blackout_each_id_is_recorded() {
    let mut net = Net::start(&with_standbys()).await;
    let (mut pair, saved) = (net.pair(), Scratch::new());
    let recorded = rekeys(&mut pair).await;
    until("they are recorded", async || lines(&query(&net, "").stdout).len() == 20).await;
    let calm = verify_network(net.dir()).succeeds().stdout;
    assert!(
        calm.ends_with("No ID went to two pairs, of the 10 that these trails record.\nNo ID is in doubt.\n")
    );

    let (last, operator) = (rekeys(&mut pair).await, net.cluster.operator().unwrap());
    let machines = Vec::from_iter(operator.map.machines());
    machines.iter().for_each(|machine| net.cluster.kill(*machine).unwrap());
    machines.iter().for_each(|machine| net.cluster.restart(*machine).unwrap());
    net.cluster.wait_ready(PATIENCE).await.unwrap();
    pair.rekey().await;

    let (verdict, found) = (verify_network(net.dir()).succeeds().stdout, query(&net, "").stdout);
    assert!(verdict.ends_with("No ID is in doubt.\n"), "{verdict}");
    for (id, event) in last.iter().chain(&recorded).flat_map(|id| [(id, "issued"), (id, "delivered")]) {
        assert!(lines(&found).iter().any(|e| e["id"] == **id && e["event"] == event), "{id}: {found}");
    }

    // The exports of several nodes are no sign of a lost disk.
    let files =
        machines.iter().map(|machine| export(&net, &operator.map.machine_name(*machine), saved.path()));
    let offline =
        audit(&format!("verify --allow-unsigned {}", Vec::from_iter(files).join(" "))).succeeds().stdout;
    assert!(offline.ends_with("No ID is in doubt.\n") && !offline.contains("leaves out"), "{offline}");
}

#[tokio::test]
async fn an_auditors_old_folder_says_that_it_lacks_newer_nodes() {
    let (net, saved) = (Net::start(SMALL).await, Scratch::new());
    net.run("admin add-auditor eve").succeeds();
    let old = saved.path().join("eve");
    copy_folder(&net.dir().join("auditors/eve"), &old);
    audit(&format!("verify --since 1h --dir {}", old.display())).succeeds();
    net.run("admin add-node centre --relay-only --link west=10");
    verify_network(&old).fails(1, "knows of machines that are newer");
    audit(&format!("query --dir {}", old.display())).fails(1, "knows of machines that are newer");
}

#[test]
fn a_filter_that_would_be_misread_is_refused() {
    for time in ["2027-01-05T09:30:00.000+01:00", "2027-01-05T09:30:00.5-05:00", "2027-01-05T09:30:00+01:00"]
    {
        audit(&format!("query --dir nowhere --since {time}")).fails(2, "neither a UTC time");
    }
    audit("query --dir nowhere --events revoke").fails(2, "invalid value 'revoke'");
    // These get as far as the folder.
    for filter in ["--since 2027-01-05T09:30:00.5+00:00", "--until 2027-01-05T09:30:00Z", "--events revoked"]
    {
        audit(&format!("query --dir nowhere {filter}")).fails(2, "nowhere");
    }
}

#[tokio::test]
async fn a_query_of_a_damaged_trail_fails() {
    let mut net = Net::start(SMALL).await;
    net.pair().rekey().await;
    let export = audit(&format!("export --dir {} --node west", net.dir().display())).succeeds().stdout;
    net.kill("west");
    let hash = hex::decode(lines(&export)[0]["hash"].as_str().unwrap()).unwrap();
    let path = net.layout().node("west").folder.join("data/store.db");
    let mut bytes = fs::read(&path).unwrap();
    while let Some(at) = bytes.windows(hash.len()).position(|window| window == hash) {
        bytes[at] ^= 1;
    }
    fs::write(path, bytes).unwrap();
    net.restart("west");
    net.status("west").await;
    query(&net, "--node west").fails(2, "the trail is damaged");
}

#[tokio::test]
async fn a_returning_machine_copies_the_entries_that_it_missed_whatever_their_dates() {
    let mut fleet = Fleet::start(&SMALL.replace("apps = [\"alice", "standby = true, apps = [\"alice")).await;
    let (first, noted) =
        (fleet.folder("west"), fleet.folder("west.standby").join("data/trail-whole-until.txt"));
    until("the standby has noted how far its trail is whole", async || {
        noted.metadata().is_ok_and(|it| it.len() > 0)
    })
    .await;
    for machine in ["west.standby", "west"] {
        fleet.processes.remove(machine).unwrap().end(Signal::TERM).await;
    }
    // As if it had served alone with its clock ten minutes fast, and then as slow.
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let missed = [now_ms + 600_000, now_ms - 600_000].map(|unix_ms| AuditEntry {
        unix_ms,
        event: AuditEvent::Issued,
        id: KeyId(uuid::Uuid::from_u128(unix_ms.into())),
        master: "alice".into(),
        slave: "bob".into(),
        key_bits: 256,
        paths: Default::default(),
        path_bits: Default::default(),
        hybrid: false,
        certificate: None,
    });
    let key = fs::read(first.join("storage.key")).unwrap();
    let (store, _) = Store::open(&first.join("data"), &key, Retention::default()).unwrap();
    missed.iter().for_each(|entry| _ = store.audit().merge(vec![entry.clone()]).unwrap());
    drop(store);

    fleet.revive(&["west", "west.standby"]);
    until("it has compared", async || !fleet.report("west.standby").await.is_copying_trail).await;
    let copy = audit(&format!("export --node west.standby --dir {}", fleet.dir.display())).succeeds().stdout;
    assert_eq!(missed.map(|entry| copy.contains(&entry.id.to_string())), [true; 2]);
}

/// By the manual's command.
fn short_fingerprint(cert: &Path) -> String {
    let script = r#"openssl x509 -in "$0" -outform DER | sha256sum | cut -c-16"#;
    let output = Command::new("bash").args(["-o", "pipefail", "-c", script]).arg(cert).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().into()
}

#[tokio::test]
async fn a_keys_entries_name_the_certificate_that_each_caller_showed() {
    let fleet =
        Fleet::start(&small_for_skip().replace("name = \"west\",", "name = \"west\", standby = true,")).await;
    let dir = fleet.dir.display();
    let in_use =
        || ["alice", "bob"].map(|app| short_fingerprint(&fleet.operator().layout.application(app).cert));
    let mut pair = Pair::enrolled(&fleet.dir, "alice", "bob");
    let (old, (first, _)) = (in_use(), pair.issue().await);
    pair.collect(&first).await;

    // The second is by SKIP, and through the standby.
    fleet.admin("renew --app alice").succeeds();
    let (new, alice, bob) = (in_use(), fleet.app_at("alice", "west.standby"), fleet.app_at("bob", "east"));
    assert_ne!(old[0], new[0]);
    let get = async |app: &App, target: &str| -> Value {
        once_recovered(async || app.send(&Request::get(target)).await?.json()).await.unwrap()
    };
    let issued = get(&alice, "/key?remoteSystemID=bob").await;
    let second: uuid::Uuid = issued["keyId"].as_str().unwrap().parse().unwrap();
    assert_eq!(get(&bob, &format!("/key/{}?remoteSystemID=alice", second.simple())).await, issued);

    let saved = Scratch::new();
    for (machine, event, caller) in
        [("west", "issued", 0), ("west.standby", "issued", 0), ("east", "delivered", 1)]
    {
        let text = audit(&format!("export --dir {dir} --node {machine}")).succeeds().stdout;
        let file = save(saved.path(), machine, &text);
        audit(&format!("verify --allow-partial --dir {dir} {file}")).succeeds();
        for (id, shown) in [(first.id, &old[caller]), (second, &new[caller])] {
            let found =
                audit(&format!("query --json --dir {dir} --id {id} --export {file}")).succeeds().stdout;
            let named =
                Vec::from_iter(lines(&found).iter().map(|it| json!([it["event"], it["certificate"]])));
            assert_eq!(named, [json!([event, shown])], "{machine}");
            let live = audit(&format!("query --dir {dir} --id {id}")).succeeds().stdout;
            let ending = format!("  certificate {shown}");
            assert!(live.lines().any(|line| line.contains(event) && line.ends_with(&ending)), "{live}");
        }
    }
}
