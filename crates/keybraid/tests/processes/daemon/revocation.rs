//! A revocation holds once the node has verified it, whatever becomes of the rest of the change.

use std::path::Path;
use std::process::Command;

use keybraid_config::{Editions, SharedFile};

use super::*;
use crate::harness::{Daemon, Deployed, ask_status, run_in, until};

const WEST: &str = "nodes/west";

/// `west` runs alone from a folder of its own, so it hears only what it is sent.
struct West {
    deployed: Deployed,
    process: Option<Daemon>,
    alice: App,
}

impl West {
    async fn start() -> Self {
        let deployed = Deployed::bundle();
        let (process, alice) = (Some(deployed.install("node", WEST)), App::enrolled(&deployed.dir, "alice"));
        let west = Self { deployed, process, alice };
        assert!(west.admits_alice().await);
        west
    }

    fn restart(&mut self) {
        self.process = None;
        self.process = Some(self.deployed.start("node", WEST));
    }

    async fn admits_alice(&self) -> bool {
        ask_status(&self.alice, "bob").await.unwrap().status != 401
    }

    /// What `admin` would send after this change.
    fn update_for(&self, change: &str) -> Update {
        run_in(&self.deployed.dir, &format!("admin --offline {change}")).succeeds();
        let folder = self.deployed.dir.join("edition");
        let read = |file: SharedFile| (file, std::fs::read_to_string(folder.join(file.name())).unwrap());
        Update::shared(
            Editions::read(&folder).unwrap().in_force.into_iter().collect(),
            SharedFile::ALL.map(read),
        )
    }

    fn post(&self, update: &Update) -> tokio::task::JoinHandle<u16> {
        let layout = keybraid_cluster::Layout::new(&self.deployed.dir).unwrap();
        let operator = App::calling(&self.alice.endpoint.to_string(), &layout, load(layout.operator()));
        let request = Request::post(CONFIGURATION_PATH, serde_json::to_vec(update).unwrap());
        tokio::spawn(async move { status_of(&operator, &request).await })
    }

    fn file(&self, name: &str) -> std::path::PathBuf {
        self.deployed.machine(WEST).join(name)
    }
}

/// Whoever reads it then waits for ever, as on a disk that hangs.
fn make_hang(path: &Path) {
    assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
}

#[tokio::test]
async fn it_holds_while_an_earlier_change_hangs_on_the_disk() {
    let west = West::start().await;
    make_hang(&west.file("node.toml.pending"));
    let earlier = west.post(&west.update_for("drain north"));
    let revoking = west.post(&west.update_for("revoke alice"));
    until("alice is refused", async || !west.admits_alice().await).await;
    assert!(!earlier.is_finished() && !revoking.is_finished());
}

#[tokio::test]
async fn it_holds_after_a_failed_write_and_is_saved_once_the_disk_is_mended() {
    let mut west = West::start().await;
    let unwritable = ["node.toml.pending", "aside.json"].map(|name| west.file(name));
    unwritable.iter().for_each(|path| std::fs::create_dir(path).unwrap());
    assert_eq!(west.post(&west.update_for("revoke alice")).await.unwrap(), 500);
    assert!(!west.admits_alice().await);

    unwritable.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    until("it is saved", async || west.file("aside.json").is_file()).await;
    west.restart();
    assert!(!west.admits_alice().await);
}

#[tokio::test]
async fn it_holds_although_the_nodes_own_settings_that_come_with_it_are_invalid() {
    let mut west = West::start().await;
    let update = Update { settings: Some("name =".into()), ..west.update_for("revoke alice") };
    assert_eq!(west.post(&update).await.unwrap(), 400);
    assert!(!west.admits_alice().await);
    west.restart();
    assert!(!west.admits_alice().await);
}

#[tokio::test]
async fn a_move_closes_none_of_the_applications_connections() {
    let west = West::start().await;
    let mut connection = west.alice.endpoint.connect().await.unwrap();
    connection.send(&Request::status("bob")).await.unwrap();
    assert_eq!(west.post(&west.update_for("move alice --node east")).await.unwrap(), 200);
    assert!(connection.send(&Request::status("bob")).await.is_ok());
}

#[tokio::test]
async fn a_machine_that_an_edition_revokes_stores_that() {
    let west = West::start().await;
    assert_eq!(west.post(&west.update_for("replace west")).await.unwrap(), 200);
    assert!(keybraid_config::Loaded::read(&west.file("node.toml")).unwrap().is_dismissed());
}
