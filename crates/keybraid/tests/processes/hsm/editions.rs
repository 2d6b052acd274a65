//! A machine whose token hangs can make no new connection, and learns of editions over those that it has (A1960).

use super::*;

/// Gives these machines keys in a token, which hangs once each has an open connection from alice.
pub(super) async fn hang(hsm: &Hsm, fleet: &mut Fleet, machines: &[&str]) -> Vec<Connection> {
    for machine in machines {
        hsm.adopt(fleet, machine).await;
    }
    fleet.settle().await;
    let mut open = Vec::new();
    for machine in machines {
        until("it is connected to all", async || fleet.report(machine).await.unconnected.is_empty()).await;
        open.push(fleet.app_at("alice", machine).endpoint.connect().await.unwrap());
    }
    fs::write(hsm.file("hang"), "").unwrap();
    for connection in &mut open {
        assert!(is_let_in(connection).await);
    }
    open
}

/// A machine closes the connections of an application that it knows to be revoked.
async fn is_let_in(connection: &mut Connection) -> bool {
    connection.send(&Request::status("bob")).await.is_ok_and(|reply| reply.status != 401)
}

pub(super) async fn until_shut_out(open: Vec<Connection>) {
    for mut connection in open {
        until("alice is shut out", async || !is_let_in(&mut connection).await).await;
    }
}

#[tokio::test]
async fn both_machines_of_a_node_take_megabytes_and_several_editions_at_once() {
    let network = SMALL.replace("name = \"west\",", "name = \"west\", standby = true,");
    let (hsm, mut fleet) = (Hsm::new(), Fleet::start(&network).await);
    let open = hang(&hsm, &mut fleet, &["west", "west.standby"]).await;
    let line = |number| format!("{{\"name\":\"{}-{number}\",\"node\":\"east\"}}\n", "long".repeat(14));
    let list = fleet.dir.join("applications.jsonl");
    fs::write(&list, fs::read_to_string(&list).unwrap() + &String::from_iter((0..20_000).map(line))).unwrap();
    for change in ["sync", "revoke alice", "drain north"] {
        fleet.admin(&format!("--offline {change}")).succeeds();
    }
    fleet.admin("sync").fails(1, "west");
    until_shut_out(open).await;
    let is_told = |line: &&str| line.contains("says that it has this edition in force");
    until("the command says so", async || fleet.admin("sync").stderr.lines().filter(is_told).count() == 2)
        .await;
}

/// The contacts of `n0` are `n1` and `n4`.
#[tokio::test]
async fn a_machine_that_has_lost_its_contacts_hears_from_any_other() {
    let (hsm, mut fleet) = (Hsm::new(), Fleet::start(&chain(5, 400.0)).await);
    let open = hang(&hsm, &mut fleet, &["n0"]).await;
    fleet.kill(&["n1", "n4"]);
    fleet.admin("revoke alice").fails(1, "n0");
    until_shut_out(open).await;
}
