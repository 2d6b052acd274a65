//! Networks to test, and applications to test them with.

mod application;
mod calls;
mod deployed;
mod fleet;
mod program;
mod stalls;

use std::fmt::Debug;
use std::path::Path;
use std::time::{Duration, Instant};

use keybraid_cluster::{Cluster, Layout, Operator, Options};
use keybraid_config::NodeSettings;
use keybraid_config::admin_api::{CONFIGURATION_PATH, Update};
use keybraid_core::{MachineId, NodeId, NodeStatus, Side};
use keybraid_etsi::Request;
use keybraid_model::Network;
use tempfile::TempDir;

pub use application::{App, Pair};
pub use calls::{ask_status, final_status, once_listening, once_recovered, unless_stalled};
pub use deployed::{Deployed, PORTS_NEEDED, claim_ports};
pub use fleet::{Fleet, SIMULATOR, client_in};
pub use program::{Daemon, KEYBRAID, Outcome, Up, keybraid};
pub use stalls::is_disturbed;

/// Long enough for a machine that is busy with other work.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// `alice` at `west` and `bob` at `east`, joined through `north` and through `south`.
pub const SMALL: &str = include_str!("../../../../../examples/small.toml");

/// [`SMALL`], with `alice` and `bob` enrolled so that they may call by SKIP.
pub fn small_for_skip() -> String {
    ["\"alice\"", "\"bob\""].iter().fold(SMALL.into(), |network: String, name| {
        network.replace(&format!("[{name}]"), &format!("[{{ name = {name}, refuse_single_path = true }}]"))
    })
}

/// Nodes `n0`, `n1` and so on in a line, with `alice` at the first and `bob` at the last.
pub fn chain(nodes: usize, kbps: f64) -> String {
    numbered(nodes, nodes - 1, nodes - 1, kbps)
}

/// The same in a circle, with `bob` opposite `alice`.
pub fn ring(nodes: usize, kbps: f64) -> String {
    numbered(nodes, nodes, nodes / 2, kbps)
}

fn numbered(nodes: usize, links: usize, bob_at: usize, kbps: f64) -> String {
    let node = |n| match n {
        0 => "[[node]]\nname = 'n0'\napps = ['alice']\n".into(),
        _ if n == bob_at => format!("[[node]]\nname = 'n{n}'\napps = ['bob']\n"),
        _ => format!("[[node]]\nname = 'n{n}'\n"),
    };
    let link = |n| format!("[[link]]\nends = ['n{n}', 'n{}']\nkbps = {kbps:?}\n", (n + 1) % nodes);
    (0..nodes).map(node).chain((0..links).map(link)).collect()
}

/// A cluster in a temporary directory. If the test fails, its logs are printed.
pub struct Net {
    pub cluster: Cluster,
    pub network: Network,
    dir: Scratch,
}

impl Net {
    /// Returns once every link has key.
    pub async fn start(network: &str) -> Self {
        Self::start_with(network, Options::default()).await
    }

    pub async fn start_with(network: &str, options: Options) -> Self {
        let mut net = Self::prepare(network, options);
        net.cluster.start().unwrap();
        net.cluster.wait_ready(PATIENCE).await.unwrap();
        net.cluster.wait_for_key(PATIENCE).await.unwrap();
        net
    }

    /// Starts nothing.
    pub fn prepare(network: &str, options: Options) -> Self {
        let network = Network::parse(network, "test.toml").unwrap();
        let dir = Scratch::for_network(&network);
        let cluster = Cluster::prepare(Path::new(KEYBRAID), dir.path(), &network, options).unwrap();
        Self { cluster, network, dir }
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn layout(&self) -> &Layout {
        self.cluster.layout()
    }

    pub fn id(&self, node: &str) -> NodeId {
        self.cluster.operator().unwrap().node_id(node).unwrap()
    }

    pub fn app(&self, name: &str) -> App {
        App::enrolled(self.dir(), name)
    }

    /// `alice` as master and `bob` as slave.
    pub fn pair(&self) -> Pair {
        Pair::enrolled(self.dir(), "alice", "bob")
    }

    /// The URL of an application's node, the CA, and its certificate and key. `alice` and `bob` are at
    /// the two ends of [`SMALL`].
    pub fn access(&self, app: &str) -> [String; 4] {
        let Operator { layout, map, .. } = self.cluster.operator().unwrap();
        let home = if app == "alice" { "west" } else { "east" };
        let url = map.nodes.iter().find(|node| node.name == home).unwrap().url.clone();
        let files = layout.application(app);
        let [ca, cert, key] = [layout.ca(), files.cert, files.key].map(|path| path.display().to_string());
        [url, ca, cert, key]
    }

    pub fn kill(&mut self, node: &str) {
        self.cluster.kill(self.id(node)).unwrap();
        stalls::note_fault();
    }

    /// SIGKILL, then a new process.
    pub fn restart(&mut self, node: &str) {
        self.cluster.restart(self.id(node)).unwrap();
        stalls::note_fault();
    }

    /// Waits for the node to answer.
    pub async fn status(&self, node: &str) -> NodeStatus {
        let (operator, id) = (self.cluster.operator().unwrap(), self.id(node));
        eventually(async || operator.status(id).await).await.status
    }

    /// Runs `keybraid COMMAND --dir DIR ...`, given the words separated by spaces.
    pub fn run(&self, words: &str) -> Outcome {
        run_in(self.dir(), words)
    }
}

pub async fn amend_settings(net: &Net, node: &str, change: impl FnOnce(&mut NodeSettings)) {
    let mut settings = net.cluster.settings(node).unwrap();
    change(&mut settings);
    let update = Update { settings: settings.to_text().ok(), ..Update::default() };
    let request = Request::post(CONFIGURATION_PATH, serde_json::to_vec(&update).unwrap());
    let machine = MachineId { node: net.id(node), side: Side::First };
    net.cluster.operator().unwrap().call_machine(machine, &request).await.unwrap();
}

pub fn run_in(dir: &Path, words: &str) -> Outcome {
    let mut words: Vec<&str> = words.split(' ').collect();
    words.splice(1..1, ["--dir", dir.to_str().unwrap()]);
    keybraid(&words)
}

/// A temporary directory. If the test fails, it prints the end of every log beneath it.
pub struct Scratch(TempDir);

impl Scratch {
    /// In memory. Every reply waits for a sync, so on a disk that others share any call could be refused.
    pub fn new() -> Self {
        Self::under(std::env::var_os("TMPDIR").unwrap_or("/dev/shm".into()))
    }

    /// For a test that needs over 25 MB. A container's `/dev/shm` has 64 MB, for all that run at once.
    pub fn large() -> Self {
        Self::under(std::env::temp_dir())
    }

    pub fn for_network(network: &Network) -> Self {
        let machines = network.nodes.len() + network.nodes.iter().filter(|node| node.standby).count();
        if machines > 6 { Self::large() } else { Self::new() }
    }

    fn under(parent: impl AsRef<Path>) -> Self {
        Self(TempDir::with_prefix_in("keybraid-test-", parent).unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for log in files_under(self.path()).iter().filter(|file| file.extension() == Some("log".as_ref()))
            {
                let text = std::fs::read_to_string(log).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                eprintln!("--- {}\n{}", log.display(), lines[lines.len().saturating_sub(15)..].join("\n"));
            }
        }
    }
}

pub fn files_under(folder: &Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Copies a folder's files to where there is none yet.
pub fn copy_folder(from: &Path, to: &Path) {
    assert!(std::process::Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

/// Tries until it succeeds, and fails the test with the last error after [`PATIENCE`].
///
/// It would hide a wrong answer, so an application's call takes [`once_recovered`] instead.
pub async fn eventually<T, E: Debug>(mut attempt: impl AsyncFnMut() -> Result<T, E>) -> T {
    let started = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => assert!(started.elapsed() < PATIENCE, "gave up waiting: {error:?}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Waits until `holds`, which `what` describes.
pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    eventually(async || holds().await.then_some(()).ok_or(what)).await;
}
