//! L2311. The entries that say who got a key outlive any number of disks that are lost one at a time.

use super::*;

const MACHINES: [&str; 4] = ["west", "north", "south", "east"];

/// Each machine once for each entry that it has of that event, as an original or as a copy.
fn holders(fleet: &Fleet, key: &Key, event: &str) -> Vec<&'static str> {
    let held = |machine: &'static str| {
        let export = audit(&format!("export --node {machine} --dir {}", fleet.dir.display())).stdout;
        let entries =
            lines(&export).into_iter().flat_map(|it| it["entries"].as_array().cloned().unwrap_or_default());
        let texts = entries.map(|entry| entry.to_string());
        let count =
            texts.filter(|it| it.contains(&key.id.to_string()) && it.contains(&format!("\"{event}"))).count();
        vec![machine; count]
    };
    MACHINES.into_iter().flat_map(held).collect()
}

/// Returns the other machine that has it.
async fn is_on_two_disks(fleet: &Fleet, key: &Key, event: &str, home: &str) -> &'static str {
    eventually(async || {
        let holders = holders(fleet, key, event);
        let other = holders.iter().copied().find(|it| *it != home).filter(|_| holders.contains(&home));
        other.ok_or(format!("only {holders:?} have it as {event}"))
    })
    .await
}

/// What it has noted of its comparisons.
fn noted(fleet: &Fleet, machine: &str) -> Value {
    let text = fs::read(fleet.folder(machine).join("data/recopy.json")).unwrap_or_default();
    serde_json::from_slice(&text).unwrap_or_default()
}

/// No comparison that a start began can take an entry after this.
async fn have_compared(fleet: &Fleet) {
    for machine in MACHINES {
        until("it has compared its trail", async || noted(fleet, machine)["periods"] == json!([])).await;
    }
}

async fn rekey(fleet: &Fleet) -> Key {
    let mut pair = Pair::enrolled(&fleet.dir, "alice", "bob");
    let (key, _) = pair.issue().await;
    pair.collect(&key).await;
    key
}

/// With no `copy`, the disk is empty.
async fn lose_disk(fleet: &mut Fleet, machine: &str, copy: Option<&Path>) {
    fleet.kill(&[machine]);
    let data = fleet.folder(machine).join("data");
    fs::remove_dir_all(&data).unwrap();
    copy.inspect(|copy| copy_folder(copy, &data));
    fleet.revive_and_wait(&[machine]).await;
}

#[tokio::test]
async fn an_entry_gets_its_second_disk_again_whichever_is_lost() {
    let mut fleet = Fleet::start(SMALL).await;
    let key = rekey(&fleet).await;
    for (event, home) in [("issued", "west"), ("delivered", "east")] {
        let mut other = is_on_two_disks(&fleet, &key, event, home).await;
        for is_home in [false, true, false] {
            lose_disk(&mut fleet, if is_home { home } else { other }, None).await;
            other = is_on_two_disks(&fleet, &key, event, home).await;
            is_on_two_disks(&fleet, &key, "delivered", "east").await;
        }
    }
}

#[tokio::test]
async fn and_so_it_does_after_a_disk_from_just_before_it() {
    let mut fleet = Fleet::start(SMALL).await;
    rekey(&fleet).await;
    let copies = MACHINES.map(|machine| {
        let copy = fleet.folder(&format!("{machine}-copy"));
        fleet.processes[machine].signal(Signal::STOP);
        copy_folder(&fleet.folder(machine).join("data"), &copy);
        fleet.processes[machine].signal(Signal::CONT);
        (machine, copy)
    });
    let key = rekey(&fleet).await;
    let recorder = is_on_two_disks(&fleet, &key, "issued", "west").await;
    for (machine, copy) in copies.iter().filter(|(machine, _)| ["west", recorder].contains(machine)) {
        lose_disk(&mut fleet, machine, Some(copy)).await;
        is_on_two_disks(&fleet, &key, "issued", "west").await;
    }
}

/// A witness that never had an entry does not take it, and a plain restart doubles none.
#[tokio::test]
async fn no_disk_takes_an_entry_that_two_others_have() {
    let mut fleet = Fleet::start(SMALL).await;
    let key = rekey(&fleet).await;
    let recorder = is_on_two_disks(&fleet, &key, "issued", "west").await;
    let before = holders(&fleet, &key, "issued");
    let bystander = MACHINES.into_iter().find(|it| !before.contains(it)).unwrap();
    lose_disk(&mut fleet, bystander, None).await;
    fleet.kill(&[recorder]);
    fleet.revive_and_wait(&[recorder]).await;
    let restarted_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    for machine in [bystander, recorder] {
        let has_compared = async || {
            let noted = noted(&fleet, machine);
            noted["periods"] == json!([]) && noted["whole_until_ms"].as_u64() > Some(restarted_ms)
        };
        until("it has compared its trail", has_compared).await;
    }
    assert_eq!(holders(&fleet, &key, "issued"), before);
}

/// L3550.
#[tokio::test]
async fn a_revoked_slaves_entry_is_copied_again() {
    let mut fleet = Fleet::start(SMALL).await;
    let key = rekey(&fleet).await;
    is_on_two_disks(&fleet, &key, "delivered", "east").await;
    for change in ["revoke bob", "enrol bob --node west"] {
        fleet.admin(change).succeeds();
        lose_disk(&mut fleet, "east", None).await;
        is_on_two_disks(&fleet, &key, "delivered", "east").await;
    }
}

/// L3551.
#[tokio::test]
async fn an_entry_gets_its_second_disk_again_when_its_recorder_is_retired() {
    let mut fleet = Fleet::start(SMALL).await;
    have_compared(&fleet).await;
    let key = rekey(&fleet).await;
    let recorder = is_on_two_disks(&fleet, &key, "delivered", "east").await;
    // Her node may be the recorder.
    fleet.admin("revoke alice").succeeds();
    fleet.kill(&[recorder]);
    fleet.admin(&format!("retire-node {recorder} --force")).succeeds();
    assert_ne!(is_on_two_disks(&fleet, &key, "delivered", "east").await, recorder);
}

/// L3551.
#[tokio::test]
async fn an_entry_gets_its_second_disk_again_when_its_standby_is_removed() {
    let mut fleet = Fleet::start(&SMALL.replace("apps = [\"bob", "standby = true, apps = [\"bob")).await;
    fleet.admin("hand-over east --to east").succeeds();
    have_compared(&fleet).await;
    let key = rekey(&fleet).await;
    fleet.kill(&["east.standby"]);
    fleet.admin("remove-standby east --force").succeeds();
    is_on_two_disks(&fleet, &key, "delivered", "east").await;
}

/// L3551.
#[tokio::test]
async fn a_retired_nodes_entry_outlives_the_disks_that_have_copies() {
    let mut fleet = Fleet::start(SMALL).await;
    have_compared(&fleet).await;
    let key = rekey(&fleet).await;
    is_on_two_disks(&fleet, &key, "issued", "west").await;
    fleet.admin("revoke alice").succeeds();
    fleet.kill(&["west"]);
    fleet.admin("retire-node west --force").succeeds();
    for nth in [0, 1, 0] {
        let two = eventually(async || {
            let mut holders = holders(&fleet, &key, "issued");
            holders.dedup();
            if holders.len() > 1 { Ok(holders) } else { Err(format!("only {holders:?} have it")) }
        });
        let machine = two.await[nth];
        lose_disk(&mut fleet, machine, None).await;
    }
}

/// L3551. The witnesses ask the node before it has heard of the removal.
#[tokio::test]
async fn a_witness_that_hears_of_a_removal_before_the_node_does_asks_again() {
    let mut fleet = Fleet::start(&SMALL.replace("apps = [\"bob", "standby = true, apps = [\"bob")).await;
    fleet.admin("hand-over east --to east").succeeds();
    have_compared(&fleet).await;
    let key = rekey(&fleet).await;
    fleet.kill(&["east.standby"]);
    // It takes no edition that it cannot store.
    let obstacle = fleet.folder("east").join("node.toml.pending");
    fs::create_dir(&obstacle).unwrap();
    fleet.admin("remove-standby east --force");
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    fs::remove_dir(obstacle).unwrap();
    fleet.admin("sync").succeeds();
    is_on_two_disks(&fleet, &key, "delivered", "east").await;
}

/// L2311. A machine that does not answer keeps the comparison from ending.
#[tokio::test]
async fn the_status_warns_until_a_new_disk_has_fetched_its_entries() {
    let mut fleet = Fleet::start(SMALL).await;
    let key = rekey(&fleet).await;
    let recorder = is_on_two_disks(&fleet, &key, "issued", "west").await;
    let bystander = MACHINES.into_iter().find(|it| ![recorder, "west"].contains(it)).unwrap();
    fleet.kill(&[bystander, "west"]);
    fs::remove_dir_all(fleet.folder("west").join("data")).unwrap();
    fleet.revive(&["west"]);
    let warns =
        |fleet: &Fleet| run_in(&fleet.dir, "status").stdout.contains("on one disk until west has fetched");
    until("it warns", async || warns(&fleet)).await;
    fleet.revive_and_wait(&[bystander]).await;
    until("it has finished", async || !warns(&fleet)).await;
}

/// W2457.
#[tokio::test]
async fn a_lone_machine_that_an_operator_has_replaced_passes_verify() {
    let mut fleet = Fleet::start(SMALL).await;
    have_compared(&fleet).await;
    let dir = fleet.dir.clone();
    let verify = || audit(&format!("verify --dir {}", dir.display()));
    until("its witnesses have its trail's end", async || verify().code == Some(0)).await;
    fleet.kill(&["west"]);
    fleet.admin("replace west --force");
    fleet.install(&dir, "west");
    rekey(&fleet).await;
    until("it records that", async || verify().stdout.contains("an operator replaced the machine")).await;
    until("it passes", async || verify().code == Some(0)).await;

    lose_disk(&mut fleet, "west", None).await;
    until("an emptied disk fails", async || verify().stdout.contains("a start from an old disk")).await;
}
