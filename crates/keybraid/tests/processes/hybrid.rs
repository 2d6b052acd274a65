//! The masks of keys within one node, as machines are replaced.

use keybraid_cluster::Layout;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;

#[tokio::test]
async fn a_key_is_hidden_from_a_sole_neighbour_and_outlives_its_machine_and_bundle() {
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), &chain(2, 20.0)).await;
    for name in ["ada", "anna"] {
        run_in(&up.dir, &format!("admin enrol {name} --node n0")).succeeds();
    }
    let mut pair = Pair::enrolled(&up.dir, "ada", "anna");
    let (waiting, _) = pair.issue().await;
    let trail =
        || keybraid(&["audit", "query", "--json", "--dir", up.dir.to_str().unwrap()]).succeeds().stdout;
    until("the trail has a hybrid key", async || trail().contains(r#""hybrid":true"#)).await;

    kill_process(Pid::from_raw(up.file.nodes["n0"].pid as i32).unwrap(), Signal::KILL).unwrap();
    // Another operator's copy of the directory would not have it.
    std::fs::remove_file(Layout::new(&up.dir).unwrap().node("n0").mask_key()).unwrap();
    run_in(&up.dir, "admin replace n0").succeeds();
    pair.collect(&waiting).await;
}

#[tokio::test]
async fn each_machine_erases_old_masks_and_a_bundle_from_before_still_opens_a_key() {
    let mut fleet =
        Fleet::start(&SMALL.replace("apps = [\"alice", "standby = true, apps = [\"ada\", \"alice")).await;
    let file =
        |fleet: &Fleet, machine| std::fs::read_to_string(fleet.folder(machine).join("mask.key")).unwrap();
    // As if it had run for two days.
    fleet.kill(&["west", "west.standby"]);
    let folder = keybraid_config::Folder::open(&fleet.folder("west").join("node.toml"), None).unwrap();
    keybraid_config::erase_masks_before(&folder, 7).unwrap();
    std::fs::write(fleet.folder("west.standby").join("mask.key"), file(&fleet, "west")).unwrap();
    fleet.revive(&["west", "west.standby"]);
    let (dir, mut pair) = (fleet.dir.clone(), Pair::enrolled(&fleet.dir, "alice", "ada"));
    pair.rekey().await;

    fleet.install(&dir, "west.standby");
    until("the standby has erased masks", async || file(&fleet, "west.standby").starts_with("epoch 6 "))
        .await;
    fleet.processes.remove("west.standby").unwrap().end(Signal::TERM).await;
    pair.rekey().await;
    let (waiting, _) = pair.issue().await;
    ["west", "west.standby"].iter().for_each(|machine| fleet.install(&dir, machine));
    pair.collect(&waiting).await;
    for machine in ["west", "west.standby"] {
        until("it has erased masks", async || file(&fleet, machine).starts_with("epoch 6 ")).await;
    }
}
