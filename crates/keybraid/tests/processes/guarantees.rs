//! `admin guarantee`, and what other changes do to a guarantee.

use std::path::Path;

use keybraid_core::{KeyId, Priority};
use serde_json::{Value, json};

use crate::harness::*;

fn standing(dir: &Path) -> Value {
    let status: Value = serde_json::from_str(&run_in(dir, "status --json --seconds 1").stdout).unwrap();
    status["guarantees"]["pairs"].clone()
}

async fn next_keys_class(dir: &Path) -> Priority {
    let (key, _) = Pair::enrolled(dir, "alice", "bob").issue().await;
    KeyId(key.id).origin().unwrap().1.priority
}

/// The southern path of [`SMALL`] can book 14,000 bits a second.
#[tokio::test]
async fn a_guarantee_is_admitted_or_refused_and_follows_its_network() {
    let scratch = Scratch::new();
    let (up, file) = (Up::start(scratch.path(), SMALL).await, scratch.path().join("edited.toml"));
    let (dir, apply) = (&up.dir, format!("admin apply {}", file.display()));
    let admin = |words: &str| run_in(dir, &format!("admin {words}"));
    admin("guarantee alice bob 14001").fails(2, "south");
    admin("guarantee alice nobody 1").fails(2, "nobody");
    admin("enrol eve --node west --priority guaranteed").fails(2, "critical");
    assert_eq!(next_keys_class(dir).await, Priority::Normal);
    admin("guarantee alice bob 14000").succeeds();
    assert_eq!(next_keys_class(dir).await, Priority::Guaranteed);
    admin("guarantee bob alice 1").fails(2, "south");
    let whole =
        json!([{ "master": "alice", "slave": "bob", "bits_per_s": 14000, "in_force": true, "risk": null }]);
    assert_eq!(standing(dir), whole);

    // A file does not undo the command, and owns the guarantee once it has agreed.
    std::fs::write(&file, SMALL).unwrap();
    assert!(run_in(dir, &apply).succeeds().stdout.contains("leave the guarantee"));
    let exported = admin("export").succeeds().stdout;
    for (rate, code) in [("14000", 0), ("15000", 2), ("9000", 0)] {
        std::fs::write(&file, exported.replace("bits_per_s = 14000", &format!("bits_per_s = {rate}")))
            .unwrap();
        assert_eq!(run_in(dir, &apply).code, Some(code));
    }
    assert_eq!(standing(dir)[0]["bits_per_s"], 9000);

    assert!(admin("retire-link west south").succeeds().stdout.contains("at risk"));
    until("the alarm", async || run_in(dir, "status --seconds 1").stdout.contains("guarantee-at-risk")).await;
    assert!(standing(dir)[0]["risk"].as_str().unwrap().contains("north"));
    assert_eq!(next_keys_class(dir).await, Priority::Guaranteed);
    assert!(admin("add-link west east --kbps 20").succeeds().stdout.contains("protect"));

    admin("add-node centre --link west=20 --link east=20").succeeds();
    until("the move", async || admin("move bob --node centre").code == Some(0)).await;
    until("no risk", async || standing(dir)[0]["risk"].is_null()).await;
    assert_eq!(next_keys_class(dir).await, Priority::Guaranteed);
    assert!(admin("revoke bob").succeeds().stdout.contains("end the guarantee"));
    admin("enrol bob --node east").succeeds();
    assert_eq!(standing(dir), json!([]));
}

/// W763. Without `east`, the only way to `spare` is a link that can book 1,400 bits a second.
#[tokio::test]
async fn a_guarantee_needs_room_for_a_recovery_too() {
    let scratch = Scratch::new();
    let links = "{ ends = ['spare', 'east'], kbps = 20.0 }, { ends = ['spare', 'north'], kbps = 2.0 },";
    let network = SMALL.replace("link = [", &format!("link = [{links}"));
    let network = network.replace("node = [", "node = [{ name = 'spare', at_km = [9.0, 3.0] },");
    let up = Up::start(scratch.path(), &network).await;
    let admin = |words: &str| run_in(&up.dir, &format!("admin {words}"));
    admin("enrol dave --node east --recovery spare").succeeds();
    admin("guarantee alice dave 1401").fails(2, "at west and spare, link spare–north is short of room");
    admin("guarantee alice dave 1400").succeeds();
    assert!(admin("retire-link north spare").succeeds().stdout.contains("at risk"));
    let risk = standing(&up.dir)[0]["risk"].to_string();
    assert!(risk.contains("no links join west to spare"), "{risk}");
}

#[test]
fn a_scenario_whose_guarantees_do_not_fit_is_planned_but_not_run() {
    let scratch = Scratch::new();
    let file = scratch.path().join("scenario.toml").display().to_string();
    std::fs::write(scratch.path().join("small.toml"), SMALL).unwrap();
    let traffic = "traffic = [{ from = 'west', to = 'east', pairs = 55, guaranteed = true }]";
    std::fs::write(&file, format!("network = 'small.toml'\nduration_s = 2\n{traffic}")).unwrap();
    assert!(keybraid(&["plan", &file]).succeeds().stdout.contains("55 for 14.1 kbit/s, 1 at risk"));
    ["simulate", "drill"].into_iter().for_each(|command| keybraid(&[command, &file]).fails(2, "south"));
}
