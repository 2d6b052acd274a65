//! A1484: every node is given the bundle from just before a revocation, and all restart.

use super::deltas::large;
use super::*;

async fn is_not_undone(mut net: Running, revoke: &str) {
    let (earlier, [bob, carol]) = (net.copy(), ["bob", "carol"].map(|name| App::enrolled(net.dir(), name)));
    run_in(net.dir(), revoke).succeeds();
    for node in NODES {
        net.kill(node).await;
        let (folder, old) = (net.file(node, ""), net.deployed.machine(&format!("old-{node}")));
        std::fs::rename(&folder, &old).unwrap();
        copy_folder(&earlier.join("nodes").join(node), &folder);
        let _ = std::fs::remove_dir_all(folder.join("data"));
        std::fs::rename(old.join("data"), folder.join("data")).unwrap();
    }
    NODES.into_iter().for_each(|node| net.revive(node));
    assert_ne!(ask_status(&carol, "alice").await.unwrap().status, 200);
    assert!(net.has_alarm("east", AlarmKind::ConfigBehind).await);

    net.deployed.sync().await;
    assert_eq!(final_status(&bob, &Request::status("alice")).await, 200);
    assert_eq!(final_status(&carol, &Request::status("alice")).await, 401);
}

#[tokio::test]
async fn a_revoked_certificate_stays_revoked() {
    let net = Running::start().await;
    let revoke = format!("admin revoke-cert {}", net.dir().join("apps/carol.pem").display());
    is_not_undone(net, &revoke).await;
}

#[tokio::test]
async fn a_name_that_a_delta_revoked_stays_revoked() {
    is_not_undone(large().await, "admin revoke carol").await;
}
