//! Bundles run wherever they are copied to, and a backup can remake them.

use std::path::{Path, PathBuf};

use keybraid_cluster::{Layout, LoadKit};
use rustix::process::Signal;

use crate::harness::*;

fn holds(bytes: &[u8], secret_file: &Path) -> bool {
    let secret = std::fs::read(secret_file).unwrap();
    bytes.windows(secret.len()).any(|window| window == secret)
}

#[tokio::test]
async fn copied_bundles_serve_keys_and_a_node_that_missed_changes_catches_up() {
    let deployed = Deployed::bundle();
    let (dir, mut running) = (&deployed.dir, deployed.start_all());
    Pair::enrolled(dir, "alice", "bob").rekey().await;
    deployed.sync().await;

    assert!(running.pop().unwrap().end(Signal::TERM).await.success());
    run_in(dir, "admin enrol carol --node east").fails(1, "node \"east\"");
    run_in(dir, "admin renew").fails(1, "node \"east\"");
    let east = deployed.start("node", "nodes/east");
    deployed.sync().await;
    east.end(Signal::KILL).await;
    let _east = deployed.start("node", "nodes/east");
    Pair::enrolled(dir, "alice", "carol").rekey().await;
    let certificate = |bundle: PathBuf| std::fs::read(bundle.join("node.pem")).unwrap();
    assert_eq!(certificate(deployed.machine("nodes/east")), certificate(dir.join("nodes/east")));
    run_in(dir, "fault link-cut west north --for 1").succeeds();
}

#[test]
fn no_bundle_holds_anothers_private_key() {
    let deployed = Deployed::bundle();
    let secrets =
        files_under(&deployed.dir).into_iter().filter(|file| file.extension() == Some("key".as_ref()));
    let secrets: Vec<PathBuf> = secrets.collect();
    assert!(secrets.contains(&Layout::new(&deployed.dir).unwrap().authority().key));
    for file in ["nodes", "links", "load"].iter().flat_map(|folder| files_under(&deployed.dir.join(folder))) {
        let contents = std::fs::read(&file).unwrap();
        for secret in &secrets {
            assert_eq!(holds(&contents, secret), *secret == file, "{secret:?} in {file:?}");
        }
    }
}

#[test]
fn a_scenario_is_spread_over_hosts_with_identities_for_its_pairs() {
    let scratch = Scratch::new();
    run_in(scratch.path(), "bundle tidewater").fails(2, "node \"s01\" needs a host");
    run_in(scratch.path(), "bundle --scenario steady --hosts one.example,2001:db8::2 --base-port 5000")
        .succeeds();
    let kit = LoadKit::read(&scratch.path().join("load")).unwrap();
    assert_eq!(kit.identities.len(), 6000);
    let urls = [0, 1, 30].map(|node| kit.map.nodes[node].url.as_str());
    assert_eq!(urls, ["https://one.example:5000", "https://one.example:5003", "https://[2001:db8::2]:5000"]);
    run_in(scratch.path(), "bundle tidewater --hosts other.example").fails(2, "already holds a network");
    run_in(scratch.path(), "up tidewater").fails(2, "bundles for other machines");
}

#[test]
fn a_damaged_backup_is_refused_and_leaves_nothing_behind() {
    let deployed = Deployed::bundle();
    let (file, dir) = (deployed.machine("backup.tar"), deployed.machine("restored"));
    run_in(&deployed.dir, &format!("admin backup {}", file.display())).succeeds();
    let whole = std::fs::read(&file).unwrap();
    let repack = |keep: fn(&Path) -> bool, link: Option<&str>| {
        let (mut old, mut new) = (tar::Archive::new(&whole[..]), tar::Builder::new(Vec::new()));
        if let Some(name) = link {
            let mut header = tar::Header::new_gnu();
            header.set_entry_type(tar::EntryType::Symlink);
            header.set_size(0);
            new.append_link(&mut header, name, deployed.machine("elsewhere")).unwrap();
        }
        for member in old.entries().unwrap().flatten().filter(|member| keep(&member.path().unwrap())) {
            new.append(&member.header().clone(), member).unwrap();
        }
        new.into_inner().unwrap()
    };
    let restore = |archive: &[u8]| {
        std::fs::write(&file, archive).unwrap();
        run_in(&dir, &format!("admin restore {}", file.display()))
    };
    restore(&whole[..whole.len() / 2]).fails(2, "is not a whole backup");
    restore(&repack(|name| !name.ends_with("east/node.key"), None)).fails(2, "lacks nodes/east/node.key");
    restore(&repack(|_| true, Some("apps"))).fails(2, "\"apps\" is not a plain file");
    assert!(files_under(&dir).is_empty());
    restore(&whole).succeeds();
}

#[test]
fn a_change_that_meets_a_damaged_file_changes_nothing() {
    let deployed = Deployed::bundle();
    let (dir, add) = (&deployed.dir, "admin --offline add-node centre --host 127.0.0.1");
    std::fs::write(dir.join("cluster.json"), "{}").unwrap();
    run_in(dir, add).fails(2, "cluster.json: missing field");
    std::fs::remove_file(dir.join("cluster.json")).unwrap();
    run_in(dir, add).succeeds();

    let inventory = std::fs::read_to_string(dir.join("inventory.json")).unwrap();
    let renamed = inventory.replace(r#""127.0.0.1": "https"#, r#""127.0.0.9": "https"#);
    std::fs::write(dir.join("inventory.json"), renamed).unwrap();
    run_in(dir, "admin --offline drain north").fails(2, "link simulator on \"127.0.0.9\"");
}

#[tokio::test]
async fn a_backup_has_no_key_material_and_remakes_the_network() {
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), SMALL).await;
    run_in(&up.dir, "admin enrol carol --node east").succeeds();
    let mut pair = Pair::enrolled(&up.dir, "alice", "carol");
    pair.rekey().await;
    let file = scratch.path().join("backup.tar");
    run_in(&up.dir, &format!("admin backup {}", file.display())).succeeds();
    let backup = std::fs::read(&file).unwrap();
    assert!(holds(&backup, &up.dir.join("authority.key")));
    assert!(
        up.file
            .nodes
            .keys()
            .all(|node| !holds(&backup, &up.dir.join("nodes").join(node).join("storage.key")))
    );

    let restore = format!("admin restore {}", file.display());
    run_in(&up.dir, &restore).fails(2, "is not empty");
    up.process.end(Signal::TERM).await;
    std::fs::remove_dir_all(&up.dir).unwrap();
    run_in(&up.dir, &restore).succeeds();
    assert!(up.file.nodes.values().all(|node| !node.data.exists()));
    let _up = Up::start(scratch.path(), SMALL).await;
    Pair::enrolled(&up.dir, "alice", "carol").rekey().await;
    assert_eq!(pair.master.send(&keybraid_etsi::Request::status("carol")).await.unwrap().status, 200);
}

#[test]
fn a_restored_bundle_has_its_mask_although_the_ca_has_changed() {
    let deployed = Deployed::bundle();
    let (file, restored) = (deployed.machine("backup.tar"), deployed.machine("restored"));
    let mask_in = |dir: &Path| std::fs::read(Layout::new(dir).unwrap().node("west").mask_key()).unwrap();
    let mask = mask_in(&deployed.dir);
    run_in(&deployed.dir, "admin --offline add-ca").succeeds();
    run_in(&deployed.dir, &format!("admin backup {}", file.display())).succeeds();
    run_in(&restored, &format!("admin restore {}", file.display())).succeeds();
    run_in(&restored, "admin --offline replace west").succeeds();
    assert_eq!(mask_in(&restored), mask);
}

#[test]
fn both_machines_of_a_node_go_to_the_nearest_region() {
    let scratch = Scratch::new();
    let (network, dir) = (scratch.path().join("network.toml"), scratch.path().join("net"));
    let nodes = "node = [{ name = 'a', at_km = [900, 0], standby = true }, { name = 'b', at_km = [-400, 0], standby = true }]";
    std::fs::write(&network, nodes).unwrap();
    let bundle = |regions| run_in(&dir, &format!("bundle {} {regions}", network.display()));
    bundle("--region w1,w2").fails(2, "it must look like");
    bundle("--region -500,0=w1 --region 500,0=e1,e2").fails(2, "needs a machine of its own");
    bundle("--region -500,0=w1,w2 --region 500,0=e1,e2").succeeds();
    assert_eq!(
        std::fs::read_to_string(dir.join("bundles.tsv")).unwrap().replace("\tnode\tnodes/", " "),
        "e1 a\ne2 a.standby\nw1 b\nw2 b.standby\n"
    );
}
