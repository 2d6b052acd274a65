//! A791: each desk has a CA that is kept to its own subjects, and applications whose IDs are bare words.

use keybraid_cluster::Layout;
use keybraid_etsi::Request;

use super::access::{at_west, is_alice};
use super::bank::*;
use crate::harness::*;

fn desks() -> Bank {
    let bank = Bank::new();
    for desk in ["Bonds", "Rates"] {
        bank.sh(&format!("printf '[req]\\ndistinguished_name=own\\n[own]\\nO={desk}\\n' > req.cnf"));
        let limits = "-config req.cnf -addext 'nameConstraints=critical,permitted;dirName:own'";
        bank.issue(desk, "root", &format!("/CN={desk}"), &format!("{P256} {CA} {limits}"), 200);
    }
    bank
}

#[tokio::test]
async fn a_desks_ca_certifies_only_the_ids_that_it_was_given() {
    let (net, bank) = (Net::start(SMALL).await, desks());
    bank.sh("cat Bonds.pem Rates.pem > both.pem");
    bank.run(net.dir(), "admin trust-ca @Bonds.pem").fails(2, "--id");
    bank.run(net.dir(), "admin trust-ca @both.pem --id alice").fails(2, "Give each alone");
    bank.run(net.dir(), "admin trust-ca @issuing.pem --id alice").fails(2, "--id is only for");
    bank.run(net.dir(), "admin trust-ca @Bonds.pem --id alice").succeeds();
    bank.run(net.dir(), "admin trust-ca @Rates.pem --id carol").succeeds();
    let [own, impostor] =
        ["Bonds", "Rates"].map(|desk| bank.caller("one", desk, &format!("/O={desk}/CN=alice"), ""));
    assert_eq!(final_status(&at_west(net.dir(), impostor), &Request::status("bob")).await, 401);

    // As with a new CRL.
    bank.run(net.dir(), "admin trust-ca @Bonds.pem").succeeds();
    assert!(is_alice(net.dir(), own.clone()).await);
    bank.run(net.dir(), "admin trust-ca @Bonds.pem --id dave").fails(2, "application \"alice\"");
    bank.run(net.dir(), "admin trust-ca @Bonds.pem --id dave --yes").succeeds();
    assert!(!is_alice(net.dir(), own).await);
}

#[tokio::test]
async fn one_that_release_0_4_0_trusted_works_on_and_must_be_given_its_ids_before_finalise() {
    let (deployed, bank) = (Deployed::bundle(), desks());
    let (dir, layout) = (&deployed.dir, Layout::new(&deployed.dir).unwrap());
    bank.run(dir, "admin --offline trust-ca @Bonds.pem --id alice").succeeds();
    let ca = std::fs::read_to_string(layout.ca()).unwrap();
    std::fs::write(
        layout.ca(),
        String::from_iter(ca.split_inclusive('\n').filter(|it| !it.contains("IDs:"))),
    )
    .unwrap();
    let mut map: serde_json::Value = serde_json::from_slice(&std::fs::read(layout.map()).unwrap()).unwrap();
    map["formats"] = serde_json::json!({ "protocol": 5, "store": 6 });
    std::fs::write(layout.map(), map.to_string()).unwrap();
    run_in(dir, "admin --offline sync").succeeds();
    let _running = deployed.start_all();
    deployed.sync().await;
    let alice = at_west(dir, bank.caller("one", "Bonds", "/O=Bonds/CN=alice", ""));
    assert_eq!(final_status(&alice, &Request::status("bob")).await, 200);

    run_in(dir, "admin finalise").fails(2, "--id");
    bank.run(dir, "admin trust-ca @Bonds.pem --id alice").succeeds();
    run_in(dir, "admin finalise").succeeds();
    assert_eq!(final_status(&alice, &Request::status("bob")).await, 200);
}
