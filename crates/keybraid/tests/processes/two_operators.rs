//! Two operators make random changes from two copies of the directory, under load, and some of their commands
//! are killed halfway. No key is lost, no ID goes back and no revocation is undone.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keybraid_cluster::{Layout, Operator};
use keybraid_etsi::{Key, Request};
use keybraid_tls::{Credentials, Identity};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::harness::*;

const NETWORK: &str = "
node = [
  { name = 'a', apps = ['p', 'q'], standby = true }, { name = 'b', apps = ['r'], standby = true },
  { name = 'c', apps = ['s'] },
  { name = 'd', apps = ['v0', 'v1', 'v2', 'v3'] }, { name = 'e' },
]
link = [
  { ends = ['a', 'b'], kbps = 200 }, { ends = ['b', 'c'], kbps = 200 }, { ends = ['c', 'd'], kbps = 200 },
  { ends = ['d', 'e'], kbps = 200 }, { ends = ['e', 'a'], kbps = 200 }, { ends = ['a', 'c'], kbps = 200 },
]";
const NODES: [&str; 5] = ["a", "b", "c", "d", "e"];
const PAIRS: [[&str; 2]; 4] = [["p", "q"], ["q", "r"], ["r", "s"], ["s", "p"]];
const ROUNDS: usize = 8;

/// An application with its first certificate, which tries every machine that there has ever been.
struct Roamer {
    own: Credentials,
    layout: Layout,
}

impl Roamer {
    fn new(dir: &Path, name: &str) -> Self {
        let layout = Layout::new(dir).unwrap();
        Self { own: layout.application(name).read().unwrap().credentials().unwrap(), layout }
    }

    fn at_each(&self, urls: &Urls) -> Vec<App> {
        urls.lock().unwrap().iter().map(|url| App::calling(url, &self.layout, self.own.clone())).collect()
    }
}

type Urls = std::sync::Mutex<std::collections::BTreeSet<String>>;

/// Until told to stop, takes keys from whichever machine gives them. Returns them all, uncollected.
async fn take_keys(master: &Roamer, slave: &str, urls: &Urls, stop: &AtomicBool) -> Vec<Key> {
    let mut keys: Vec<Key> = Vec::new();
    while !stop.load(Ordering::SeqCst) {
        for app in master.at_each(urls) {
            for key in app.enc_keys(slave).await.into_iter().flat_map(|reply| reply.keys) {
                let last = keys.last().map(|last| last.id);
                assert!(last < Some(key.id), "{} got {} for {slave} after {last:?}", app.name, key.id);
                keys.push(key);
            }
        }
        sleep(Duration::from_millis(150)).await;
    }
    keys
}

/// Returns the exit code, or `None` if it was killed.
async fn admin(dir: &Path, words: &str, limit: Duration) -> Option<i32> {
    admin_output(dir, words, limit).await?.status.code()
}

async fn admin_output(dir: &Path, words: &str, limit: Duration) -> Option<Output> {
    let mut command = Command::new(KEYBRAID);
    command.args(["admin", "--dir"]).arg(dir).args(words.split(' ')).stdin(Stdio::null()).kill_on_drop(true);
    let output = timeout(limit, command.output()).await.ok().map(Result::unwrap);
    let said = output.as_ref().map(|output| String::from_utf8_lossy(&output.stderr));
    println!("{}: {words}: {said:?}", dir.file_name().unwrap().display());
    output
}

/// A change that may be refused, but must do no harm.
fn draw(rng: &mut ChaCha8Rng, fleet: &mut Fleet) -> String {
    let (node, app) = (NODES.choose(rng).unwrap(), PAIRS.choose(rng).unwrap()[0]);
    let (victim, extra) = (rng.random_range(0..4), rng.random_range(0..3));
    let words = match rng.random_range(0..16) {
        0..4 => format!("move {app} --node {node}"),
        4 | 5 => format!("revoke v{victim}"),
        6 => format!("enrol v{victim} --node {node}"),
        7 => format!("renew --node {node}"),
        8 => format!("cap {app} {}", rng.random_range(100_000..200_000)),
        9 => format!("{} e", ["drain", "undrain"].choose(rng).unwrap()),
        10 => return format!("hand-over {}", ["a", "b"].choose(rng).unwrap()),
        11 => "remove-standby a".into(),
        12 => format!("add-standby a --host {}", fleet.new_host()),
        13 => format!("replace {}", ["a.standby", "b", "b.standby"].choose(rng).unwrap()),
        14 => format!("add-node x{extra} --link {node}=100 --host {}", fleet.new_host()),
        _ => format!("retire-node x{extra}"),
    };
    if rng.random_ratio(1, 6) { words + " --offline" } else { words }
}

/// Does what the commands ask for, until both copies agree with every machine.
async fn tidy_up(fleet: &mut Fleet, dirs: &[PathBuf; 2], urls: &Urls) {
    eventually(async || {
        let mut codes = Vec::new();
        for (dir, words) in dirs.iter().flat_map(|dir| [(dir, "pull"), (dir, "sync")]) {
            let output = admin_output(dir, words, PATIENCE).await;
            // No key is collected before the end, so waiting would not do.
            if output
                .as_ref()
                .is_some_and(|it| String::from_utf8_lossy(&it.stderr).contains("stop it, and keep"))
            {
                fleet.kill(&["a.standby"]);
            }
            codes.push(output.and_then(|it| it.status.code()));
        }
        let Operator { map, .. } = fleet.operator();
        for machine in map.machines() {
            let (name, node) = (map.machine_name(machine), &map.nodes[machine.node.index()]);
            urls.lock().unwrap().extend(node.url_of(machine.side).map(String::from));
            let is_sound = |folder: PathBuf| {
                let own = std::fs::read_to_string(folder.join("node.pem"));
                own.is_ok_and(|pem| !Identity::from_pem(&pem).unwrap().is_revoked(&map.revoked_certs))
            };
            // A race can leave neither copy with a whole bundle.
            let has_bundle = |dir: &&PathBuf| {
                let bundle = dir.join("nodes").join(&name);
                ["node.key", "storage.key"].iter().all(|key| bundle.join(key).exists()) && is_sound(bundle)
            };
            match dirs.iter().find(has_bundle) {
                _ if is_sound(fleet.folder(&name)) => {}
                Some(dir) => fleet.install(dir, &name),
                None => drop(admin(&dirs[0], &format!("replace {name}"), PATIENCE).await),
            }
        }
        let [first, second] =
            dirs.each_ref().map(|dir| std::fs::read(dir.join("edition/edition.json")).unwrap());
        (first == second && codes.iter().all(|code| *code == Some(0))).then_some(()).ok_or(codes)
    })
    .await;
}

/// The first operator reaches only two nodes, and moves `s` between them. The second then reaches only the rest.
async fn race_apart(fleet: &mut Fleet, dirs: &[PathBuf; 2], words: &str) -> Option<i32> {
    let home = |fleet: &Fleet| {
        fleet.operator().applications().unwrap().unwrap().into_iter().find(|app| app.name == "s")
    };
    let (map, few) = (fleet.operator().map, ["c", "d"]);
    let names = Vec::from_iter(map.machines().map(|machine| map.machine_name(machine)));
    let rest = Vec::from_iter(names.iter().map(String::as_str).filter(|name| !few.contains(name)));
    let to = if home(fleet).unwrap().node == "c" { "d" } else { "c" };
    fleet.kill(&rest);
    admin(&dirs[0], &format!("move s --node {to}"), PATIENCE).await;
    fleet.kill(&few);
    fleet.revive_and_wait(&rest).await;
    let code = admin(&dirs[1], words, 3 * PATIENCE).await;
    fleet.revive_and_wait(&few).await;
    // Keys are issued on both sides before anybody pulls.
    sleep(Duration::from_secs(3)).await;
    code
}

/// `last_machines` are those of nodes with no standby, which are replaced too while they run.
async fn run(seed: u64, last_machines: &[&str]) {
    let (mut fleet, mut rng) = (Fleet::start(NETWORK).await, ChaCha8Rng::seed_from_u64(seed));
    let (dirs, map) = ([fleet.dir.clone(), fleet.copy()], fleet.operator().map);
    let urls = map.machines().filter_map(|machine| map.nodes[machine.node.index()].url_of(machine.side));
    let (urls, stop) = (Urls::new(urls.map(String::from).collect()), AtomicBool::new(false));
    let pairs = PAIRS.map(|pair| pair.map(|name| Roamer::new(&dirs[0], name)));
    let victims = BTreeMap::from_iter(
        (0..4).map(|n| format!("v{n}")).map(|name| (format!("revoke {name}"), Roamer::new(&dirs[0], &name))),
    );

    let operate = async {
        let mut revoked = Vec::new();
        for _ in 0..ROUNDS {
            // Both start at once, so they often race.
            let [first, second] = [(); 2].map(|()| {
                let is_killed = rng.random_ratio(1, 3);
                let limit =
                    if is_killed { Duration::from_millis(rng.random_range(0..400)) } else { 3 * PATIENCE };
                match last_machines.choose(&mut rng).filter(|_| rng.random_ratio(1, 3)) {
                    Some(machine) => (format!("replace {machine}"), limit),
                    None => (draw(&mut rng, &mut fleet), limit),
                }
            });
            // One that is cut off would be taken for dead.
            let needs_all = last_machines.iter().any(|machine| second.0 == format!("replace {machine}"));
            let codes = match rng.random_ratio(1, 5) && !needs_all {
                true => (None, race_apart(&mut fleet, &dirs, &second.0).await),
                false => {
                    tokio::join!(admin(&dirs[0], &first.0, first.1), admin(&dirs[1], &second.0, second.1))
                }
            };
            for (words, code) in [(first.0, codes.0), (second.0, codes.1)] {
                revoked.extend(
                    victims.get(words.trim_end_matches(" --offline")).filter(|_| matches!(code, Some(0 | 1))),
                );
            }
            tidy_up(&mut fleet, &dirs, &urls).await;
            for app in revoked.iter().flat_map(|victim| victim.at_each(&urls)) {
                let status = app.send(&Request::status("p")).await.map(|reply| reply.status.as_u16());
                assert_ne!(status.ok(), Some(200), "{} is revoked", app.name);
            }
        }
        stop.store(true, Ordering::SeqCst);
    };
    let take = |pair: usize| take_keys(&pairs[pair][0], PAIRS[pair][1], &urls, &stop);
    let ((), p, q, r, s) = tokio::join!(operate, take(0), take(1), take(2), take(3));

    for ([master, slave], keys) in PAIRS.into_iter().zip([p, q, r, s]) {
        let newest = client_in(&fleet.dir, master).new_key(slave).await.unwrap();
        assert!(keys.last().is_some_and(|last| last.id < newest.id), "{master}'s IDs went back");
        let slave = client_in(&fleet.dir, slave);
        for key in keys {
            assert_eq!(slave.collect_key(master, key.id).await.unwrap().bytes, key.bytes, "from {master}");
        }
    }
}

/// `KEYBRAID_SEEDS` gives other seeds, with commas between.
#[tokio::test]
async fn random_changes_from_two_copies_lose_no_key_lower_no_id_and_undo_no_revocation() {
    for seed in std::env::var("KEYBRAID_SEEDS").unwrap_or("1,2".into()).split(',') {
        println!("seed {seed}");
        run(seed.parse().unwrap(), &[]).await;
    }
}

#[tokio::test]
async fn nor_do_they_when_they_replace_the_only_machines_of_nodes() {
    for seed in std::env::var("KEYBRAID_SEEDS").unwrap_or("1".into()).split(',') {
        println!("seed {seed}");
        run(seed.parse().unwrap(), &["c", "d", "e"]).await;
    }
}
