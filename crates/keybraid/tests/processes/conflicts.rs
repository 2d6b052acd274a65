//! While two operators' directories are both in force, no node denies a key that the other side has issued.

use keybraid_core::AlarmKind;
use keybraid_etsi::Request;

use crate::harness::*;

#[tokio::test]
async fn a_node_on_the_other_side_of_a_race_denies_no_live_key() {
    let network = SMALL.replace("apps = [\"alice\"]", "apps = ['alice', 'carol', 'mallory', 'x', 'y']");
    let network = network.replace("[\"bob\"]", "['bob', 'erin']").replace("relay_only = true", "apps = []");
    let mut fleet = Fleet::start(&network).await;
    let (copy, others) = (fleet.copy(), ["west", "north", "south"]);
    let [bob, erin, mallory] = ["bob", "erin", "mallory"].map(|name| fleet.app_at(name, "east"));
    fleet.kill(&["east"]);
    for change in
        ["enrol dave --node west", "move alice --node north", "move erin --node north", "revoke mallory"]
    {
        fleet.admin(change).fails(1, "east");
    }
    fleet.kill(&others);
    fleet.revive_and_wait(&["east"]).await;
    // Each side then knows of two moves.
    for change in ["move x --node south", "move y --node south"] {
        run_in(&copy, &format!("admin {change}")).fails(1, "not updated");
    }
    fleet.revive_and_wait(&others).await;
    until("east has heard of the race", async || {
        fleet.report("east").await.status.alarms.iter().any(|it| it.kind == AlarmKind::ConfigConflict)
    })
    .await;

    let mut waiting = Vec::new();
    for (master, slave) in [("dave", &bob), ("alice", &bob), ("carol", &erin)] {
        let key = client_in(&fleet.dir, master).new_key(&slave.name).await.unwrap();
        // The first few could be refused for a session that has yet to open.
        for _ in 0..10 {
            let reply = slave.send(&Request::dec_keys(master, &[key.id])).await.unwrap();
            assert_eq!(reply.status, 503, "{master}'s key for {}", slave.name);
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        waiting.push((master, slave, key));
    }
    until("a revoked name is told so", async || mallory.enc_keys_status("bob").await == Some(401)).await;

    fleet.admin("pull").succeeds();
    for (master, slave, key) in waiting {
        let collected = client_in(&fleet.dir, &slave.name).collect_key(master, key.id).await;
        assert_eq!(collected.unwrap().bytes, key.bytes);
    }
    until("answers are final again", async || bob.enc_keys_status("nobody").await == Some(400)).await;
}
