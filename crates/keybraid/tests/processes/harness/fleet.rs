//! A network in which each machine has a loopback address and a folder of its own, so that it learns of a
//! change only over the network.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};

use keybraid_client::Client;
use keybraid_cluster::{Layout, Operator};
use keybraid_config::admin_api::StatusReport;
use keybraid_model::Network;

use super::*;

/// The bundle of the one link simulator.
pub const SIMULATOR: &str = "links/127.0.0.1";

pub struct Fleet {
    pub dir: PathBuf,
    /// By machine, or as [`SIMULATOR`].
    pub processes: BTreeMap<String, Daemon>,
    hosts: u8,
    _ports: UdpSocket,
    scratch: Scratch,
}

impl Fleet {
    /// Returns once `status` finds nothing wrong.
    pub async fn start(network: &str) -> Self {
        Self::start_after(network, |_| ()).await
    }

    /// `amend` is given the operator's directory before any machine is installed.
    pub async fn start_after(network: &str, amend: impl FnOnce(&Path)) -> Self {
        let mut network = Network::parse(network, "test.toml").unwrap();
        let scratch = Scratch::for_network(&network);
        let (dir, file) = (scratch.path().join("operator"), scratch.path().join("network.toml"));
        let mut fleet = Self { dir, processes: BTreeMap::new(), hosts: 1, _ports: claim_ports(), scratch };
        for node in &mut network.nodes {
            node.host = Some(fleet.new_host());
            node.standby_host = node.standby.then(|| fleet.new_host());
        }
        std::fs::write(&file, network.to_toml()).unwrap();
        let base = fleet._ports.local_addr().unwrap().port();
        let bundle = format!("bundle {} --link-hosts 127.0.0.1 --base-port {base}", file.display());
        run_in(&fleet.dir, &bundle).succeeds();
        amend(&fleet.dir);
        let (map, dir) = (fleet.operator().map, fleet.dir.clone());
        fleet.install(&dir, SIMULATOR);
        map.machines().for_each(|machine| fleet.install(&dir, &map.machine_name(machine)));
        fleet.settle().await;
        fleet
    }

    pub fn new_host(&mut self) -> String {
        self.hosts += 1;
        format!("127.0.0.{}", self.hosts)
    }

    pub async fn settle(&self) {
        let status = async || Some(run_in(&self.dir, "status --seconds 1")).map(|it| (it.code, it.stdout));
        eventually(async || status().await.filter(|(code, _)| *code != Some(0)).map_or(Ok(()), Err)).await;
    }

    pub fn operator(&self) -> Operator {
        Operator::open(&self.dir).unwrap()
    }

    pub fn admin(&self, words: &str) -> Outcome {
        run_in(&self.dir, &format!("admin {words}"))
    }

    /// A second operator's copy of the directory.
    pub fn copy(&self) -> PathBuf {
        let copy = self.folder("copy");
        copy_folder(&self.dir, &copy);
        copy
    }

    pub fn folder(&self, machine: &str) -> PathBuf {
        self.scratch.path().join(machine.replace('/', "-"))
    }

    /// Copies a bundle from this directory to a machine with an empty disk, and starts it.
    pub fn install(&mut self, dir: &Path, machine: &str) {
        self.kill(&[machine]);
        let _ = std::fs::remove_dir_all(self.folder(machine));
        let bundle = if machine == SIMULATOR { dir.join(machine) } else { dir.join("nodes").join(machine) };
        copy_folder(&bundle, &self.folder(machine));
        self.revive(&[machine]);
    }

    pub fn kill(&mut self, machines: &[&str]) {
        machines.iter().for_each(|machine| drop(self.processes.remove(*machine)));
    }

    pub fn revive(&mut self, machines: &[&str]) {
        for &machine in machines {
            let command = if machine == SIMULATOR { "links" } else { "node" };
            let config = self.folder(machine).join(format!("{command}.toml"));
            let words = [KEYBRAID, command, "--config", config.to_str().unwrap()];
            self.processes.insert(machine.into(), Daemon::start(&words, &config.with_extension("log")));
        }
    }

    /// Starts those that do not run, and waits for all to answer.
    pub async fn revive_and_wait(&mut self, machines: &[&str]) {
        self.revive(&Vec::from_iter(machines.iter().copied().filter(|it| !self.processes.contains_key(*it))));
        for machine in machines {
            self.report(machine).await;
        }
    }

    /// Waits for the machine to answer.
    pub async fn report(&self, machine: &str) -> StatusReport {
        let operator = self.operator();
        eventually(async || operator.machine_status(operator.map.machine_named(machine)?).await).await
    }

    /// An application that calls this one machine.
    pub fn app_at(&self, name: &str, machine: &str) -> App {
        let Operator { layout, map, .. } = self.operator();
        let machine = map.machine_named(machine).unwrap();
        let url = map.nodes[machine.node.index()].url_of(machine.side).unwrap();
        App::calling(url, &layout, layout.application(name).read().unwrap().credentials().unwrap())
    }
}

/// For every machine of the application's node, as this directory has them now.
pub fn client_in(dir: &Path, name: &str) -> Client {
    let (operator, own) = (Operator::open(dir).unwrap(), Layout::new(dir).unwrap().application(name));
    let home =
        operator.applications().unwrap().unwrap().into_iter().find(|app| app.name == name).unwrap().node;
    let node = operator.map.nodes.iter().find(|node| node.name == home).unwrap();
    let urls = Vec::from_iter(node.sides().filter_map(|side| node.url_of(side))).join(",");
    Client::open(&urls, operator.layout.ca(), own.cert, own.key).unwrap().with_deadline(PATIENCE)
}
