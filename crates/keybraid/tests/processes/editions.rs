//! Configuration has an order, which nodes enforce and pass on. Here each bundle runs from a folder of its
//! own, so a node learns of a change only over the network.

mod deltas;
mod earlier_bundles;
mod many_machines;
mod urgent;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use keybraid_cluster::{Layout, Operator};
use keybraid_config::admin_api::{CONFIGURATION_PATH, StatusReport, Update};
use keybraid_config::{Edition, Editions, Revocations, SharedFile};
use keybraid_core::AlarmKind;
use keybraid_etsi::{Reply, Request};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::*;

const NODES: [&str; 4] = ["west", "north", "south", "east"];

struct Running {
    deployed: Deployed,
    processes: BTreeMap<String, Daemon>,
}

impl Running {
    /// With `carol` at `east` besides `bob`.
    async fn start() -> Self {
        let deployed = Deployed::bundle();
        run_in(&deployed.dir, "admin --offline enrol carol --node east").succeeds();
        let folders = deployed.listed().into_iter().map(|[.., folder]| folder);
        let processes = folders.zip(deployed.start_all()).collect();
        deployed.sync().await;
        Self { deployed, processes }
    }

    fn dir(&self) -> &Path {
        &self.deployed.dir
    }

    /// A second operator's copy of the directory.
    fn copy(&self) -> PathBuf {
        let copy = self.deployed.machine("copy");
        copy_folder(self.dir(), &copy);
        copy
    }

    fn file(&self, node: &str, name: &str) -> PathBuf {
        self.deployed.machine(&format!("nodes/{node}")).join(name)
    }

    async fn kill(&mut self, node: &str) {
        self.processes.remove(&format!("nodes/{node}")).unwrap().end(Signal::KILL).await;
    }

    fn revive(&mut self, node: &str) {
        let folder = format!("nodes/{node}");
        self.processes.insert(folder.clone(), self.deployed.start("node", &folder));
    }

    async fn report(&self, node: &str) -> StatusReport {
        let operator = Operator::open(self.dir()).unwrap();
        eventually(async || operator.status(operator.node_id(node).unwrap()).await).await
    }

    async fn has_alarm(&self, node: &str, kind: AlarmKind) -> bool {
        self.report(node).await.status.alarms.iter().any(|alarm| alarm.kind == kind)
    }

    async fn post(&self, node: &str, update: &Update) -> Reply {
        let Operator { layout, map, .. } = Operator::open(self.dir()).unwrap();
        let url = &map.nodes.iter().find(|entry| entry.name == node).unwrap().url;
        let operator = App::calling(url, &layout, layout.operator().read().unwrap().credentials().unwrap());
        let request = Request::post(CONFIGURATION_PATH, serde_json::to_vec(update).unwrap());
        once_listening(async || operator.send(&request).await).await.unwrap()
    }
}

fn last_edition(dir: &Path) -> (Edition, BTreeMap<SharedFile, String>) {
    let folder = dir.join("edition");
    let read = |file: SharedFile| (file, std::fs::read_to_string(folder.join(file.name())).unwrap());
    (Editions::read(&folder).unwrap().in_force.unwrap(), SharedFile::ALL.map(read).into())
}

fn update_from(dir: &Path) -> Update {
    let (edition, files) = last_edition(dir);
    Update::shared(vec![edition], files)
}

/// Waits for the node to answer. Its first answer is the one that counts.
async fn is_admitted(app: &App) -> bool {
    let peer = if app.name == "alice" { "bob" } else { "alice" };
    ask_status(app, peer).await.unwrap().status != 401
}

#[tokio::test]
async fn a_second_copy_of_the_directory_cannot_undo_a_revocation_and_catches_up() {
    let net = Running::start().await;
    let (copy, carol) = (net.copy(), App::enrolled(net.dir(), "carol"));
    for change in ["revoke carol", "add-link north south --kbps 15", "renew --node west"] {
        run_in(net.dir(), &format!("admin {change}")).succeeds();
    }
    let renewed = net.report("west").await.revision.certificate;

    for change in ["enrol dave --node east", "sync"] {
        run_in(&copy, &format!("admin {change}")).fails(2, "pull");
    }
    assert!(!is_admitted(&carol).await);
    let pulled = run_in(&copy, "admin pull").succeeds();
    assert!(pulled.stdout.contains("revoke application \"carol\""), "{pulled:?}");
    run_in(&copy, "admin enrol dave --node east").succeeds();
    Pair::enrolled(&copy, "alice", "dave").rekey().await;
    assert!(!is_admitted(&carol).await);

    // The copy has not put back its own idea of any node's settings or certificate.
    assert_eq!(net.report("west").await.revision.certificate, renewed);
    assert!(std::fs::read_to_string(net.file("north", "node.toml")).unwrap().contains("peer = \"south\""));
    let (backup, restored) = (net.deployed.machine("backup.tar"), net.deployed.machine("restored"));
    run_in(&copy, &format!("admin backup {}", backup.display())).succeeds();
    run_in(&restored, &format!("admin restore {}", backup.display())).succeeds();
    run_in(&restored, "admin drain north").succeeds();
}

#[tokio::test]
async fn a_restored_backup_that_was_changed_offline_is_refused_until_it_has_pulled() {
    let net = Running::start().await;
    let (backup, restored) = (net.deployed.machine("backup.tar"), net.deployed.machine("restored"));
    let [bob, carol] = ["bob", "carol"].map(|name| App::enrolled(net.dir(), name));
    run_in(net.dir(), &format!("admin backup {}", backup.display())).succeeds();
    run_in(net.dir(), "admin revoke carol").succeeds();
    run_in(&restored, &format!("admin restore {}", backup.display())).succeeds();
    // Its number is now the higher, which must count for nothing.
    for change in ["drain north", "revoke bob", "add-node centre --host 127.0.0.1"] {
        run_in(&restored, &format!("admin --offline {change}")).succeeds();
    }
    run_in(&restored, "admin sync").fails(2, "pull");

    let pulled = run_in(&restored, "admin pull").succeeds();
    assert!(pulled.stdout.contains("lost a race") && pulled.stdout.contains("drained"), "{pulled:?}");
    assert!(!is_admitted(&bob).await && !is_admitted(&carol).await);
    assert_eq!(Operator::open(&restored).unwrap().map.nodes.len(), NODES.len());
}

#[tokio::test]
async fn a_node_that_was_down_during_a_revocation_hears_of_it_from_the_others() {
    let mut net = Running::start().await;
    let carol = App::enrolled(net.dir(), "carol");
    net.kill("east").await;
    for change in ["revoke carol", "enrol dave --node east", "renew --node east"] {
        run_in(net.dir(), &format!("admin {change}")).fails(1, "node \"east\"");
    }
    net.revive("east");
    assert!(!is_admitted(&carol).await);
    Pair::enrolled(net.dir(), "alice", "dave").rekey().await;

    // Its new key could only have come from the operator.
    let key = |bundle: PathBuf| std::fs::read(bundle).unwrap();
    assert_ne!(key(net.file("east", "node.key")), key(net.dir().join("nodes/east/node.key")));
    for file in SharedFile::ALL.map(SharedFile::name).into_iter().chain(["edition.json"]) {
        assert!(!std::fs::read_to_string(net.file("east", file)).unwrap().contains("PRIVATE KEY"));
    }
}

#[tokio::test]
async fn racing_changes_raise_an_alarm_and_both_revocations_hold() {
    let mut net = Running::start().await;
    let copy = net.copy();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| App::enrolled(net.dir(), name));
    for (dir, name, node) in [(net.dir(), "alice", "centre"), (&copy, "carol", "middle")] {
        run_in(dir, &format!("admin --offline revoke {name}")).succeeds();
        run_in(dir, &format!("admin --offline add-node {node} --host 127.0.0.1")).succeeds();
    }
    // Each change reaches only the node that the other one concerns.
    for node in ["north", "south", "west"] {
        net.kill(node).await;
    }
    net.post("east", &update_from(net.dir())).await.success().unwrap();
    net.kill("east").await;
    net.revive("west");
    net.post("west", &update_from(&copy)).await.success().unwrap();
    ["east", "north", "south"].into_iter().for_each(|node| net.revive(node));

    for node in NODES {
        until("the race is noticed", async || net.has_alarm(node, AlarmKind::ConfigConflict).await).await;
    }
    let refusal = net.post("west", &update_from(net.dir())).await.success().err().unwrap();
    assert!(refusal.status == 409 && refusal.message.contains("admin pull"), "{refusal}");
    for node in NODES {
        net.kill(node).await;
    }
    NODES.into_iter().for_each(|node| net.revive(node));
    assert!(!is_admitted(&alice).await && !is_admitted(&carol).await && is_admitted(&bob).await);

    for node in NODES {
        net.report(node).await;
    }
    run_in(net.dir(), "admin drain north").fails(2, "pull");
    run_in(net.dir(), "admin pull").succeeds();
    for node in NODES {
        assert!(!net.has_alarm(node, AlarmKind::ConfigConflict).await);
    }
    assert!(!is_admitted(&alice).await && !is_admitted(&carol).await && is_admitted(&bob).await);
    // Two nodes were given one number, so neither keeps it.
    assert!(Operator::open(net.dir()).unwrap().map.nodes[NODES.len()].retired);
}

#[tokio::test]
async fn only_an_operator_who_is_not_revoked_can_sign() {
    let net = Running::start().await;
    let (copy, bob) = (net.copy(), App::enrolled(net.dir(), "bob"));
    run_in(net.dir(), "admin renew --operator").succeeds();
    run_in(net.dir(), &format!("admin revoke-cert {}", copy.join("operator.pem").display())).succeeds();
    let before = net.report("east").await.revision;

    // As if it had been made before the revocation, and then as if after.
    run_in(&copy, "admin --offline revoke bob").succeeds();
    let revoked = Layout::new(&copy).unwrap().operator().read().unwrap().credentials().unwrap();
    let (current, files) = last_edition(net.dir());
    let mut revocations = Revocations::default();
    revocations.applications.insert("bob".into(), 1);
    let sign =
        |signer| Edition::sign(signer, std::slice::from_ref(&current), vec![], &files, revocations.clone());
    for update in [update_from(&copy), Update::shared(vec![sign(&revoked).unwrap()], files.clone())] {
        let refusal = net.post("east", &update).await.success().err().unwrap();
        assert!(refusal.message.contains("is revoked"), "{refusal}");
    }
    let node = Layout::new(&copy).unwrap().node("west").identity().read().unwrap().credentials().unwrap();
    assert!(sign(&node).unwrap_err().to_string().contains("only an operator"));
    let altered = current.to_text().replace("\"applications\":{}", "\"applications\":{\"bob\":1}");
    assert!(altered != current.to_text() && Edition::parse(&altered).is_err());

    let unsigned = Update { directory: Some(String::new()), ..Update::default() };
    assert_eq!(net.post("east", &unsigned).await.status, 409);
    assert!(is_admitted(&bob).await);
    assert_eq!(net.report("east").await.revision, before);
}

#[tokio::test]
async fn nodes_take_and_pass_on_a_map_with_members_from_a_later_release() {
    let mut net = Running::start().await;
    let (current, mut files) = last_edition(net.dir());
    for (file, before) in [
        (SharedFile::Map, "\"address\""),
        (SharedFile::Map, "\"links\""),
        (SharedFile::Directory, "\"node\""),
    ] {
        files.insert(file, files[&file].replace(before, &format!("\"later\": [1], {before}")));
    }
    let operator = Layout::new(net.dir()).unwrap().operator().read().unwrap().credentials().unwrap();
    let next = Edition::sign(&operator, &[current], vec![], &files, Revocations::default()).unwrap();
    net.post("west", &Update::shared(vec![next.clone()], files.clone())).await.success().unwrap();

    until("it has spread", async || net.report("east").await.revision.edition == next.number()).await;
    assert_eq!(std::fs::read_to_string(net.file("east", "map.json")).unwrap(), files[&SharedFile::Map]);
    net.kill("east").await;
    net.revive("east");
    Pair::enrolled(net.dir(), "alice", "bob").rekey().await;
    // This release would drop those members if it wrote the map again.
    run_in(net.dir(), "admin pull").fails(2, "later release");
}

#[tokio::test]
async fn an_emptied_list_of_applications_locks_nobody_out() {
    let mut net = Running::start().await;
    let (mut pair, path) = (Pair::enrolled(net.dir(), "alice", "bob"), net.dir().join("applications.jsonl"));
    let whole = std::fs::read_to_string(&path).unwrap();
    for damaged in ["", whole.lines().next().unwrap()] {
        std::fs::write(&path, damaged).unwrap();
        run_in(net.dir(), "admin drain north").fails(2, "has lost");
    }
    std::fs::write(&path, &whole).unwrap();

    std::fs::write(net.file("west", "applications.jsonl"), "").unwrap();
    assert_eq!(net.post("west", &Update::default()).await.status, 412);
    pair.rekey().await;
    run_in(net.dir(), "admin sync").succeeds();
    assert_eq!(std::fs::read_to_string(net.file("west", "applications.jsonl")).unwrap(), whole);

    net.kill("east").await;
    std::fs::write(net.file("east", "applications.jsonl"), "").unwrap();
    net.revive("east");
    until("east is mended", async || is_admitted(&pair.slave).await).await;
    assert!(!net.has_alarm("east", AlarmKind::ConfigBehind).await);
}

#[test]
fn an_edit_by_hand_is_signed_unless_it_undoes_a_revocation() {
    let deployed = Deployed::bundle();
    let (dir, path) = (&deployed.dir, deployed.dir.join("applications.jsonl"));
    let edit = |from, to| std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(from, to));
    edit("\"east\"", "\"east\",\"priority\":\"bulk\"").unwrap();
    run_in(dir, "admin --offline revoke alice").succeeds();
    let what = ["revoke application \"alice\"", "change application \"bob\": priority default -> \"bulk\""];
    assert_eq!(last_edition(dir).0.change.what, what);

    edit(",\"revoked\":true", "").unwrap();
    run_in(dir, "admin --offline sync").fails(2, "undo the revocation of application \"alice\"");
}

#[tokio::test]
async fn each_trail_says_who_made_each_change_even_one_made_while_its_node_was_down() {
    let mut net = Running::start().await;
    net.kill("east").await;
    for change in ["revoke carol", "drain north", "renew --operator", "retire-link west south"] {
        run_in(net.dir(), &format!("admin {change}")).fails(1, "node \"east\"");
    }
    net.revive("east");
    until("east has caught up", async || net.report("east").await.revision.edition == 6).await;
    // A restart enters nothing twice.
    net.kill("west").await;
    net.revive("west");
    net.report("west").await;

    let dir = net.dir().to_str().unwrap();
    for node in ["east", "west"] {
        let found = keybraid(&["audit", "query", "--json", "--dir", dir, "--node", node, "--events"]);
        let events: Vec<Value> =
            found.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        let by = |what: &str| {
            let is_it =
                |event: &&Value| event["details"]["what"].as_str().is_some_and(|is| is.starts_with(what));
            let those: Vec<_> = events.iter().filter(is_it).collect();
            assert_eq!(those.len(), 1, "{what} at {node}: {found:?}");
            those[0]["by"].as_str().unwrap()
        };
        let first_key = by("enrol application \"carol\"");
        assert!(first_key.starts_with("operator \"operator\""));
        assert_eq!(
            [by("revoke application \"carol\""), by("change node \"north\": drained")],
            [first_key; 2]
        );
        assert_ne!(by("retire link \"south\" to \"west\""), first_key);
    }
}

/// `east` is down when the operator is revoked, and then takes a change from that operator.
#[tokio::test]
async fn what_a_revoked_operator_slips_to_one_node_spreads_no_further_and_is_undone() {
    let mut net = Running::start().await;
    let (copy, [alice, bob]) = (net.copy(), ["alice", "bob"].map(|name| App::enrolled(net.dir(), name)));
    net.kill("east").await;
    for change in ["renew --operator".into(), format!("revoke-cert {}", copy.join("operator.pem").display())]
    {
        run_in(net.dir(), &format!("admin {change}")).fails(1, "node \"east\"");
    }
    for change in ["revoke alice", "revoke bob", "drain west"] {
        run_in(&copy, &format!("admin --offline {change}")).succeeds();
    }
    for name in SharedFile::ALL.map(SharedFile::name).into_iter().chain(["edition.json"]) {
        std::fs::copy(copy.join("edition").join(name), net.file("east", name)).unwrap();
    }
    net.revive("east");
    until("east notices", async || net.has_alarm("east", AlarmKind::ConfigConflict).await).await;
    assert!(is_admitted(&alice).await && !net.has_alarm("west", AlarmKind::ConfigConflict).await);

    run_in(net.dir(), "admin pull").fails(2, "--revoked-operator drop");
    let pulled = run_in(net.dir(), "admin pull --revoked-operator drop").succeeds();
    assert!(pulled.stdout.contains("operator who is revoked"), "{pulled:?}");
    assert!(is_admitted(&alice).await && is_admitted(&bob).await);
    assert!(!net.has_alarm("east", AlarmKind::ConfigConflict).await);
}

/// The thief gives `bob`'s name to a holder of their own at `east`, and takes a key under it.
#[tokio::test]
async fn a_thiefs_key_does_not_come_alive_at_the_next_revocation_of_its_name() {
    let mut net = Running::start().await;
    let (copy, carol) = (net.copy(), App::enrolled(net.dir(), "carol"));
    net.kill("east").await;
    for change in ["renew --operator".into(), format!("revoke-cert {}", copy.join("operator.pem").display())]
    {
        run_in(net.dir(), &format!("admin {change}")).fails(1, "node \"east\"");
    }
    for change in ["revoke bob", "enrol bob --node east"] {
        run_in(&copy, &format!("admin --offline {change}")).succeeds();
    }
    for name in SharedFile::ALL.map(SharedFile::name).into_iter().chain(["edition.json"]) {
        std::fs::copy(copy.join("edition").join(name), net.file("east", name)).unwrap();
    }
    net.revive("east");
    until("east notices", async || net.has_alarm("east", AlarmKind::ConfigConflict).await).await;
    let (stolen, _) = Pair::enrolled(&copy, "bob", "carol").issue().await;

    for change in ["pull --revoked-operator drop", "revoke bob", "enrol bob --node east"] {
        run_in(net.dir(), &format!("admin {change}")).succeeds();
    }
    let status = final_status(&carol, &Request::dec_keys("bob", &[stolen.id])).await;
    assert!(matches!(status, 400 | 401), "the thief's key passes for the new holder's: {status}");
    Pair::enrolled(net.dir(), "bob", "carol").rekey().await;
}

#[tokio::test]
async fn a_node_that_has_yet_to_hear_of_an_enrolment_gives_no_final_answer() {
    let net = Running::start().await;
    let bob = App::enrolled(net.dir(), "bob");
    for (round, changes) in
        [&["enrol erin --node west"][..], &["revoke erin", "enrol erin --node west"]].iter().enumerate()
    {
        changes
            .iter()
            .for_each(|change| _ = run_in(net.dir(), &format!("admin --offline {change}")).succeeds());
        assert_eq!(net.post("west", &update_from(net.dir())).await.status, 200);
        let mut pair = Pair::enrolled(net.dir(), "erin", "bob");
        let (key, _) = pair.issue().await;
        assert_eq!(final_status(&bob, &Request::dec_keys("erin", &[key.id])).await, 200, "round {round}");
    }
    run_in(net.dir(), "admin --offline enrol fred --node east").succeeds();
    assert_eq!(net.post("west", &update_from(net.dir())).await.status, 200);
    assert_eq!(final_status(&App::enrolled(net.dir(), "fred"), &Request::status("alice")).await, 200);
    assert_eq!(final_status(&bob, &Request::status("nobody")).await, 400);
}

#[tokio::test]
async fn a_final_answer_waits_for_the_node_that_could_know_better() {
    let mut net = Running::start().await;
    let Operator { layout, map, .. } = Operator::open(net.dir()).unwrap();
    let east = &map.nodes.iter().find(|node| node.name == "east").unwrap().url;
    let astray =
        App::calling(east, &layout, layout.application("alice").read().unwrap().credentials().unwrap());
    let carol = App::enrolled(net.dir(), "carol");
    let (key, _) = Pair::enrolled(net.dir(), "alice", "bob").issue().await;
    let calls = [(&carol, Request::dec_keys("alice", &[key.id])), (&astray, Request::status("bob"))];
    for (app, request) in &calls {
        assert_eq!(final_status(app, request).await, 401);
    }
    net.kill("west").await;
    for (app, request) in &calls {
        assert_eq!(app.send(request).await.unwrap().status, 503);
    }
    assert_eq!(final_status(&carol, &Request::status("nobody")).await, 400);
}

#[tokio::test]
async fn a_machine_with_no_role_gives_no_final_answer() {
    let mut net = Net::start(&chain(2, 20.0).replace("['bob']", "['bob']\nstandby = true")).await;
    net.pair().rekey().await;
    let east = net.id("n1");
    net.cluster.kill(keybraid_core::MachineId::first(east).partner()).unwrap();
    net.kill("n0");
    net.restart("n1");
    let bob = net.app("bob");
    for request in ["nobody", "alice"].map(Request::status) {
        assert_eq!(once_listening(async || bob.send(&request).await).await.unwrap().status, 503);
    }
}

#[tokio::test]
async fn a_node_that_starts_without_a_name_keeps_its_keys() {
    let mut net = Running::start().await;
    let names = SharedFile::ALL.map(SharedFile::name).into_iter().chain(["edition.json"]);
    let files = names.map(|name| net.file("west", name));
    let before = Vec::from_iter(files.map(|path| (std::fs::read(&path).unwrap(), path)));
    run_in(net.dir(), "admin enrol erin --node west").succeeds();
    let pair = Pair::enrolled(net.dir(), "erin", "bob");
    let request = Request::enc_keys("bob", 1, 256).with_idempotency_key("first");
    let ask = async || once_recovered(async || pair.master.send(&request).await?.keys()).await.unwrap().keys;
    let keys = ask().await;

    net.kill("west").await;
    before.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    net.revive("west");
    assert_eq!(ask().await, keys);
    pair.collect(&keys[0]).await;
}

#[tokio::test]
async fn a_key_from_where_its_masters_name_was_once_revoked_is_not_denied_without_that_nodes_word() {
    let mut net = Running::start().await;
    for change in ["revoke carol", "enrol carol --node west", "revoke carol", "enrol carol --node east"] {
        run_in(net.dir(), &format!("admin {change}")).succeeds();
    }
    // For all that `east` can tell, carol has gone back to `west` and been given this key.
    let mut pair = Pair::enrolled(net.dir(), "alice", "bob");
    let request = Request::dec_keys("carol", &[pair.issue().await.0.id]);
    assert_eq!(final_status(&pair.slave, &request).await, 400);
    net.kill("west").await;
    assert_eq!(pair.slave.send(&request).await.unwrap().status, 503);
}

#[tokio::test]
async fn the_trail_says_who_was_given_control_and_how_a_setting_changed() {
    let net = Running::start().await;
    let (dir, [ca, request, cert]) =
        (net.dir(), ["ca.pem", "new.csr", "new.pem"].map(|it| net.deployed.machine(it)));
    let homemade = keybraid_tls::Authority::create("Homemade").unwrap().pem().cert.clone();
    std::fs::write(&ca, &homemade).unwrap();
    run_in(dir, &format!("admin trust-ca {} --role operator", ca.display())).succeeds();
    let key = cert.with_extension("key");
    let asked = keybraid(&["request", "newcomer", "--role", "operator", "--key", key.to_str().unwrap()]);
    std::fs::write(&request, asked.succeeds().stdout).unwrap();
    run_in(dir, &format!("admin sign {} --role operator --out {}", request.display(), cert.display()))
        .succeeds();
    let settings = dir.join("nodes/west/node.toml");
    std::fs::write(&settings, std::fs::read_to_string(&settings).unwrap() + "\n[audit]\ndays = 1\n").unwrap();
    run_in(dir, "admin sync").succeeds();

    let trail =
        keybraid(&["audit", "query", "--json", "--dir", dir.to_str().unwrap(), "--node", "east", "--events"])
            .succeeds()
            .stdout;
    let fingerprint = |pem: &str| keybraid_tls::Certificate::all_in(pem).unwrap().remove(0).fingerprint;
    let days = format!("audit.days {} -> 1", keybraid_store::Retention::default().days);
    for words in [
        ["Homemade", &fingerprint(&homemade), "for application, operator"],
        ["add operator", "newcomer", &fingerprint(&std::fs::read_to_string(cert).unwrap())],
        ["write", "nodes/west/node.toml", &days],
    ] {
        assert!(trail.lines().any(|line| words.iter().all(|word| line.contains(word))), "{words:?}: {trail}");
    }
    assert!(run_in(dir, "admin certs").stdout.contains("operator \"newcomer\""));
}

/// A61. Release 0.2.0 rewrites no map above format 1.
#[tokio::test]
async fn an_upgrade_lasts_until_every_machine_has_a_map_that_shuts_out_the_earlier_release() {
    let mut net = Running::start().await;
    let (dir, path) = (net.dir().to_owned(), net.dir().join("map.json"));
    let map = || Operator::open(&dir).unwrap().map;
    assert!(map().format > 1 && !map().is_upgrading);
    std::fs::write(&path, keybraid_config::NetworkMap { format: 1, ..map() }.to_text()).unwrap();
    net.kill("east").await;
    for change in ["sync", "cap bob 1000"] {
        run_in(&dir, &format!("admin {change}")).fails(1, "node \"east\"");
        assert!(map().format > 1 && map().is_upgrading);
    }
    net.revive("east");
    let last = last_edition(&dir).0;
    until("it has caught up", async || net.report("east").await.revision.editions == [last.id()]).await;
    run_in(&dir, "admin uncap bob").succeeds();
    assert!(!map().is_upgrading);
}
