//! A large directory changes by deltas.

use std::fs::{read, read_to_string, write};
use std::time::{Duration, Instant};

use keybraid_config::admin_api::DELTAS_PATH;

use keybraid_cluster::ClusterFile;
use keybraid_etsi::ClientError;

use super::*;

pub(super) async fn large() -> Running {
    let net = Running::start().await;
    enlarge(net.dir());
    net
}

fn enlarge(dir: &Path) {
    let (path, line) =
        (dir.join("applications.jsonl"), |n| format!("{{\"name\":\"app{n}\",\"node\":\"east\"}}\n"));
    write(&path, read_to_string(&path).unwrap() + &String::from_iter((0..10_000).map(line))).unwrap();
    admin(dir, &["sync"]);
}

fn admin(dir: &Path, changes: &[&str]) {
    changes.iter().for_each(|change| _ = run_in(dir, &format!("admin {change}")).succeeds());
}

fn deltas(dir: &Path) -> usize {
    last_edition(dir).0.deltas().count()
}

fn batch(net: &Running, lines: &str) -> Outcome {
    let file = net.deployed.machine("batch.txt");
    write(&file, lines).unwrap();
    run_in(net.dir(), &format!("admin batch {}", file.display()))
}

#[tokio::test]
async fn each_change_to_an_application_is_a_small_delta_that_outlasts_a_restart_and_enters_the_next_whole_edition()
 {
    let mut net = large().await;
    let (dir, files) = (net.dir().to_owned(), read(net.file("east", "applications.jsonl")).unwrap());
    let old_carol = App::enrolled(&dir, "carol");
    let (key, _) = Pair::enrolled(&dir, "alice", "bob").issue().await;
    let changes = [
        "enrol dave --node east",
        "revoke carol",
        "enrol carol --node west",
        "restrict dave carol",
        "move bob --node west",
    ];
    admin(&dir, &changes);
    let sizes = Vec::from_iter(last_edition(&dir).0.deltas().map(|delta| delta.text().len()));
    // Carol and Bob have each left a node, whose ceiling takes one more.
    assert!(sizes.len() == changes.len() + 2 && sizes.iter().all(|bytes| *bytes < 2000), "{sizes:?}");
    assert!(read(net.file("east", "applications.jsonl")).unwrap() == files);
    Pair::enrolled(&dir, "alice", "bob").collect(&key).await;

    for step in ["in force", "restarted", "whole"] {
        if step == "restarted" {
            for node in NODES {
                net.kill(node).await;
            }
            NODES.into_iter().for_each(|node| net.revive(node));
        } else if step == "whole" {
            net.deployed.sync().await;
            assert!(
                deltas(&dir) == 0
                    && read_to_string(net.file("east", "applications.jsonl")).unwrap().contains("dave")
            );
        }
        assert!(!is_admitted(&old_carol).await, "{step}");
        assert_eq!(
            final_status(&App::enrolled(&dir, "dave"), &Request::status("alice")).await,
            401,
            "{step}"
        );
        Pair::enrolled(&dir, "carol", "dave").rekey().await;
    }
    let trail = keybraid(&[
        "audit",
        "query",
        "--dir",
        dir.to_str().unwrap(),
        "--node",
        "north",
        "--events",
        "--json",
    ]);
    assert_eq!(trail.stdout.matches(r#"enrol application \"dave\""#).count(), 1, "{}", trail.stderr);
}

#[tokio::test]
async fn a_node_that_was_down_has_the_deltas_before_it_serves_though_its_last_was_torn() {
    let mut net = large().await;
    admin(net.dir(), &["cap app1 1000"]);
    for (name, changes) in [("carol", &["cap app2 1000"][..]), ("bob", &["drain north", "cap app3 1000"])] {
        let app = App::enrolled(net.dir(), name);
        net.kill("east").await;
        let log = net.file("east", "deltas.jsonl");
        write(&log, read_to_string(&log).unwrap() + "{\"head\":").unwrap();
        for change in changes.iter().copied().chain([&*format!("revoke {name}")]) {
            run_in(net.dir(), &format!("admin {change}")).fails(1, "node \"east\"");
        }
        net.revive("east");
        let call = async || Ok(ask_status(&app, "alice").await?.success()?.status);
        let outcome = once_recovered(call).await;
        assert!(matches!(&outcome, Err(ClientError::Api(refusal)) if refusal.status == 401), "{outcome:?}");
        let last = last_edition(net.dir()).0;
        until("it has them all", async || net.report("east").await.revision.editions == [last.id()]).await;
        assert_eq!(read(log).unwrap(), read(net.dir().join("edition/deltas.jsonl")).unwrap());
    }
}

/// Each is made while only `at` runs.
async fn change_at(net: &mut Running, at: &[&str], dir: &Path, changes: &[&str]) {
    for node in NODES
        .into_iter()
        .filter(|node| net.processes.contains_key(&format!("nodes/{node}")))
        .collect::<Vec<_>>()
    {
        net.kill(node).await;
    }
    at.iter().for_each(|node| net.revive(node));
    for node in at {
        net.report(node).await;
    }
    changes.iter().for_each(|change| run_in(dir, &format!("admin {change}")).fails(1, "not updated"));
}

#[tokio::test]
async fn racing_deltas_keep_both_sides_revocations_and_enrolments() {
    let mut net = large().await;
    let (dir, copy) = (net.dir().to_owned(), net.copy());
    admin(&copy, &["sync"]);
    let [alice, carol] = ["alice", "carol"].map(|name| App::enrolled(&dir, name));
    change_at(&mut net, &["east"], &copy, &["revoke alice", "enrol erin --node east"]).await;
    change_at(&mut net, &NODES[..3], &dir, &["revoke carol", "enrol dave --node west"]).await;
    assert_eq!([deltas(&dir), deltas(&copy)], [2, 2]);
    net.revive("east");
    for node in NODES {
        until("the race is noticed", async || net.has_alarm(node, AlarmKind::ConfigConflict).await).await;
    }
    assert!(!is_admitted(&alice).await && !is_admitted(&carol).await);
    assert_eq!(App::enrolled(&dir, "bob").send(&Request::status("dave")).await.unwrap().status, 503);

    run_in(&dir, "admin cap bob 1000").fails(2, "pull");
    admin(&dir, &["pull", "enrol fred --node west"]);
    admin(&copy, &["pull"]);
    assert!(!is_admitted(&alice).await && !is_admitted(&carol).await);
    assert!(!net.has_alarm("east", AlarmKind::ConfigConflict).await);
    for peer in ["dave", "fred"] {
        assert_eq!(final_status(&App::enrolled(&copy, "erin"), &Request::status(peer)).await, 200);
    }
}

#[tokio::test]
async fn a_revocation_overtakes_a_gap_and_deltas_spread_from_one_node() {
    let mut net = large().await;
    let (dir, copy) = (net.dir().to_owned(), net.copy());
    admin(&copy, &["sync"]);
    change_at(&mut net, &["north"], &copy, &["enrol dave --node east", "revoke alice"]).await;
    net.kill("north").await;
    for copy in ["deltas.jsonl", "data/revoking-heads.json"] {
        std::fs::remove_file(net.file("north", copy)).unwrap();
    }
    // A slow command sends its revocation ahead, and a node with a slow disk keeps the delta's head.
    for copy in ["aside.json", "data/revoking-editions.json", "awaited.json"] {
        let _ = std::fs::remove_file(net.file("north", copy));
    }
    change_at(&mut net, &NODES, &copy, &[]).await;

    let (operator, last) = (Operator::open(&dir).unwrap(), last_edition(&copy).0);
    let send = async |skipped: usize| {
        let body = serde_json::to_vec(&Vec::from_iter(last.deltas().skip(skipped))).unwrap();
        operator.call(operator.node_id("west").unwrap(), &Request::post(DELTAS_PATH, body)).await.unwrap();
    };
    let alice = App::enrolled(&dir, "alice");
    assert_eq!(final_status(&alice, &Request::status("bob")).await, 200);
    let old = keybraid_config::Loaded::read(&net.file("west", "node.toml")).unwrap();
    let new = keybraid_config::expecting(&[last.head().unwrap().clone()], &old).unwrap().unwrap();
    assert!(new.only_amends(&old), "it would cost the node as much as a new map");
    send(1).await;
    assert_ne!(alice.send(&Request::status("bob")).await.unwrap().status, 200);
    assert!(net.has_alarm("west", AlarmKind::ConfigBehind).await);
    send(0).await;
    until("they have spread", async || net.report("east").await.revision.editions == [last.id()]).await;
    assert!(!net.has_alarm("west", AlarmKind::ConfigBehind).await);
}

#[tokio::test]
async fn an_edit_by_hand_is_kept_beside_deltas_unless_they_have_the_same_application() {
    let net = large().await;
    admin(net.dir(), &["cap app7 1000"]);
    let (path, backup) = (net.dir().join("applications.jsonl"), net.deployed.machine("backup.tar"));
    let signed = read_to_string(&path).unwrap();
    let revoke = |name| write(&path, signed.replace(name, &format!("{name},\"revoked\":true"))).unwrap();
    revoke("\"app7\"");
    run_in(net.dir(), "admin cap app9 1000").fails(2, "a command has changed it since");
    revoke("\"app8\"");
    let restored = net.deployed.machine("restored");
    admin(net.dir(), &[&format!("backup {}", backup.display())]);
    admin(&restored, &[&format!("restore {}", backup.display()), "cap app9 1000"]);
    let all = Operator::open(&restored).unwrap().applications().unwrap().unwrap();
    let cap = |name| all.iter().find(|app| app.name == name).map(|app| app.max_bits_per_s.is_some());
    assert_eq!(["app7", "app8", "app9"].map(cap), [Some(true), None, Some(true)]);
}

#[tokio::test]
async fn a_batch_is_one_edition_and_a_mistake_in_it_changes_nothing() {
    for net in [Running::start().await, large().await] {
        let before = last_edition(net.dir()).0.number();
        for (line, why) in
            [("revoke nobody", "no application"), ("drain north", "a batch takes"), ("cap 'bob", "quote")]
        {
            let refusal = batch(&net, &format!("revoke carol\n{line}\n"));
            assert!(refusal.stderr.contains("line 2"), "{refusal:?}");
            refusal.fails(2, why);
        }
        batch(
            &net,
            "\u{feff}# New\r\nenrol 'Zoë B' --node east\r\n\r\nrestrict alice 'Zoe\u{308} B'\r\nmove bob --node east\r\nrevoke carol",
        )
        .succeeds();
        assert_eq!(last_edition(net.dir()).0.number(), before + 1);
        Pair::enrolled(net.dir(), "alice", "Zoë B").rekey().await;
        batch(&net, "enrol 'Zoe\u{308} B' --node west").fails(2, "reads the same");
    }
}

#[tokio::test]
async fn a_bundle_has_the_deltas_even_for_a_node_that_starts_alone() {
    let mut net = large().await;
    let carol = App::enrolled(net.dir(), "carol");
    admin(net.dir(), &["revoke carol", "enrol dave --node east"]);
    for node in NODES {
        net.kill(node).await;
    }
    let _east = net.deployed.install("node", "nodes/east");
    assert_eq!(net.report("east").await.revision.editions, [last_edition(net.dir()).0.id()]);
    assert!(deltas(net.dir()) == 2 && !is_admitted(&carol).await);
}

#[tokio::test]
async fn under_up_the_cluster_file_the_dashboard_and_status_follow_deltas() {
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), SMALL).await;
    enlarge(&up.dir);
    let url = read_to_string(Layout::new(&up.dir).unwrap().dashboard_url()).unwrap();
    let shows = |name: &str| {
        let (page, token) = url.trim().split_once("/#").unwrap();
        let get = |path: &str| {
            let header = format!("Authorization: Bearer {}", token.trim_start_matches("token="));
            let curl = std::process::Command::new("curl")
                .args(["-sS", "-H", &header, &format!("{page}/api/{path}")])
                .output();
            String::from_utf8(curl.unwrap().stdout).unwrap()
        };
        get("overview");
        get(&format!("applications?name={name}")).contains(&format!("\"{name}\""))
    };
    until("the dashboard has the whole edition", async || shows("app9999")).await;
    admin(&up.dir, &["enrol dave --node east", "revoke alice", "move bob --node west"]);

    let apps = ClusterFile::read(&up.dir).unwrap().apps;
    assert_eq!(
        Vec::from_iter(apps.iter().map(|(name, app)| [&**name, &app.node])),
        [["bob", "west"], ["dave", "east"]]
    );
    until("the dashboard has the deltas", async || shows("dave") && !shows("alice")).await;
    assert!(!run_in(&up.dir, "status").stdout.contains("admin sync"));
    assert_eq!(deltas(&up.dir), 4, "nodes that share the directory's log must not write to it");
    Pair::enrolled(&up.dir, "bob", "dave").rekey().await;
}

#[tokio::test]
async fn a_revocation_does_not_wait_for_a_machine_that_hangs() {
    let net = large().await;
    let (dir, carol) = (net.dir().to_owned(), App::enrolled(net.dir(), "carol"));
    net.processes["nodes/north"].signal(Signal::STOP);
    let began = Instant::now();
    let command = std::thread::spawn(move || run_in(&dir, "admin revoke carol"));
    until("she is shut out", async || carol.enc_keys_status("alice").await == Some(401)).await;
    // A machine has 5 s to answer.
    assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
    command.join().unwrap().fails(1, "node \"north\"");
}

#[tokio::test]
async fn in_a_stream_a_revocation_does_not_wait_for_a_move_and_the_move_is_finished_later() {
    use std::io::Write;
    use std::process::{Command, Stdio};
    let net = large().await;
    admin(net.dir(), &["enrol dave --node east", "enrol erin --node west"]);
    let (erin, before) = (App::enrolled(net.dir(), "erin"), deltas(net.dir()));
    net.processes["nodes/east"].signal(Signal::STOP);
    let mut command = Command::new(KEYBRAID);
    command.args(["admin", "batch", "-", "--dir"]).arg(net.dir()).stdin(Stdio::piped());
    let mut stream = command.spawn().unwrap();
    let mut pipe = stream.stdin.take().unwrap();
    writeln!(pipe, "move dave --node west").unwrap();
    until("the move is begun", async || deltas(net.dir()) > before).await;
    let began = Instant::now();
    writeln!(pipe, "revoke erin").unwrap();
    until("she is shut out", async || erin.enc_keys_status("alice").await == Some(401)).await;
    // The old node has 5 s to answer.
    assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
    net.processes["nodes/east"].signal(Signal::CONT);
    Pair::enrolled(net.dir(), "dave", "bob").rekey().await;
    writeln!(pipe, "move dave --node east").unwrap();
    drop(pipe);
    assert!(stream.wait().unwrap().success());
    Pair::enrolled(net.dir(), "dave", "alice").rekey().await;
}

#[tokio::test]
async fn a_guaranteed_application_is_revoked_by_a_delta_and_the_next_holder_of_its_name_has_no_guarantee() {
    let net = large().await;
    let (dir, alice) = (net.dir(), App::enrolled(net.dir(), "alice"));
    admin(dir, &["guarantee alice bob 256", "revoke alice"]);
    assert!(deltas(dir) == 1 && !is_admitted(&alice).await);
    admin(dir, &["enrol alice --node west"]);
    assert!(Operator::open(dir).unwrap().map.guarantees.is_empty());
}
