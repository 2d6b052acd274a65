//! Two-person control. `examples/approvals.sh` has the commands' side. Here nodes are also sent what no command would send.

use std::collections::BTreeMap;
use std::fs::{read_to_string, rename, write};
use std::path::{Path, PathBuf};

use keybraid_cluster::{Layout, Operator, Proposal};
use keybraid_config::admin_api::{
    CONFIGURATION_PATH, DELTAS_PATH, ORDER_PATH, STATUS_PATH, TAKE_OVER_PATH, THAW_PATH,
};
use keybraid_config::{Act, Application, Delta, Edition, Order, Revocations, Terms, Update};
use keybraid_etsi::Request;
use keybraid_tls::{Authority, Credentials, Role, ServerName, SigningRequest, Trust, peer_client};
use tokio::io::AsyncReadExt;

use crate::harness::*;
use crate::skip::{plant_skip_call, undo_finalise};

const NETWORK: &str = "
node = [{ name = 'a', apps = ['p'], standby = true }, { name = 'b', apps = ['q'] }, { name = 'c' }, { name = 'd' }]
link = [
  { ends = ['a', 'b'], kbps = 200 }, { ends = ['b', 'c'], kbps = 200 }, { ends = ['c', 'a'], kbps = 200 },
  { ends = ['d', 'a'], kbps = 200 }, { ends = ['d', 'b'], kbps = 200 },
]";

/// The fleet's directory is the first operator's.
struct Guarded {
    fleet: Fleet,
    second: PathBuf,
}

impl Guarded {
    async fn start() -> Self {
        let it = Self::prepare(2).await;
        it.turn_on();
        it
    }

    async fn prepare(approvals: usize) -> Self {
        Self::prepare_on(Fleet::start(NETWORK).await, approvals)
    }

    fn prepare_on(fleet: Fleet, approvals: usize) -> Self {
        let it = Self { second: fleet.folder("copy"), fleet };
        for machine in ["a", "a.standby", "b", "c", "d"] {
            it.fleet.admin(&it.signing(machine, Role::Node)).succeeds();
        }
        let mut file = format!("approvals = {approvals}\n{}", it.fleet.admin("export").stdout);
        for name in ["p", "q"] {
            it.fleet.admin(&it.signing(name, Role::Application)).succeeds();
        }
        for name in &["one", "two", "three", "four"][..=approvals] {
            it.fleet.admin(&it.signing(name, Role::Operator)).succeeds();
            file += &format!("operators.{name} = '{}'\n", it.holder(name).identity.key_id);
        }
        it.give_directory(&it.fleet.dir, "one");
        write(it.path("guarded.toml"), file).unwrap();
        it
    }

    fn applying(&self) -> String {
        format!("apply {}", self.path("guarded.toml"))
    }

    fn turn_on(&self) {
        for key in files_under(&self.fleet.dir).iter().filter(|path| path.ends_with("storage.key")) {
            std::fs::remove_file(key).unwrap();
        }
        self.fleet.admin(&self.applying()).succeeds();
        self.give_directory(&self.fleet.copy(), "two");
    }

    fn directory_for(&self, name: &str) -> PathBuf {
        let dir = self.fleet.folder(name);
        copy_folder(&self.fleet.dir, &dir);
        self.give_directory(&dir, name);
        dir
    }

    fn events_at_b(&self) -> String {
        let dir = self.fleet.dir.to_str().unwrap();
        keybraid(&["audit", "query", "--dir", dir, "--node", "b", "--events"]).succeeds().stdout
    }

    async fn status_at_b(&self, own: Credentials) -> u16 {
        final_status(&self.at_b(own), &Request::get("/api/v1/keys/p/enc_keys")).await
    }

    fn path(&self, name: &str) -> String {
        self.fleet.folder(name).display().to_string()
    }

    /// Has the holder make a key, and returns the command that certifies it.
    fn signing(&self, name: &str, role: Role) -> String {
        let stem = self.path(name);
        let words = match role {
            Role::Node => format!("request --config {stem}/node.toml"),
            _ => format!("request {name} --role {role} --key {stem}.key"),
        };
        write(format!("{stem}.csr"), keybraid(&Vec::from_iter(words.split(' '))).succeeds().stdout).unwrap();
        format!("sign {stem}.csr --role {role} --out {stem}.pem")
    }

    fn holder(&self, name: &str) -> Credentials {
        let [cert, key] = ["pem", "key"].map(|kind| self.fleet.folder(&format!("{name}.{kind}")));
        Credentials::load(&cert, &key).unwrap()
    }

    fn give_directory(&self, dir: &Path, name: &str) {
        for kind in ["pem", "key"] {
            std::fs::copy(self.path(&format!("{name}.{kind}")), dir.join(format!("operator.{kind}")))
                .unwrap();
        }
    }

    /// From the network's own CA, for a key that nobody has approved.
    fn forged(&self, role: Role, name: &str) -> keybraid_tls::Pem {
        let ca = Layout::new(&self.fleet.dir).unwrap().authority();
        Authority::load(&ca.cert, &ca.key).unwrap().issue(role, name, &["localhost"]).unwrap()
    }

    fn at_b(&self, own: Credentials) -> App {
        let Operator { map, layout, .. } = self.fleet.operator();
        App::calling(&map.nodes[1].url, &layout, own)
    }

    fn take_proposal(&self, dir: &Path) -> Proposal {
        let is_proposal = |path: &PathBuf| path.to_str().unwrap().contains("/proposal-");
        rename(files_under(dir).into_iter().find(is_proposal).unwrap(), self.path("next.json")).unwrap();
        Proposal::read(self.path("next.json").as_ref()).unwrap()
    }

    fn propose(&self, words: &str) -> Proposal {
        self.fleet.admin("pull");
        self.fleet.admin(words).fails(1, "");
        self.take_proposal(&self.fleet.dir)
    }

    fn approve_in(&self, dir: &Path) -> Outcome {
        run_in(dir, "admin pull");
        run_in(dir, &format!("admin approve {} --yes", self.path("next.json")))
    }

    fn together(&self, words: &str) -> Outcome {
        self.propose(words);
        self.approve_in(&self.second)
    }

    async fn is_greeted_by_b(&self, own: &Credentials) -> bool {
        let Operator { map, layout, .. } = self.fleet.operator();
        let tls = tokio_rustls::TlsConnector::from(
            peer_client(own, &Trust::load([layout.ca()]).unwrap(), "b").unwrap(),
        );
        let socket = tokio::net::TcpStream::connect(&map.nodes[1].address).await.unwrap();
        match tls.connect(ServerName::try_from("localhost").unwrap(), socket).await {
            Ok(mut stream) => stream.read_u8().await.is_ok(),
            Err(_) => false,
        }
    }
}

async fn assert_refused(caller: &App, path: &str, body: &impl serde::Serialize, why: &str) {
    let reply = caller.send(&Request::post(path, serde_json::to_vec(body).unwrap())).await.unwrap();
    let said = reply.success().map(drop).unwrap_err().to_string();
    assert!(said.contains(why), "expected {why:?} in {said:?}");
}

#[tokio::test]
async fn a_node_obeys_no_one_operator_although_that_one_has_the_cas_key() {
    let net = Guarded::start().await;
    let (one, before) = (net.holder("one"), net.fleet.report("b").await.revision);
    let (caller, fake) = (net.at_b(one.clone()), net.forged(Role::Operator, "two").credentials().unwrap());
    let refuses = async |update: Update, why| assert_refused(&caller, CONFIGURATION_PATH, &update, why).await;

    let Proposal::Change { edition, files } = net.propose("enrol r --node b") else { panic!() };
    for edition in [edition.approved_by(&one).unwrap(), edition.approved_by(&fake).unwrap(), edition.clone()]
    {
        refuses(Update::shared(vec![edition], files.clone()), "lacks 1").await;
    }
    assert!(edition.approved_by(&net.holder("p")).is_err());

    let outside = Authority::create("outside").unwrap();
    let request = SigningRequest::from_pem(&read_to_string(net.path("two.csr")).unwrap()).unwrap();
    write(net.path("outside.pem"), outside.sign(&request, &[]).unwrap()).unwrap();
    std::fs::copy(net.path("two.key"), net.path("outside.key")).unwrap();
    let approved = edition.approved_by(&net.holder("outside")).unwrap();
    refuses(Update::shared(vec![approved], files), "not from a trusted CA").await;

    let last = Vec::from_iter(net.fleet.operator().layout.editions().unwrap().in_force);
    let enrolled = vec![Application { name: "r".into(), node: "b".into(), ..Default::default() }];
    let delta = Delta::sign(&one, &last[0], Vec::new(), (enrolled, BTreeMap::new()), Default::default());
    assert_refused(&caller, DELTAS_PATH, &[delta.unwrap()], "lacks 1").await;
    let of_operator = Revocations { certs: [net.holder("two").identity.key_id].into(), ..Default::default() };
    let of_application = Revocations { applications: [("q".into(), 1)].into(), ..Default::default() };
    for edition in [
        Edition::revoking_alone(&one, Vec::new(), of_operator),
        Edition::sign(&one, &last, Vec::new(), &BTreeMap::new(), of_application),
    ] {
        refuses(Update::shared(vec![edition.unwrap()], []), "lacks 1").await;
    }

    let settings =
        read_to_string(net.fleet.folder("b").join("node.toml")).unwrap() + "[server]\nthreads = 2\n";
    refuses(Update { settings: Some(settings), ..Default::default() }, "node.toml has not been approved")
        .await;
    let node = net.forged(Role::Node, "b");
    let cert = Update { cert: Some(node.cert), ..Default::default() };
    refuses(Update { key: Some(node.key.to_string()), ..cert.clone() }, "no private key").await;
    refuses(cert, "certificate has not been approved").await;

    for path in [THAW_PATH, TAKE_OVER_PATH] {
        assert_refused(&caller, path, &(), "needs approval").await;
    }
    let ticket = caller.send(&Request::get(ORDER_PATH)).await.unwrap().json().unwrap();
    for (until_unix_s, second, why) in [
        (i64::MAX, &fake, "lacks 1"),
        (i64::MAX, &net.holder("outside"), "lacks 1"),
        (0, &net.holder("two"), "expired"),
    ] {
        let terms = Terms { until_unix_s, machines: [("b".into(), (ticket, Act::TakeOver))].into() };
        let order = Order::sign(&one, &terms).unwrap().approved_by(second).unwrap();
        assert_refused(&caller, ORDER_PATH, &order, why).await;
    }

    assert_eq!(net.at_b(fake).send(&Request::get(STATUS_PATH)).await.unwrap().status, 401);
    let forged = net.forged(Role::Application, "q").credentials().unwrap();
    assert_eq!(net.status_at_b(forged).await, 401);
    assert_eq!(net.status_at_b(net.holder("q")).await, 200);
    let [cert, key] = ["node.pem", "node.key"].map(|file| net.fleet.folder("c").join(file));
    assert!(net.is_greeted_by_b(&Credentials::load(&cert, &key).unwrap()).await);
    assert!(!net.is_greeted_by_b(&net.forged(Role::Node, "c").credentials().unwrap()).await);
    assert_eq!(net.fleet.report("b").await.revision, before);
}

#[tokio::test]
async fn a_name_that_one_operator_revoked_comes_back_only_with_a_new_approved_key() {
    let net = Guarded::start().await;
    let old = net.holder("q");
    run_in(&net.second, "admin revoke q").succeeds();
    assert_eq!(net.status_at_b(old.clone()).await, 401);
    net.fleet.settle().await;
    let trail = net.events_at_b();
    assert!(trail.lines().any(|line| line.contains("revoke application") && line.contains("two")), "{trail}");

    net.together("enrol q --node b").succeeds();
    ["q.pem", "q.key"].into_iter().for_each(|file| std::fs::remove_file(net.path(file)).unwrap());
    net.together(&net.signing("q", Role::Application)).succeeds();
    assert_eq!(net.status_at_b(net.holder("q")).await, 200);
    assert_eq!(net.status_at_b(old.clone()).await, 401);
    assert_eq!(net.fleet.report("b").await.revision.editions.len(), 1);
}

#[tokio::test]
async fn a_running_machine_leaves_once_that_is_approved() {
    let net = Guarded::start().await;
    for words in ["remove-standby a", "retire-node d"] {
        assert!(net.together(words).succeeds().stdout.contains("Audit trail"));
    }
}

#[tokio::test]
async fn two_operators_change_settings_machines_and_the_rule_itself() {
    let mut net = Guarded::start().await;
    let path = net.fleet.operator().layout.node("b").config();
    write(&path, read_to_string(&path).unwrap() + "[server]\nrequests_in_flight = 777\n").unwrap();
    assert!(net.together("sync").succeeds().stdout.contains("server requests_in_flight: 777"));
    assert!(read_to_string(net.fleet.folder("b").join("node.toml")).unwrap().contains("= 777"));

    net.together("move q --node c").fails(1, "keybraid admin approve");
    net.take_proposal(&net.second);
    net.approve_in(&net.fleet.dir).succeeds();

    net.fleet.kill(&["d"]);
    net.together("replace d").succeeds();
    std::fs::remove_dir_all(net.fleet.folder("d")).unwrap();
    copy_folder(&net.second.join("nodes/d"), &net.fleet.folder("d"));
    std::fs::remove_file(net.path("d.pem")).unwrap();
    net.together(&net.signing("d", Role::Node)).fails(1, "not updated");
    copy_folder(&net.second.join("nodes/d/."), &net.fleet.folder("d"));
    write(net.fleet.folder("d").join("storage.key"), format!("{:064x}", rand::random::<u128>())).unwrap();
    net.fleet.revive(&["d"]);
    until("d is back", async || run_in(&net.second, "admin sync").code == Some(0)).await;

    net.fleet.admin("pull").succeeds();
    net.fleet.kill(&["a", "a.standby", "b", "c", "d"]);
    net.fleet.revive_and_wait(&["a"]).await;
    let is_active = async || net.fleet.report("a").await.status.machine.role == keybraid_core::Role::Active;
    net.propose("take-over a");
    assert!(!is_active().await);
    net.approve_in(&net.second).succeeds();
    until("a is active", is_active).await;
    net.approve_in(&net.second).fails(1, "been used");
    net.fleet.revive_and_wait(&["a.standby", "b", "c", "d"]).await;
    net.approve_in(&net.second).fails(2, "is running");

    until("all are back", async || net.fleet.admin("sync").code == Some(0)).await;
    net.fleet.admin("renew").fails(2, "must make its own key");
    let exported = net.fleet.admin("export").stdout;
    let plain =
        exported.lines().filter(|line| !line.starts_with("approvals") && !line.starts_with("operators"));
    write(net.path("plain.toml"), Vec::from_iter(plain).join("\n")).unwrap();
    net.together(&format!("apply {}", net.path("plain.toml"))).succeeds();
    run_in(&net.second, "admin enrol r --node b").succeeds();
}

#[tokio::test]
async fn a_machine_that_was_off_hears_of_any_number_of_one_operators_revocations() {
    let mut net = Guarded::start().await;
    let names = Vec::from_iter((0..keybraid_config::MAX_EDITIONS).map(|n| format!("app{n}")));
    let lines = String::from_iter(names.iter().map(|name| format!("enrol {name} --node c\n")));
    write(net.path("batch"), lines).unwrap();
    net.together(&format!("batch {}", net.path("batch"))).succeeds();
    net.fleet.kill(&["b"]);
    for name in names.iter().map(String::as_str).chain(["q"]) {
        run_in(&net.second, &format!("admin revoke {name}")).fails(1, "not updated: node \"b\"");
    }
    net.fleet.revive(&["b"]);
    until("b refuses q", async || net.status_at_b(net.holder("q")).await == 401).await;
    net.together("cap p 100000").succeeds();
    assert_eq!(net.fleet.report("b").await.revision.editions.len(), 1);
}

#[tokio::test]
async fn a_stolen_key_cannot_hold_up_its_own_revocation_and_an_approver_sees_what_is_undone() {
    let net = Guarded::start().await;
    let (thief, third) = (net.holder("three"), net.directory_for("three"));
    let revoked =
        Revocations { applications: [("".into(), 1), ("q".into(), 1)].into(), ..Default::default() };
    let edition = Edition::revoking_alone(&thief, Vec::new(), revoked).unwrap();
    let body = serde_json::to_vec(&Update::shared(vec![edition], [])).unwrap();
    net.at_b(thief).send(&Request::post(CONFIGURATION_PATH, body)).await.unwrap();
    for machine in ["a", "a.standby", "b", "c", "d"] {
        until("it has spread", async || net.fleet.report(machine).await.revision.editions.len() == 2).await;
    }

    net.propose(&format!("revoke-cert {}", net.path("three.pem")));
    net.approve_in(&third).fails(2, "whose certificates it leaves good");
    assert!(net.approve_in(&net.second).stdout.contains("In force"));
    assert_eq!(net.at_b(net.holder("three")).send(&Request::get(STATUS_PATH)).await.unwrap().status, 401);
    assert_eq!(net.status_at_b(net.holder("q")).await, 401);

    let shown = net.together("pull --revoked-operator drop").stdout;
    assert!(shown.contains("! undo the revocation of application \"q\""), "{shown}");
    assert_eq!(net.status_at_b(net.holder("q")).await, 200);
}

#[tokio::test]
async fn the_rule_waits_for_every_machine_and_then_takes_as_many_operators_as_it_says() {
    let mut net = Guarded::prepare(3).await;
    net.fleet.kill(&["d"]);
    net.fleet.admin(&net.applying()).fails(2, "must reach every machine");
    net.fleet.revive_and_wait(&["d"]).await;
    net.fleet.admin(&net.applying()).fails(2, "storage.key");
    net.turn_on();

    let (third, before) = (net.directory_for("three"), net.fleet.report("b").await.revision);
    assert_eq!(net.together("enrol r --node b").code, Some(1));
    let Proposal::Change { edition, files } = net.take_proposal(&net.second) else { panic!() };
    let update = Update::shared(vec![edition], files);
    assert_refused(&net.at_b(net.holder("one")), CONFIGURATION_PATH, &update, "lacks 1").await;
    net.approve_in(&net.second).fails(2, "has signed it already");
    net.approve_in(&third).succeeds();
    assert_eq!(net.fleet.report("b").await.revision.edition, before.edition + 1);
    let trail = net.events_at_b();
    for name in ["two", "three"] {
        assert!(trail.lines().any(|line| line.contains("approved") && line.contains(name)), "{trail}");
    }
}

#[tokio::test]
async fn no_directory_takes_an_unapproved_change_from_one_machine() {
    let mut net = Guarded::start().await;
    let Proposal::Change { edition, files } = net.propose("enrol r --node b") else { panic!() };
    net.fleet.kill(&["d"]);
    let files = files.into_iter().map(|(file, text)| (file.name(), text));
    for (name, text) in files.chain([(keybraid_config::EDITION_FILE, edition.to_text())]) {
        write(net.fleet.folder("d").join(name), text).unwrap();
    }
    net.fleet.revive(&["d"]);
    assert_eq!(net.fleet.report("d").await.revision.edition, edition.number());
    run_in(&net.second, "admin pull").fails(1, "not updated: node \"d\"");
    assert!(!read_to_string(net.second.join("applications.jsonl")).unwrap().contains("\"r\""));
}

#[tokio::test]
async fn approved_changes_that_race_are_settled_by_a_third_and_one_operator_can_revoke_meanwhile() {
    let mut net = Guarded::start().await;
    let third = net.directory_for("three");
    let sides = [("r", &net.second, &["c", "d"][..]), ("s", &third, &["a", "a.standby", "b"])];
    for (name, ..) in sides {
        net.propose(&format!("enrol {name} --node b"));
        rename(net.path("next.json"), net.path(name)).unwrap();
    }
    let mut off = &[][..];
    for (name, dir, next) in sides {
        net.fleet.kill(next);
        net.fleet.revive_and_wait(std::mem::replace(&mut off, next)).await;
        run_in(dir, &format!("admin approve {} --yes", net.path(name))).fails(1, "not updated");
    }
    net.fleet.revive_and_wait(off).await;

    net.fleet.admin("pull").fails(1, "");
    net.take_proposal(&net.fleet.dir);
    net.fleet.admin("revoke q").succeeds();
    net.approve_in(&third).succeeds();
    let [b, c] = [net.fleet.report("b").await.revision, net.fleet.report("c").await.revision];
    assert_eq!(b.editions[0], c.editions[0]);
    assert_eq!(net.status_at_b(net.holder("q")).await, 401);
}

#[tokio::test]
async fn one_operator_cannot_crowd_out_anothers_revocation() {
    let mut net = Guarded::start().await;
    net.fleet.kill(&["b"]);
    let (thief, operator) = (net.holder("three"), net.fleet.operator());
    let revoke_at_all = async |name: String| {
        let revoked = Revocations { applications: [(name, 1)].into(), ..Default::default() };
        let edition = Edition::revoking_alone(&thief, Vec::new(), revoked).unwrap();
        let request = Request::post(
            CONFIGURATION_PATH,
            serde_json::to_vec(&Update::shared(vec![edition], [])).unwrap(),
        );
        futures_util::future::join_all(operator.map.machines().map(|it| operator.call_machine(it, &request)))
            .await
    };
    for number in 0..keybraid_config::MAX_EDITIONS {
        revoke_at_all(format!("nobody{number}")).await;
    }
    assert!(net.fleet.report("c").await.revision.editions.len() > keybraid_config::MAX_EDITIONS);
    run_in(&net.second, "admin revoke q").fails(1, "not updated: node \"b\"");
    net.fleet.revive(&["b"]);
    until("b refuses q", async || net.status_at_b(net.holder("q")).await == 401).await;
}

#[tokio::test]
async fn a_directory_that_has_missed_a_change_can_still_revoke() {
    let net = Guarded::start().await;
    net.together("cap p 100000").succeeds();
    net.fleet.admin("revoke q").fails(1, "has missed changes");
    assert_eq!(net.status_at_b(net.holder("q")).await, 401);
}

/// L673.
#[tokio::test]
async fn finalise_is_not_approved_if_a_router_has_called_by_skip_since_it_was_proposed() {
    let mut net = Guarded::prepare_on(Fleet::start_after(NETWORK, undo_finalise).await, 2);
    net.turn_on();
    net.propose("finalise");
    net.fleet.kill(&["b"]);
    plant_skip_call(&net.fleet.folder("b"), "q").await;
    net.fleet.revive(&["b"]);
    net.fleet.settle().await;

    let revision = net.fleet.report("b").await.revision;
    net.approve_in(&net.second).fails(2, "\"q\" could no longer call by SKIP");
    assert_eq!(net.fleet.report("b").await.revision, revision);

    net.together("finalise").succeeds();
    assert_ne!(net.fleet.report("b").await.revision, revision);
    assert_eq!(final_status(&net.at_b(net.holder("q")), &Request::get("/capabilities")).await, 200);
}
