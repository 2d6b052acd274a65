//! No command exits with 0 when it could not tell, or with 2 after it has changed something.

use std::fs::File;
use std::process::Command;

use crate::harness::*;

#[tokio::test]
async fn unprinted_keys_and_a_site_that_could_not_be_seen_give_1() {
    let mut fleet = Fleet::start(&SMALL.replace("apps = [\"alice", "standby = true, apps = [\"alice")).await;
    let mut new_key = Command::new(KEYBRAID);
    new_key.args(["key", "--url", &fleet.operator().map.nodes[3].url, "--ca", "ca.pem"]);
    new_key.args(["--cert", "apps/bob.pem", "--key", "apps/bob.key", "new", "alice", "--timeout", "60"]);
    let unprinted =
        new_key.current_dir(&fleet.dir).stdout(File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(unprinted.status.code(), Some(1), "{unprinted:?}");

    // With no voter running, neither machine can come to serve alone.
    fleet.kill(&["north", "south", "east", "west", "west.standby"]);
    fleet.revive_and_wait(&["west"]).await;
    fleet.admin("thaw --discard").fails(1, "\"west\" is waiting");
    fleet.revive_and_wait(&["south", "east"]).await;
    run_in(&fleet.dir, "plan --seconds 1").fails(1, "\"north\" does not answer");
}

#[test]
fn a_request_that_is_refused_leaves_no_key() {
    let scratch = Scratch::new();
    let key = scratch.path().join("new.key");
    assert_eq!(keybraid(&["request", "", "--key", key.to_str().unwrap()]).code, Some(2));
    assert!(!key.exists());
}

#[test]
fn half_of_a_generated_network_is_not_called_no_change() {
    let scratch = Scratch::new();
    std::fs::create_dir(scratch.path().join("scenario.toml")).unwrap();
    run_in(scratch.path(), "generate ring --force").fails(1, "scenario.toml");
}
