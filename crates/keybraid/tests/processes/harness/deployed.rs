//! Bundles, copied out and run as they would be on separate machines.

use std::net::{TcpListener, UdpSocket};
use std::path::PathBuf;

use super::{Daemon, KEYBRAID, SMALL, Scratch, copy_folder, run_in, until};

pub const PORTS_NEEDED: u16 = 13;

/// The ports from this socket's on are free. They are below those of `up`, and claimed in the same way.
pub fn claim_ports() -> UdpSocket {
    let claim = |base: u16| {
        let held = UdpSocket::bind(("127.0.0.1", base)).ok()?;
        (base..base + PORTS_NEEDED).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok()).then_some(held)
    };
    (10_100..11_000).step_by(PORTS_NEEDED.into()).find_map(claim).unwrap()
}

/// A network made by `keybraid bundle`, whose every "machine" is a folder on this one.
pub struct Deployed {
    pub dir: PathBuf,
    _ports: UdpSocket,
    scratch: Scratch,
}

impl Deployed {
    pub fn bundle() -> Self {
        Self::bundle_in(Scratch::new())
    }

    pub fn bundle_in(scratch: Scratch) -> Self {
        let ports = claim_ports();
        let base = ports.local_addr().unwrap().port();
        let (network, dir) = (scratch.path().join("network.toml"), scratch.path().join("operator"));
        std::fs::write(&network, SMALL).unwrap();
        run_in(&dir, &format!("bundle {} --hosts 127.0.0.1 --base-port {base}", network.display()))
            .succeeds();
        Self { dir, _ports: ports, scratch }
    }

    /// Installs each bundle that `bundles.tsv` lists, as a deployment script would.
    pub fn start_all(&self) -> Vec<Daemon> {
        self.listed().iter().map(|[_host, command, folder]| self.install(command, folder)).collect()
    }

    /// Each bundle's host, command and folder.
    pub fn listed(&self) -> Vec<[String; 3]> {
        let list = std::fs::read_to_string(self.dir.join("bundles.tsv")).unwrap();
        let fields = |line: &str| line.split('\t').map(String::from).collect::<Vec<_>>().try_into().unwrap();
        list.lines().map(fields).collect()
    }

    /// Copies a bundle out to a machine with an empty disk, and starts it.
    pub fn install(&self, command: &str, folder: &str) -> Daemon {
        let _ = std::fs::remove_dir_all(self.machine(folder));
        copy_folder(&self.dir.join(folder), &self.machine(folder));
        self.start(command, folder)
    }

    /// Returns once every process is running, and agrees with the directory.
    pub async fn sync(&self) {
        until("all take the changes", async || run_in(&self.dir, "admin sync").code == Some(0)).await;
    }

    pub fn machine(&self, folder: &str) -> PathBuf {
        self.scratch.path().join(folder.replace('/', "-"))
    }

    pub fn start(&self, command: &str, folder: &str) -> Daemon {
        let config = self.machine(folder).join(format!("{command}.toml"));
        Daemon::start(
            &[KEYBRAID, command, "--config", config.to_str().unwrap()],
            &config.with_extension("log"),
        )
    }
}
