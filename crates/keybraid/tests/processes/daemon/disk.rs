use std::process::{Output, Stdio};

use keybraid_config::admin_api::AUDIT_PATH;
use keybraid_etsi::Request;
use keybraid_store::AuditPage;
use tokio::process::{Child, Command};

use super::*;
use crate::harness::KEYBRAID;

/// Takes over west from the cluster. A write past the file size limit then fails, as on a full disk.
fn run_west_by_hand(net: &mut Net) -> Child {
    net.kill("west");
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap "" XFSZ; exec "$0" node --config "$1""#, KEYBRAID]);
    command.arg(net.layout().node("west").config());
    command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
}

async fn wait_for_west(net: &Net) {
    once_listening(async || net.app("alice").endpoint.connect().await).await.unwrap();
}

async fn ending(node: Child) -> (Option<i32>, String) {
    let Output { status, stderr, .. } =
        tokio::time::timeout(PATIENCE, node.wait_with_output()).await.unwrap().unwrap();
    (status.code(), String::from_utf8(stderr).unwrap())
}

#[tokio::test]
async fn a_full_disk_stops_the_node_and_loses_no_acknowledged_key() {
    let mut net = Net::start(NETWORK).await;
    let west = run_west_by_hand(&mut net);
    wait_for_west(&net).await;
    let acknowledged = served_after_a_crash(&net.app("bob"), &Request::enc_keys("alice", 1, 256)).await.keys;

    rlimit::prlimit(west.id().unwrap() as i32, rlimit::Resource::FSIZE, Some((0, 0)), None).unwrap();
    let unrecorded = net.app("alice").send(&Request::enc_keys("anna", 1, 256)).await;
    assert!(!unrecorded.is_ok_and(|reply| reply.status.is_success()));
    let (code, log) = ending(west).await;
    assert!(code == Some(1) && log.contains("could not be made durable"), "{code:?}: {log}");

    net.restart("west");
    wait_for_west(&net).await;
    let collect = Request::dec_keys("bob", &[acknowledged[0].id]);
    assert_eq!(served_after_a_crash(&net.app("alice"), &collect).await.keys, acknowledged);
}

#[tokio::test]
async fn a_node_stops_cleanly_and_will_not_start_from_damaged_files() {
    let mut net = Net::start(NETWORK).await;
    let west = run_west_by_hand(&mut net);
    wait_for_west(&net).await;
    let (last_key, _) = net.pair().issue().await;
    let pid = west.id().unwrap().to_string();
    let limits = std::fs::read_to_string(format!("/proc/{pid}/limits")).unwrap();
    assert!(
        limits
            .lines()
            .any(|line| line.split_whitespace().eq(["Max", "core", "file", "size", "0", "0", "bytes"]))
    );
    assert!(std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("THP_enabled:\t0"));
    Command::new("sh").args(["-c", r#"kill -TERM "$0""#, &pid]).status().await.unwrap();
    assert_eq!(ending(west).await.0, Some(0));
    net.restart("west");
    wait_for_west(&net).await;
    let query = Request::post(AUDIT_PATH, format!(r#"{{"id": "{}"}}"#, last_key.id));
    let page: AuditPage = send(&operator(&net, "west"), &query).await.json().unwrap();
    assert!(!page.entries.is_empty(), "a clean stop writes out the audit trail");
    net.kill("west");

    let data = net.layout().node("west").data();
    for file in std::fs::read_dir(&data).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes.iter_mut().skip(200).step_by(50).for_each(|byte| *byte ^= 0x55);
        std::fs::write(path, bytes).unwrap();
    }
    let (code, log) = ending(run_west_by_hand(&mut net)).await;
    assert!(code == Some(2) && log.contains("damaged"), "{code:?}: {log}");

    std::fs::remove_dir_all(data).unwrap();
    net.restart("west");
    wait_for_west(&net).await;
    net.pair().rekey().await;
}
