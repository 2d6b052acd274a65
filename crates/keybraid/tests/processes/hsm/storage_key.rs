use keybraid_store::carve::Carving;
use keybraid_store::{Retention, Store};

use super::*;

fn command(fleet: &Fleet, options: &str) -> String {
    format!("keybraid storage-key --config {} {options}", fleet.folder("west").join("node.toml").display())
}

/// Each round has a new key, and dies one write later than the last. The first that does not die ends the test.
#[tokio::test]
async fn a_node_that_is_killed_before_any_write_of_a_change_finishes_it_and_loses_nothing() {
    let (hsm, mut fleet) = (Hsm::new(), Fleet::start(SMALL).await);
    let (folder, crash, mut pair) =
        (fleet.folder("west"), compiled("crash.c", hsm.scratch.path()), pair(&fleet));
    let (key, next) = (folder.join("storage.key"), folder.join("storage.key.next"));
    let (first_key, waiting) = (fs::read(&key).unwrap(), pair.issue().await.0);
    let mask = fs::read(folder.join("mask.key")).unwrap();
    for step in 1.. {
        fleet.kill(&["west"]);
        let text = match step % 2 {
            0 => hex::encode(rand::random::<[u8; 32]>()),
            _ => {
                hsm.sh(&command(&fleet, &format!("--no-wait --wrap '{}'", hsm.uri("storage")))).succeeds();
                fs::read_to_string(&next).unwrap()
            }
        };
        fs::write(&next, &text).unwrap();
        let variables = [
            format!("LD_PRELOAD={}", crash.display()),
            format!("NEXT_KEY={}", next.display()),
            format!("CRASH_AT={step}"),
        ];
        hsm.restart(&mut fleet, "west", &variables);
        let has_died = |fleet: &mut Fleet| fleet.processes.get_mut("west").unwrap().has_ended();
        until("it dies or finishes", async || has_died(&mut fleet) || !next.exists()).await;
        let is_last = !has_died(&mut fleet);
        hsm.restart(&mut fleet, "west", &[]);
        until("it finishes", async || !next.exists()).await;
        assert_eq!(fs::read_to_string(&key).unwrap(), text, "step {step}");
        assert_eq!(
            fs::read(folder.join("mask.key")).unwrap().starts_with(b"pkcs11:"),
            step % 2 == 1,
            "step {step}"
        );
        if is_last {
            assert!(step > 20, "a change has more than {step} writes");
            break;
        }
    }
    fleet.report("west").await;
    hsm.sh(&command(&fleet, "--no-wrap")).succeeds();
    assert_eq!(fs::read(folder.join("mask.key")).unwrap(), mask);
    pair.collect(&waiting).await;
    pair.rekey().await;
    let audit = |words: &str| hsm.sh(&format!("keybraid audit {words} --dir {}", fleet.dir.display()));
    eventually(async || Some(audit("verify")).filter(|it| it.code != Some(0)).map_or(Ok(()), Err)).await;
    let found = audit(&format!("query --node west --id {}", waiting.id)).succeeds();
    assert!(found.stdout.contains("issued"), "{found:?}");

    fleet.kill(&["west"]);
    let (data, last_key) = (folder.join("data"), fs::read(&key).unwrap());
    assert!(Store::open(&data, &first_key, Retention::default()).is_err());
    let (old, new) = (Carving::of(&data, &first_key).unwrap(), Carving::of(&data, &last_key).unwrap());
    let records = Store::open(&data, &last_key, Retention::default()).unwrap().1;
    let long =
        Vec::from_iter(records.iter().map(|(_, value)| value.expose()).filter(|value| value.len() >= 64));
    assert!(!long.is_empty() && long.iter().all(|value| new.yields(value) && !old.yields(value)));
}

#[tokio::test]
async fn a_wrapped_key_needs_its_token_and_a_bad_next_key_stops_nothing() {
    let (hsm, mut fleet) = (Hsm::new(), Fleet::start(SMALL).await);
    let (folder, mut pair) = (fleet.folder("west"), pair(&fleet));
    let (wrap, waiting) = (format!("--wrap '{}'", hsm.uri("storage")), pair.issue().await.0);
    let check = format!("keybraid node --check --config {}", folder.join("node.toml").display());
    fs::write(folder.join("storage.key.next"), "short").unwrap();
    hsm.sh(&check).fails(2, "storage.key.next");
    hsm.restart(&mut fleet, "west", &[]);
    pair.rekey().await;
    fs::remove_file(folder.join("storage.key.next")).unwrap();

    hsm.sh(&command(&fleet, &format!("{wrap} --keep"))).succeeds();
    hsm.restart(&mut fleet, "west", &[]);
    fleet.report("west").await;
    pair.collect(&waiting).await;
    // With no option, the new key is wrapped as the old one was.
    hsm.sh(&command(&fleet, "")).succeeds();
    for name in ["storage.key", "mask.key"] {
        assert!(fs::read_to_string(folder.join(name)).unwrap().starts_with(&hsm.uri("storage")), "{name}");
    }
    pair.rekey().await;
    fleet.kill(&["west"]);
    hsm.sh(&command(&fleet, "")).fails(1, "does not run here");
    hsm.sh(&command(&fleet, "--no-wrap")).fails(2, "an earlier change is unfinished");
    let thief = Hsm::new();
    thief.sh(&check).fails(2, "no such secret key");
}

/// As root, which CI is.
#[tokio::test]
#[ignore = "needs root"]
async fn a_node_locks_its_memory_and_changes_the_key_of_a_read_only_bundle() {
    let (hsm, mut fleet) = (Hsm::new(), Fleet::start(SMALL).await);
    let (folder, mut pair) = (fleet.folder("west"), pair(&fleet));
    let (path, waiting) = (folder.display(), pair.issue().await.0);
    let mounts = format!(
        "mount --bind {path}/data {path}/data && mount --rbind {path} {path} && mount -o remount,bind,ro {path} && exec \"$@\""
    );
    let read_only = ["unshare", "--mount", "bash", "-c", &mounts, "-"].map(String::from);
    hsm.restart(&mut fleet, "west", &read_only);
    fleet.report("west").await;
    let status = fs::read_to_string(format!("/proc/{}/status", fleet.processes["west"].id())).unwrap();
    let locked = status.lines().find_map(|line| line.strip_prefix("VmLck:")).unwrap();
    assert_ne!(locked.trim(), "0 kB");
    fleet.admin("add-auditor eve").succeeds();
    let record = fs::read(folder.join("data/configuration")).unwrap();

    hsm.sh(&command(&fleet, &format!("--no-wait --wrap '{}'", hsm.uri("storage")))).succeeds();
    let changes = || {
        fs::read_to_string(folder.join("node.log")).unwrap().matches("the storage key has changed").count()
    };
    until("the key has changed", async || changes() == 1).await;
    assert_ne!(fs::read(folder.join("data/configuration")).unwrap(), record);
    hsm.restart(&mut fleet, "west", &read_only);
    pair.collect(&waiting).await;
    fs::rename(folder.join("storage.key.next"), folder.join("storage.key")).unwrap();
    hsm.restart(&mut fleet, "west", &read_only);
    fleet.settle().await;
    pair.rekey().await;
}
