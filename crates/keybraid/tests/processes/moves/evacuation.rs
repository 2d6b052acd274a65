//! All of a node's applications move in one step and come back, and the client follows them.

use std::time::{Duration, Instant};

use keybraid_client::{Client, Uuid};
use keybraid_model::Network;

use crate::harness::*;

/// `alice`, who lives at `n0` or `n1`, and `bob`.
struct Stream {
    alice: Client,
    bob: Client,
    last_id: Uuid,
}

impl Stream {
    fn new(net: &Net) -> Self {
        let map = net.cluster.operator().unwrap().map;
        let urls = |at: usize| {
            Vec::from_iter(map.nodes[at].sides().filter_map(|side| map.nodes[at].url_of(side))).join(",")
        };
        let open = |name, urls: String| {
            let files = net.layout().application(name);
            Client::open(&urls, net.layout().ca(), files.cert, files.key).unwrap().with_deadline(PATIENCE)
        };
        let (alice, bob) = (open("alice", format!("{};{}", urls(0), urls(1))), open("bob", urls(2)));
        Self { alice, bob, last_id: Uuid::nil() }
    }

    async fn rekey(&mut self) {
        let key = self.alice.new_key("bob").await.unwrap();
        assert!(key.id > std::mem::replace(&mut self.last_id, key.id));
        assert_eq!(self.bob.collect_key("alice", key.id).await.unwrap().bytes, key.bytes);
    }

    /// Rekeys while the command runs, and once more. Returns what it printed.
    async fn through(&mut self, net: &Net, words: &'static str) -> String {
        let (dir, began, mut longest) = (net.dir().to_owned(), Instant::now(), Duration::ZERO);
        let command = std::thread::spawn(move || (run_in(&dir, words).succeeds(), began.elapsed()));
        let mut has_ended = false;
        while !has_ended {
            has_ended = command.is_finished();
            let asked = Instant::now();
            self.rekey().await;
            longest = longest.max(asked.elapsed());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let (said, took) = command.join().unwrap();
        println!("{words}: {took:.2?}, and the longest rekey {longest:.2?}\n{}{}", said.stdout, said.stderr);
        assert!(said.stdout.lines().chain(said.stderr.lines()).count() <= 5);
        said.stdout
    }
}

#[tokio::test]
async fn five_thousand_applications_leave_a_dead_site_and_come_back() {
    let mut network = Network::parse(&ring(5, 80.0), "ring.toml").unwrap();
    network.nodes[..2].iter_mut().for_each(|node| node.standby = true);
    let app = |n| keybraid_model::App { name: format!("app-{n}"), ..Default::default() };
    network.nodes[0].apps.extend((1..5000).map(app));
    let mut net = Net::start(&network.to_toml()).await;
    for _ in 0..4 {
        net.run("admin hand-over n0").succeeds();
    }
    let (mut stream, file) = (Stream::new(&net), net.dir().join("exported.toml"));
    stream.rekey().await;
    let waiting = stream.bob.new_key("alice").await.unwrap();
    let exported = net.run("admin export").succeeds().stdout;

    let machines = Vec::from_iter(net.cluster.operator().unwrap().machines_of(net.id("n0")));
    machines.iter().for_each(|machine| net.cluster.kill(*machine).unwrap());
    let advises = |net: &Net, advice| net.run("status --seconds 1").stdout.contains(advice);
    until("it is advised", async || advises(&net, "evacuate --stopped --to NODE n0")).await;
    assert!(stream.through(&net, "admin evacuate n0 --to n1 --stopped").await.contains("5000"));
    assert_eq!(stream.alice.collect_key("bob", waiting.id).await.unwrap().bytes, waiting.bytes);
    net.run("admin evacuate n0 --back").fails(2, "not ready");

    machines.iter().for_each(|machine| net.cluster.restart(*machine).unwrap());
    net.cluster.wait_ready(PATIENCE).await.unwrap();
    assert!(advises(&net, "evacuate n0 --back"));
    // The network's file stays as it was, and does not undo the evacuation.
    assert_eq!(net.run("admin export").succeeds().stdout, exported);
    std::fs::write(&file, exported).unwrap();
    assert!(net.run(&format!("admin apply {}", file.display())).succeeds().stdout.contains("Changes: 0."));
    for words in ["admin evacuate n0 --back", "admin evacuate n0 --to n1", "admin evacuate n0 --back"] {
        assert!(stream.through(&net, words).await.contains("5000"));
    }
    assert!(!advises(&net, "evacuate"));
}

#[tokio::test]
async fn only_those_that_were_evacuated_come_back_and_a_silent_node_needs_the_operators_word() {
    let mut net = Net::start(&ring(5, 80.0)).await;
    net.run("admin enrol carol --node n0 --recovery n3").succeeds();
    net.run("admin enrol dave --node n1 --recovery n1").fails(2, "other than its own");
    net.run("admin enrol dave --node n1 --recovery nowhere").fails(2, "nowhere");
    for change in
        ["enrol dave --node n1", "evacuate n0 --to n1", "move carol --node n4", "evacuate n1 --to n3"]
    {
        net.run(&format!("admin {change}")).succeeds();
    }
    net.run("admin evacuate n0 --back").succeeds();
    let all = net.cluster.operator().unwrap().applications().unwrap().unwrap();
    let homes = Vec::from_iter(all.iter().map(|app| (&*app.name, &*app.node)));
    assert_eq!(homes, [("alice", "n0"), ("bob", "n2"), ("carol", "n4"), ("dave", "n3")]);

    // Her recovery site may have served her during any stay.
    assert!(all[2].moved_from.iter().map(|stay| &stay.node).eq(["n0", "n3", "n1", "n3"]));

    let mut pair = net.pair();
    pair.rekey().await;
    net.kill("n0");
    net.run("admin evacuate n0 --to n1").fails(1, "--stopped");
    pair.master = net.app("alice");
    assert_eq!(pair.master.enc_keys_status("bob").await, Some(503));
    net.run("admin evacuate n0 --to n1 --stopped").succeeds();
    pair.rekey().await;
}

/// Kills `n0`. Returns `carol` as a caller of its recovery node `n3`, `dave` as one of `n2`, and the keys that wait for him.
async fn lose_a_site() -> (Net, [Client; 2], Vec<keybraid_client::Key>) {
    let mut network = Network::parse(&ring(5, 200.0), "ring.toml").unwrap();
    let app = |name: &str| keybraid_model::App {
        name: name.into(),
        recovery: Some("n3".into()),
        ..Default::default()
    };
    network.nodes[0].apps.extend(["carol", "dave"].map(app));
    let mut net = Net::start(&network.to_toml()).await;
    let map = net.cluster.operator().unwrap().map;
    let [carol, recovered, dave] = [("carol", 0), ("carol", 3), ("dave", 2)].map(|(name, at): (_, usize)| {
        let (files, node) = (net.layout().application(name), &map.nodes[at]);
        let url = node.sides().find_map(|side| node.url_of(side)).unwrap();
        Client::open(url, net.layout().ca(), files.cert, files.key).unwrap().with_deadline(PATIENCE)
    });
    let mut waiting = Vec::new();
    for _ in 0..40 {
        waiting.push(carol.new_key("dave").await.unwrap());
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    net.kill("n0");
    (net, [recovered, dave], waiting)
}

fn evacuate_beyond_the_recovery_node(net: &Net) {
    let said = net.run("admin evacuate n0 --to n2 --stopped").succeeds().stdout;
    assert!(said.contains("to \"n2\": 1.") && said.contains("recovery node, \"n3\": 2."), "{said}");
    net.run("admin evacuate n3 --to n2").fails(1, "not updated: node \"n0\"");
}

#[tokio::test]
async fn keys_within_a_lost_site_are_collected_beyond_its_recovery_node_after_it_is_retired() {
    let (net, [recovered, dave], waiting) = lose_a_site().await;
    recovered.new_key("dave").await.unwrap();
    evacuate_beyond_the_recovery_node(&net);
    for (is_retired, keys) in [false, true].into_iter().zip(waiting.chunks(20)) {
        if is_retired {
            net.run("admin retire-node n0").succeeds();
        }
        for key in keys {
            assert_eq!(dave.collect_key("carol", key.id).await.unwrap().bytes, key.bytes);
        }
    }
}

#[tokio::test]
async fn no_node_leaves_with_the_last_wraps_or_pads_of_a_lost_site() {
    let (net, [recovered, dave], waiting) = lose_a_site().await;
    recovered.status("dave").await.unwrap();
    evacuate_beyond_the_recovery_node(&net);
    // So `n3` has the wraps by now.
    assert_eq!(dave.collect_key("carol", waiting[0].id).await.unwrap().bytes, waiting[0].bytes);
    net.run("admin replace n3").fails(2, "shares with \"n0\"");
    net.run("admin retire-node n0").succeeds();
    let mut network = Network::parse(&net.run("admin export").stdout, "export").unwrap();
    network.nodes.iter_mut().flat_map(|node| &mut node.apps).for_each(|app| app.recovery = None);
    // So that both keepers still reach `n2`.
    let place = |name| network.nodes.iter().position(|node| node.name == name).unwrap() as u16;
    let ends = ["n2", "n4"].map(place).map(keybraid_core::NodeId);
    network.links.push(keybraid_model::Link { ends, ..network.links[0].clone() });
    let file = net.layout().root().join("without-recovery.toml");
    std::fs::write(&file, network.to_toml()).unwrap();
    net.run(&format!("admin apply {}", file.display())).succeeds();
    for words in ["retire-node n3", "replace n3", "retire-node n1", "replace n4"] {
        net.run(&format!("admin {words}")).fails(2, "keys that \"n0\" issued");
    }
    for key in &waiting[1..] {
        assert_eq!(dave.collect_key("carol", key.id).await.unwrap().bytes, key.bytes);
    }
}
