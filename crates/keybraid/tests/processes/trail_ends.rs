//! `audit verify` passes no trail whose end or beginning is lost, or unknown.

use std::fs;

use keybraid_config::admin_api::{STAND_ALONE_PATH, STATUS_PATH};
use keybraid_core::MachineId;
use keybraid_etsi::Request;

use crate::harness::*;

const OTHERS: [&str; 3] = ["north", "south", "east"];

fn verify(net: &Net) -> Outcome {
    keybraid(&["audit", "verify", "--dir", net.dir().to_str().unwrap()])
}

/// Checks west's alone.
fn verify_export(net: &Net, options: &[&str]) -> Outcome {
    let (file, ca) = (net.dir().join("west.jsonl"), net.layout().ca());
    let export = keybraid(&["audit", "export", "--dir", net.dir().to_str().unwrap(), "--node", "west"]);
    fs::write(&file, export.succeeds().stdout).unwrap();
    let words = ["audit", "verify", "--allow-partial", "--ca", ca.to_str().unwrap(), file.to_str().unwrap()];
    keybraid(&[&words, options].concat())
}

fn assert_fails(verified: Outcome, why: &str) {
    assert!(
        verified.code == Some(1) && verified.stdout.contains(why),
        "{}{}",
        verified.stdout,
        verified.stderr
    );
}

/// W1492.
#[tokio::test]
async fn an_empty_folder_and_a_new_storage_key_do_not_pass_for_a_new_machine() {
    let mut net = Net::start(&SMALL.replace("apps =", "standby = true, apps =")).await;
    verify(&net).succeeds();
    net.kill("west");
    let bundle = net.layout().node("west");
    fs::remove_dir_all(bundle.data()).unwrap();
    fs::write(bundle.storage_key(), "7".repeat(64)).unwrap();
    net.restart("west");
    until("it answers", async || !verify(&net).stderr.contains("entries may be missing")).await;
    assert_fails(verify(&net), "records a start from an old disk");
}

/// W1263. No commit follows the copy, so only the trail has changed, and the machine dies as soon as it has answered.
#[tokio::test]
async fn an_order_that_was_answered_is_not_lost_unseen() {
    let (mut net, copy) = (Net::start(SMALL).await, Scratch::new());
    let (data, copy) = (net.layout().node("north").data(), copy.path().join("data"));
    verify(&net).succeeds();
    let (operator, north) = (net.cluster.operator().unwrap(), MachineId::first(net.id("north")));
    net.cluster.pause(north).unwrap();
    copy_folder(&data, &copy);
    net.cluster.resume(north).unwrap();
    operator.call_machine(north, &Request::post(STAND_ALONE_PATH, b"false".to_vec())).await.unwrap();
    net.kill("north");
    fs::remove_dir_all(&data).unwrap();
    copy_folder(&copy, &data);
    net.restart("north");
    net.status("north").await;
    assert_fails(verify(&net), "records a start from an old disk");
}

/// W1263.
#[tokio::test]
async fn a_trail_passes_only_once_its_witnesses_have_checked_it() {
    let mut net = Net::start(SMALL).await;
    OTHERS.into_iter().for_each(|node| net.kill(node));
    net.restart("west");
    net.status("west").await;
    assert_fails(verify_export(&net, &[]), "witnesses have not checked this trail");
    verify_export(&net, &["--allow-unwitnessed"]).succeeds();

    net.restart("north");
    net.status("north").await;
    assert_fails(verify_export(&net, &[]), "witnesses have not checked this trail");
    net.restart("south");
    until("two witnesses of three have checked it", async || verify_export(&net, &[]).code == Some(0)).await;
}

/// W1263. The order has just had a note, so the refusal would share the next, 2 s later.
#[tokio::test]
async fn an_event_that_was_read_is_not_lost_unseen() {
    let (mut net, copy) = (Net::start(SMALL).await, Scratch::new());
    let (data, copy) = (net.layout().node("west").data(), copy.path().join("data"));
    verify(&net).succeeds();
    let (operator, west) = (net.cluster.operator().unwrap(), MachineId::first(net.id("west")));
    operator.call_machine(west, &Request::post(STAND_ALONE_PATH, b"false".to_vec())).await.unwrap();
    net.cluster.pause(west).unwrap();
    copy_folder(&data, &copy);
    net.cluster.resume(west).unwrap();
    assert_eq!(net.app("alice").send(&Request::get(STATUS_PATH)).await.unwrap().status, 401);
    let query =
        ["audit", "query", "--dir", net.dir().to_str().unwrap(), "--node", "west", "--events", "refused"];
    until("the refusal is in the trail", async || keybraid(&query).stdout.contains("alice")).await;
    net.kill("west");
    fs::remove_dir_all(&data).unwrap();
    copy_folder(&copy, &data);
    net.restart("west");
    net.status("west").await;
    assert_fails(verify(&net), "records a start from an old disk");
}
