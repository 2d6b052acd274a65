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
                // The command makes the file, and cannot finish without the node.
                hsm.sh(&command(&fleet, &format!("--wrap '{}'", hsm.uri("storage"))))
                    .fails(1, "does not run here");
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
    eventually(async || {
        Some(run_in(&fleet.dir, "audit verify")).filter(|it| it.code != Some(0)).map_or(Ok(()), Err)
    })
    .await;
    let found = run_in(&fleet.dir, &format!("audit query --node west --id {}", waiting.id)).succeeds();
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
    pair.collect(&waiting).await;
    // With no option, the new key is wrapped as the old one was.
    hsm.sh(&command(&fleet, "")).succeeds();
    for name in ["storage.key", "mask.key"] {
        assert!(fs::read_to_string(folder.join(name)).unwrap().starts_with(&hsm.uri("storage")), "{name}");
    }
    pair.rekey().await;
    let thief = Hsm::new();
    thief.sh(&check).fails(2, "no such secret key");
}
