//! Nodes on two machines. The simulator has the deadlines, and the faults that need exact timing.

use std::task::Poll;
use std::time::Duration;

use keybraid_client::Client;
use keybraid_cluster::{ClusterFile, Operator};
use keybraid_config::admin_api::AUDIT_PATH;
use keybraid_core::{MachineId, Role};
use keybraid_etsi::Request;
use keybraid_etsi::hints::IF_PARTNER_SILENT;
use keybraid_store::{AuditPage, AuditQuery};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;

use crate::harness::{
    App, Daemon, Net, PATIENCE, SMALL, Scratch, Up, claim_ports, eventually, keybraid, once_recovered, ring,
    run_in, until,
};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// `west` and `east` have standbys.
pub async fn paired() -> Net {
    Net::start(&SMALL.replace("apps =", "standby = true, apps =")).await
}

fn urls(net: &Net, node: &str) -> String {
    let entry = &net.cluster.publish().unwrap().nodes[node];
    format!("{},{}", entry.url, entry.standby.as_ref().unwrap().url)
}

pub fn client(net: &Net, app: &str, node: &str) -> Client {
    let own = net.layout().application(app);
    Client::open(&urls(net, node), net.layout().ca(), own.cert, own.key).unwrap().with_deadline(PATIENCE)
}

/// Waits until the node would survive the loss of either machine. Returns the active one.
pub async fn covered(operator: &Operator, node: &str) -> MachineId {
    let node = operator.node_id(node).unwrap();
    eventually(async || {
        let own = operator.status(node).await?.status.machine;
        let active = MachineId { node, side: own.side };
        let other = operator.machine_status(active.partner()).await?.status.machine;
        anyhow::ensure!((own.role, other.role, own.covered) == (Role::Active, Role::Standby, true));
        Ok(active)
    })
    .await
}

async fn is_in_trail(operator: &Operator, machine: MachineId, id: uuid::Uuid) -> bool {
    let query = AuditQuery { id: Some(keybraid_core::KeyId(id)), ..AuditQuery::default() };
    let reply =
        operator.call_machine(machine, &Request::post(AUDIT_PATH, serde_json::to_vec(&query).unwrap())).await;
    reply.is_ok_and(|reply| !reply.json::<AuditPage>().unwrap().entries.is_empty())
}

#[tokio::test]
async fn a_client_with_both_addresses_keeps_its_keys_through_a_kill_and_a_pause_at_each_end() {
    let mut net = paired().await;
    let (operator, alice, bob) =
        (net.cluster.operator().unwrap(), client(&net, "alice", "west"), client(&net, "bob", "east"));
    for (node, kills) in [("west", true), ("east", true), ("west", false), ("east", false)] {
        let before = alice.new_key("bob").await.unwrap();
        let active = covered(&operator, node).await;
        if kills { net.cluster.kill(active) } else { net.cluster.pause(active) }.unwrap();

        let after = alice.new_key("bob").await.unwrap();
        assert!(after.id > before.id && after.bytes != before.bytes);
        for key in [before, after] {
            let collected = bob.collect_key("alice", key.id).await.unwrap();
            assert_eq!((collected.id, &collected.bytes), (key.id, &key.bytes));
        }
        if kills { net.cluster.restart(active) } else { net.cluster.resume(active) }.unwrap();
        covered(&operator, node).await;
    }
}

/// P2433 and S2700. A stall of the host can change the roles, so each step finds them anew.
#[tokio::test]
async fn each_machine_tells_its_callers_of_the_other() {
    let mut net = paired().await;
    let (operator, layout, urls) =
        (net.cluster.operator().unwrap(), net.layout().clone(), urls(&net, "west"));
    let ask = async |machine: MachineId, prefix: &str| {
        let url = urls.split(',').nth(usize::from(machine != MachineId::first(machine.node))).unwrap();
        let own = layout.application("alice").read().unwrap().credentials().unwrap();
        let request = Request::get(&format!("{prefix}/api/v1/keys/bob/enc_keys"));
        App::calling(url, &layout, own).endpoint.send(&request).await.unwrap()
    };
    let standby = async || covered(&operator, "west").await.partner();
    until("the standby marks its reply", async || ask(standby().await, "").await.is_passed_on).await;
    until("it declines", async || ask(standby().await, IF_PARTNER_SILENT).await.status == 412).await;

    let heir = standby().await;
    net.cluster.kill(heir.partner()).unwrap();
    until("the heir serves", async || {
        let reply = ask(heir, IF_PARTNER_SILENT).await;
        reply.keys().is_ok() && !reply.is_passed_on
    })
    .await;
    until("the last return is old", async || {
        let reply = ask(heir, "").await;
        reply.keys().is_ok() && reply.dial_partner_within_ms.is_none()
    })
    .await;
    net.cluster.restart(heir.partner()).unwrap();
    until("it tells of the return, or has lost its role", async || {
        let reply = ask(heir, "").await;
        reply.dial_partner_within_ms.is_some() || reply.is_passed_on
    })
    .await;
}

#[tokio::test]
async fn the_log_tells_a_lost_standby_from_a_takeover() {
    let mut net = paired().await;
    let operator = net.cluster.operator().unwrap();
    let active = covered(&operator, "west").await;
    let path = net.layout().node(&operator.map.machine_name(active)).log();
    let before = std::fs::read_to_string(&path).unwrap().len();
    let log = || std::fs::read_to_string(&path).unwrap().split_off(before);
    net.cluster.kill(active.partner()).unwrap();
    until("it has won the vote", async || log().contains("carries on without its standby")).await;
    assert!(log().contains("has lost its standby") && !log().contains("is now"), "{}", log());
}

#[tokio::test]
async fn a_machine_whose_disk_is_full_leaves_the_node_to_its_partner() {
    let mut net = paired().await;
    let (operator, alice, bob) =
        (net.cluster.operator().unwrap(), client(&net, "alice", "west"), client(&net, "bob", "east"));
    let before = alice.new_key("bob").await.unwrap();
    let active = covered(&operator, "east").await;
    // No file can then be written, and the first try ends the process.
    rlimit::prlimit(net.cluster.pid(active).unwrap() as i32, rlimit::Resource::FSIZE, Some((0, 0)), None)
        .unwrap();
    until("it has stopped", async || !net.cluster.newly_ended().is_empty()).await;
    for key in [before, alice.new_key("bob").await.unwrap()] {
        let collected = bob.collect_key("alice", key.id).await.unwrap();
        assert_eq!((collected.id, &collected.bytes), (key.id, &key.bytes));
    }
}

#[tokio::test]
async fn a_handover_waits_for_a_returning_machine_to_reach_the_other_nodes() {
    let mut net =
        Net::start(&ring(20, 20.0).replace("apps = ['alice']", "standby = true\napps = ['alice']")).await;
    let operator = net.cluster.operator().unwrap();
    let active = covered(&operator, "n0").await;
    until("it has every connection", async || {
        operator.machine_status(active).await.unwrap().unconnected.is_empty()
    })
    .await;
    net.cluster.kill(active.partner()).unwrap();
    net.cluster.restart(active.partner()).unwrap();
    covered(&operator, "n0").await;

    operator.hand_over(active.partner()).await.unwrap();
    assert_eq!(operator.machine_status(active.partner()).await.unwrap().unconnected, []);
}

#[tokio::test]
async fn either_machine_tells_an_encryptor_that_there_is_key() {
    let net = paired().await;
    for url in urls(&net, "west").split(',') {
        let own = net.layout().application("alice");
        let alice = Client::open(url, net.layout().ca(), own.cert, own.key).unwrap().with_deadline(PATIENCE);
        until("there is key", async || alice.status("bob").await.unwrap().stored_key_count > 0).await;
        assert_eq!(alice.status("bob").await.unwrap().source_kme_id, "west");
    }
}

#[tokio::test]
async fn a_new_disk_gets_the_trail_and_status_shows_lost_cover_until_then() {
    let mut net = paired().await;
    let (operator, alice) = (net.cluster.operator().unwrap(), client(&net, "alice", "west"));
    let early = alice.new_key("bob").await.unwrap().id;
    let lost = covered(&operator, "west").await;
    until("the standby has the entry", async || is_in_trail(&operator, lost.partner(), early).await).await;
    net.cluster.kill(lost).unwrap();
    let meanwhile = alice.new_key("bob").await.unwrap().id;

    let status = net.run("status --seconds 1");
    let is_lost =
        |line: &str| line.starts_with("west ") && line.contains("unreachable") && line.ends_with("lost");
    assert!(status.code == Some(1) && status.stdout.lines().any(is_lost), "{status:?}");
    let metrics = operator.call_machine(lost.partner(), &Request::get("/metrics")).await.unwrap();
    let metrics = String::from_utf8_lossy(metrics.body());
    assert!(
        metrics.contains("\nkeybraid_covered 0\n")
            && metrics.contains("\nkeybraid_role{role=\"active\"} 1\n")
    );

    until("the survivor has the entry", async || is_in_trail(&operator, lost.partner(), meanwhile).await)
        .await;
    std::fs::remove_dir_all(net.layout().node(&operator.map.machine_name(lost)).data()).unwrap();
    net.cluster.restart(lost).unwrap();
    for id in [early, meanwhile] {
        until("the new disk has the entry", async || is_in_trail(&operator, lost, id).await).await;
    }
    until("all is well", async || net.run("status --seconds 1").code == Some(0)).await;
}

#[tokio::test]
async fn a_standby_is_added_replaced_and_removed_while_the_node_runs() {
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), SMALL).await;
    let (admin, operator) =
        (|words: &str| run_in(&up.dir, &format!("admin {words}")), || Operator::open(&up.dir).unwrap());
    let mut pair = crate::harness::Pair::enrolled(&up.dir, "alice", "bob");
    let (key, _) = pair.issue().await;
    admin("hand-over east").fails(2, "has no standby");

    admin("add-standby east").succeeds();
    admin("add-standby east").fails(2, "has a standby already");
    admin("add-node east.standby --link west=1").fails(2, "names both a node and");
    covered(&operator(), "east").await;
    assert!(admin("export").succeeds().stdout.contains("standby = true"));
    admin("replace east.standby").succeeds();
    covered(&operator(), "east").await;
    admin("hand-over east --to east.standby").succeeds();
    pair.collect(&key).await;

    // A change reaches the second machine too.
    admin("enrol carol --node east").succeeds();
    let layout = operator().layout;
    let url = ClusterFile::read(&up.dir).unwrap().nodes["east"].standby.clone().unwrap().url;
    let carol =
        App::calling(&url, &layout, layout.application("carol").read().unwrap().credentials().unwrap());
    let own = once_recovered(async || carol.enc_keys("bob").await).await.unwrap().keys.remove(0);
    pair.slave.collect("carol", &own).await;

    let (key, _) = pair.issue().await;
    admin("remove-standby east").succeeds();
    assert!(carol.enc_keys_status("bob").await.is_none() && !layout.node("east.standby").folder.exists());
    pair.collect(&key).await;
    pair.rekey().await;
    until("all is well", async || run_in(&up.dir, "status --seconds 1").code == Some(0)).await;
}

#[tokio::test]
async fn sigterm_hands_over_and_a_machine_that_is_behind_waits_for_an_operator() {
    let mut net = paired().await;
    let (operator, alice) = (net.cluster.operator().unwrap(), client(&net, "alice", "west"));
    let stopped = covered(&operator, "west").await;
    let name = operator.map.machine_name(stopped);
    net.run(&format!("admin take-over {name}")).fails(2, "is running; stop it first");
    kill_process(Pid::from_raw(net.cluster.pid(stopped).unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    until("it has stopped", async || !net.cluster.newly_ended().is_empty()).await;
    let unseen = alice.new_key("bob").await.unwrap();

    net.cluster.kill(stopped.partner()).unwrap();
    net.cluster.restart(stopped).unwrap();
    until("it asks for help", async || net.run("status --seconds 1").stdout.contains("take-over --all"))
        .await;
    net.run(&format!("admin take-over {name}")).succeeds();
    let later = alice.new_key("bob").await.unwrap();
    assert!(later.id > unseen.id && later.bytes != unseen.bytes);
    let bob = client(&net, "bob", "east");
    for key in [unseen, later] {
        let collected = bob.collect_key("alice", key.id).await.unwrap();
        assert_eq!((collected.id, &collected.bytes), (key.id, &key.bytes));
    }
}

#[tokio::test]
async fn a_hand_over_is_ordered_again_if_a_stall_undoes_it() {
    let mut net = paired().await;
    let operator = net.cluster.operator().unwrap();
    let to = covered(&operator, "west").await.partner();
    let watcher = net.cluster.operator().unwrap();
    let role = async |machine| watcher.machine_status(machine).await.unwrap().status.machine.role;
    // The command takes one step at a time, so it cannot get past the takeover.
    let mut command = std::pin::pin!(operator.hand_over(to));
    while role(to).await != Role::Active {
        let step = std::future::poll_fn(|cx| Poll::Ready(command.as_mut().poll(cx))).await;
        assert!(step.is_pending(), "{step:?}");
    }
    // It is held meanwhile, so it first looks just after the pause, before the partner takes the role back.
    assert_eq!(covered(&watcher, "west").await, to);
    sleep(Duration::from_millis(300)).await;
    net.cluster.pause(to).unwrap();
    let stall = async {
        until("the partner has taken the role back", async || role(to.partner()).await == Role::Active).await;
        net.cluster.resume(to).unwrap();
    };
    let (outcome, ()) = tokio::join!(command, stall);
    outcome.unwrap();
    assert_eq!(role(to).await, Role::Active);
}

#[test]
fn bundles_put_a_standby_on_another_machine_and_name_the_balancer() {
    let scratch = Scratch::new();
    let (network, dir) = (scratch.path().join("network.toml"), scratch.path().join("net"));
    std::fs::write(&network, SMALL.replace("apps = [\"alice\"]", "balancer_host = 'kms.example'")).unwrap();
    let bundle = |hosts| run_in(&dir, &format!("bundle {} --standbys --hosts {hosts}", network.display()));
    bundle("a.example").fails(2, "needs a machine of its own");
    bundle("a.example,b.example").succeeds();
    let list = std::fs::read_to_string(dir.join("bundles.tsv")).unwrap();
    for (host, name) in [("a.example", "west"), ("b.example", "west.standby"), ("a.example", "east.standby")]
    {
        assert!(list.contains(&format!("{host}\tnode\tnodes/{name}\n")), "{list}");
        let folder = dir.join("nodes").join(name);
        keybraid(&["node", "--check", "--config", folder.join("node.toml").to_str().unwrap()]).succeeds();
        let own =
            keybraid_tls::Identity::from_pem(&std::fs::read_to_string(folder.join("node.pem")).unwrap())
                .unwrap();
        assert!(own.names_host(host) && own.names_host("kms.example") == name.starts_with("west"));
    }
    assert!(!list.contains("north.standby"));
    run_in(&dir, "admin --offline replace west.standby --host a.example").fails(2, "cannot both be on");
    let backup = scratch.path().join("backup.tar");
    run_in(&dir, &format!("admin backup {}", backup.display())).succeeds();
    let restored = scratch.path().join("restored");
    run_in(&restored, &format!("admin restore {}", backup.display())).succeeds();
    assert_eq!(std::fs::read_to_string(restored.join("bundles.tsv")).unwrap(), list);
}

#[test]
#[ignore = "needs HAProxy"]
fn the_balancer_starts_although_one_name_does_not_resolve() {
    // The C library asks no resolver about a name that starts with a hyphen.
    let machines = [("FIRST", "127.0.0.1:1"), ("SECOND", "-none.invalid:1")];
    let mut haproxy = std::process::Command::new("haproxy");
    haproxy.args(["-c", "-f", &format!("{ROOT}/examples/haproxy.cfg")]).envs(machines);
    haproxy.envs([("LISTEN", "127.0.0.1:1"), ("FIRST_MONITOR", "1"), ("SECOND_MONITOR", "1")]);
    let output = haproxy.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
#[ignore = "needs HAProxy and the PyPI package etsi-qkd-014-client"]
async fn an_outside_client_keeps_rekeying_through_takeovers_behind_haproxy() {
    let (mut net, ports) = (paired().await, claim_ports());
    let (operator, file) = (net.cluster.operator().unwrap(), net.cluster.publish().unwrap());
    let mut words = ["env", "no_proxy=localhost", "python3"].map(String::from).to_vec();
    words.extend([
        format!("{ROOT}/crates/keybraid/tests/interop/balanced_client.py"),
        file.ca.display().to_string(),
    ]);
    let mut balancers = Vec::new();
    for (app, port) in ["alice", "bob"].into_iter().zip(ports.local_addr().unwrap().port()..) {
        let (app, mut command) = (&file.apps[app], vec!["env".into(), format!("LISTEN=127.0.0.1:{port}")]);
        for (name, machine) in [("FIRST", app.node.clone()), ("SECOND", format!("{}.standby", app.node))] {
            let settings = net.cluster.settings(&machine).unwrap();
            command.push(format!("{name}={}", settings.api_listen));
            command.push(format!("{name}_MONITOR={}", settings.monitor_listen.unwrap().port()));
        }
        command.extend(["haproxy".into(), "-f".into(), format!("{ROOT}/examples/haproxy.cfg")]);
        balancers.push(Daemon::start(&command, &net.dir().join(format!("haproxy-{port}.log"))));
        words.extend([port.to_string(), app.cert.display().to_string(), app.key.display().to_string()]);
    }
    let log = net.dir().join("client.log");
    let mut outsider = Daemon::start(&words, &log);
    let mut rekeys_go_on = async || {
        let count = || std::fs::read_to_string(&log).unwrap().lines().count();
        let before = count();
        until("it has rekeyed ten times more", async || count() >= before + 10 || outsider.has_ended()).await;
        assert!(!outsider.has_ended());
    };

    for (node, kills) in [("west", true), ("east", false), ("west", false), ("east", true)] {
        rekeys_go_on().await;
        let active = covered(&operator, node).await;
        if kills { net.cluster.kill(active) } else { net.cluster.pause(active) }.unwrap();
        rekeys_go_on().await;
        if kills { net.cluster.restart(active) } else { net.cluster.resume(active) }.unwrap();
    }
}

#[test]
fn nodes_know_of_a_standby_that_was_removed_before_an_upgrade_was_finalised() {
    let deployed = crate::harness::Deployed::bundle();
    let (dir, layout) = (&deployed.dir, keybraid_cluster::Layout::new(&deployed.dir).unwrap());
    let map = keybraid_config::NetworkMap::parse(&std::fs::read_to_string(layout.map()).unwrap()).unwrap();
    let east = map.ids().unwrap()["east"];
    std::fs::write(
        layout.map(),
        keybraid_config::NetworkMap { formats: Default::default(), ..map }.to_text(),
    )
    .unwrap();
    for (command, is_removed) in
        [("sync", false), ("add-standby east --host 127.0.0.2", false), ("remove-standby east", true)]
    {
        run_in(dir, &format!("admin --offline {command}")).succeeds();
        let west = keybraid_config::Loaded::read(&layout.node("west").config()).unwrap();
        assert_eq!(west.core.topology.removed_standbys.contains(&east), is_removed, "after {command}");
    }
}
