//! Two real proxies, and a node that gives the same key every time, which is the worst that a node could do.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use keybraid_client::{Refusal, Secret, Uuid};
use keybraid_etsi::response;
use keybraid_https::{HttpRequest, ServeLimits, Server, listen};
use keybraid_tls::{Authority, Credentials, Role, api_server};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

pub const NODE_KEY: [u8; 32] = [9; 32];
pub const KEY_ID: Uuid = Uuid::from_u128(1);
pub const ALICE: usize = 0;
pub const BOB: usize = 1;
pub const NAMES: [&str; 2] = ["alice", "bob"];

// Each rig has an address of its own, so these are free.
const NODE: u16 = 7001;
pub const ACCEPT: u16 = 7002;
pub const TAP: u16 = 7003;
pub const LISTEN: u16 = 7004;
pub const TARGET: u16 = 7005;
const MONITORS: [u16; 2] = [7006, 7007];

#[derive(Default)]
pub struct Node {
    pub is_short: AtomicBool,
    pub issued: AtomicU32,
}

pub struct Rig {
    pub ca: Authority,
    pub node: Arc<Node>,
    pub target: TcpListener,
    ip: Ipv4Addr,
    folder: TempDir,
    proxies: [Option<Child>; 2],
}

impl Rig {
    /// Alice calls Bob at that port.
    pub fn new(port: u16) -> Self {
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let (ca, node) = (Authority::create("test").unwrap(), Arc::<Node>::default());
        let own = ca.issue(Role::Node, "a", &[&ip.to_string()]).unwrap().credentials().unwrap();
        let server = Server::new(api_server(&own, &ca.trust().unwrap()).unwrap(), ServeLimits::default());
        let state = node.clone();
        tokio::spawn(server.serve(listen((ip, NODE).into()).unwrap(), move |_, request: HttpRequest| {
            let is_new = request.path().ends_with("enc_keys");
            std::future::ready(if is_new && state.is_short.load(SeqCst) {
                response::error(Refusal::Shortage)
            } else {
                state.issued.fetch_add(is_new.into(), SeqCst);
                response::keys([(KEY_ID, Secret::copy_of(&NODE_KEY))], Default::default())
            })
        }));
        let (target, folder) = (listen((ip, TARGET).into()).unwrap(), TempDir::new().unwrap());
        let mut rig = Self { ca, node, target, ip, folder, proxies: [None, None] };
        std::fs::write(rig.folder.path().join("ca.pem"), &rig.ca.pem().cert).unwrap();
        let outbound =
            format!("service = 'db'\naccept = '{ip}:{ACCEPT}'\npeer = 'bob'\nconnect = '{ip}:{port}'");
        let inbound = format!("service = 'db'\npeers = ['alice']\ntarget = '{ip}:{TARGET}'");
        let ends = [
            format!("[[outbound]]\n{outbound}"),
            format!("listen = '{ip}:{LISTEN}'\n[[inbound]]\n{inbound}"),
        ];
        for (end, rest) in ends.iter().enumerate() {
            let (name, monitor) = (NAMES[end], MONITORS[end]);
            let text = format!(
                "url = 'https://{ip}:{NODE}'\nca = 'ca.pem'\ncert = '{name}.pem'\nkey = '{name}.pem'\n\
                 monitor_listen = '{ip}:{monitor}'\nmax_age_s = 4\n{rest}\n"
            );
            std::fs::write(rig.file(end), text).unwrap();
            rig.renew(end);
            rig.restart(end);
        }
        rig
    }

    pub fn at(&self, port: u16) -> SocketAddr {
        (self.ip, port).into()
    }

    pub fn file(&self, end: usize) -> std::path::PathBuf {
        self.folder.path().join(NAMES[end]).with_extension("toml")
    }

    pub fn identity(&self, name: &str) -> Credentials {
        self.ca.issue(Role::Application, name, &[]).unwrap().credentials().unwrap()
    }

    pub fn renew(&self, end: usize) {
        let file = self.file(end).with_extension("pem");
        self.ca.issue(Role::Application, NAMES[end], &[]).unwrap().write(&file, &file).unwrap();
    }

    pub fn kill(&mut self, end: usize) {
        if let Some(mut proxy) = self.proxies[end].take() {
            proxy.kill().unwrap();
            proxy.wait().unwrap();
        }
    }

    pub fn command(&self, end: usize) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_keybraid"));
        command.args(["proxy", "--config"]).arg(self.file(end)).env("RUNTIME_DIRECTORY", self.folder.path());
        command
    }

    pub fn restart(&mut self, end: usize) {
        self.restart_as(end, self.command(end));
    }

    /// With one core, and no more open files than that.
    pub fn restart_with_files(&mut self, end: usize, files: u32) {
        let (plain, mut command) = (self.command(end), Command::new("sh"));
        let core = (0..).find(|core| rustix::thread::sched_getaffinity(None).unwrap().is_set(*core)).unwrap();
        command.arg("-c").arg(format!("ulimit -n {files} && exec taskset -c {core} \"$0\" \"$@\""));
        command.arg(plain.get_program()).args(plain.get_args());
        self.restart_as(end, command);
    }

    pub fn log(&self, end: usize) -> String {
        std::fs::read_to_string(self.file(end).with_extension("log")).unwrap_or_default()
    }

    fn restart_as(&mut self, end: usize, mut command: Command) {
        self.kill(end);
        let log =
            std::fs::File::options().create(true).append(true).open(self.file(end).with_extension("log"));
        self.proxies[end] = Some(command.stderr(log.unwrap()).spawn().unwrap());
    }

    /// Changes the file, and returns what the proxy made of it.
    pub async fn reload(&self, end: usize, old: &str, new: &str) -> String {
        let (text, report) =
            (std::fs::read_to_string(self.file(end)).unwrap(), self.folder.path().join("reload"));
        assert!(text.contains(old));
        self.metric(end, "keyed").await;
        std::fs::write(self.file(end), text.replacen(old, new, 1)).unwrap();
        let _ = std::fs::remove_file(&report);
        kill_process(Pid::from_child(self.proxies[end].as_ref().unwrap()), Signal::HUP).unwrap();
        until(async || std::fs::read_to_string(&report).ok().filter(|it| !it.is_empty())).await
    }

    /// Summed over the end's pairs.
    pub async fn metric(&self, end: usize, name: &str) -> f64 {
        let (mut socket, mut page) = (self.connect(MONITORS[end]).await, String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
        socket.read_to_string(&mut page).await.unwrap();
        let lines = page.lines().filter(|line| line.starts_with(&format!("keybraid_proxy_{name}{{")));
        lines
            .map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap())
            .reduce(|a, b| a + b)
            .unwrap()
    }

    pub async fn until_metric(&self, end: usize, name: &str, holds: impl Fn(f64) -> bool) {
        until(async || holds(self.metric(end, name).await).then_some(())).await
    }

    pub async fn rekeys(&self, count: u32) {
        for (end, before) in
            [(ALICE, self.metric(ALICE, "rekeys_total").await), (BOB, self.metric(BOB, "rekeys_total").await)]
        {
            self.until_metric(end, "rekeys_total", |now| now >= before + f64::from(count)).await;
        }
    }

    pub async fn connect(&self, port: u16) -> TcpStream {
        until(async || TcpStream::connect(self.at(port)).await.ok()).await
    }

    /// The two applications' ends of a new connection.
    pub async fn open(&self) -> [TcpStream; 2] {
        let mut near = self.connect(ACCEPT).await;
        near.write_all(b"!").await.unwrap();
        // An opening that was tried again leaves a connection that was reset.
        loop {
            let mut far = soon(self.target.accept()).await.unwrap().0;
            if soon(far.read_u8()).await.is_ok() {
                return [near, far];
            }
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for end in [ALICE, BOB] {
            self.kill(end);
            println!("{}", self.log(end));
        }
    }
}

/// The limit only keeps a failure from hanging.
pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(120), work).await.expect("it never happened")
}

pub async fn until<T>(mut look: impl AsyncFnMut() -> Option<T>) -> T {
    soon(async {
        loop {
            match look().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    })
    .await
}

pub async fn pass(from: &mut TcpStream, to: &mut TcpStream, bytes: &[u8]) {
    let mut got = vec![0; bytes.len()];
    soon(async { tokio::try_join!(from.write_all(bytes), to.read_exact(&mut got)) }).await.unwrap();
    assert!(got == bytes);
}

/// What comes before the reset. It panics at an orderly close.
pub async fn until_reset(socket: &mut TcpStream) -> Vec<u8> {
    let mut got = Vec::new();
    let error = soon(socket.read_to_end(&mut got)).await.expect_err("it was closed in order");
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    got
}
