//! An operator renews and revokes certificates, and changes the CA, while the network runs.

pub mod access;
pub mod bank;
mod changing_ca;
mod desks;
mod in_use;
mod outside;
mod revocations;
mod rollout;
mod standing;
mod trusted;

use keybraid_cluster::{IdentityFiles, Issuer, Options};
use keybraid_config::admin_api::STATUS_PATH;
use keybraid_etsi::Request;
use keybraid_tls::{Authority, Role};

use crate::harness::*;

fn customers_ca(scratch: &Scratch) -> IdentityFiles {
    let files = IdentityFiles { cert: scratch.path().join("own.pem"), key: scratch.path().join("own.key") };
    Authority::create("customer").unwrap().pem().write(&files.cert, &files.key).unwrap();
    files
}

async fn certificate_shown_to(app: &App) -> String {
    app.endpoint.connect().await.unwrap().peer().unwrap().fingerprint
}

#[tokio::test]
async fn renewal_changes_every_certificate_and_closes_no_connection() {
    let mut net = Net::start(SMALL).await;
    let certificates = |net: &Net| -> Vec<_> {
        let mut files = files_under(net.dir());
        files.retain(|file| file.extension() == Some("pem".as_ref()));
        files.retain(|file| !file.ends_with("ca.pem") && !file.ends_with("authority.pem"));
        files.into_iter().map(|file| std::fs::read_to_string(file).unwrap()).collect()
    };
    let (before, mut old_pair) = (certificates(&net), net.pair());
    let shown = certificate_shown_to(&old_pair.master).await;
    let mut connection = old_pair.master.endpoint.connect().await.unwrap();

    net.run("admin renew --days 30").succeeds();
    assert_eq!(certificates(&net).iter().filter(|cert| !before.contains(cert)).count(), 8);
    assert_ne!(certificate_shown_to(&old_pair.master).await, shown);
    assert_eq!(connection.send(&Request::status("bob")).await.unwrap().status, 200);
    old_pair.rekey().await;

    let (waiting, _) = old_pair.issue().await;
    net.restart("east");
    net.pair().collect(&waiting).await;
}

#[tokio::test]
async fn a_leaked_operator_certificate_can_be_revoked() {
    let (net, scratch) = (Net::start(SMALL).await, Scratch::new());
    let (files, leaked) = (net.layout().operator(), scratch.path().join("leaked.pem"));
    std::fs::copy(&files.cert, &leaked).unwrap();
    let url = net.cluster.operator().unwrap().map.nodes.swap_remove(0).url;
    let thief = App::calling(&url, net.layout(), files.read().unwrap().credentials().unwrap());
    let is_admitted =
        async || thief.send(&Request::get(STATUS_PATH)).await.is_ok_and(|reply| reply.status == 200);
    let revoke = format!("admin revoke-cert {}", leaked.display());

    net.run(&revoke).fails(2, "renew it first");
    net.run("admin renew --operator").succeeds();
    assert!(is_admitted().await);
    net.run(&revoke).succeeds();
    assert!(!is_admitted().await);
}

#[tokio::test]
async fn a_network_can_start_with_the_customers_ca() {
    let scratch = Scratch::new();
    let own = customers_ca(&scratch);
    // Its certificate file has its key too, which must not end up among the CAs that nodes are given.
    let pem = own.read().unwrap();
    std::fs::write(&own.cert, format!("{}{}", *pem.key, pem.cert)).unwrap();
    let net = Net::start_with(SMALL, Options { issuer: Issuer::Own(own), ..Options::default() }).await;
    assert_eq!(std::fs::read_to_string(net.layout().ca()).unwrap(), pem.cert);
    net.pair().rekey().await;
}

#[tokio::test]
async fn an_application_can_bring_a_certificate_from_a_ca_whose_key_we_lack() {
    let (net, scratch) = (Net::start(SMALL).await, Scratch::new());
    let IdentityFiles { cert, key } = customers_ca(&scratch);
    let own = Authority::load(&cert, &key).unwrap().issue(Role::Application, "alice", &[]).unwrap();
    let mut pair = net.pair();
    pair.master = App::calling(&pair.master.endpoint.to_string(), net.layout(), own.credentials().unwrap());
    assert_eq!(pair.master.enc_keys_status("bob").await, None);

    let as_saved_on_windows =
        format!("\u{feff}{}", std::fs::read_to_string(&cert).unwrap().replace('\n', "\r\n"));
    std::fs::write(&cert, as_saved_on_windows).unwrap();
    net.run(&format!("admin trust-ca {}", key.display())).fails(2, "no PEM certificate");
    net.run(&format!("admin trust-ca {}", cert.display())).succeeds();
    pair.rekey().await;
}

#[tokio::test]
async fn a_running_network_moves_to_the_customers_ca() {
    let (mut net, scratch) = (Net::start(SMALL).await, Scratch::new());
    let IdentityFiles { cert, key } = customers_ca(&scratch);
    net.run(&format!("admin add-ca --ca-cert {} --ca-key {}", cert.display(), key.display())).succeeds();
    let mut old_pair = net.pair();
    net.run("admin drop-old-cas").fails(2, "renew them all first");

    net.kill("south");
    net.run("admin renew").fails(2, "must reach every node");
    net.restart("south");
    net.cluster.wait_ready(PATIENCE).await.unwrap();
    net.run("admin renew").succeeds();
    old_pair.rekey().await;

    net.run("admin drop-old-cas").fails(2, "application \"alice\", which still calls");
    net.pair().rekey().await;
    net.run("admin drop-old-cas").succeeds();
    assert_eq!(std::fs::read(net.layout().ca()).unwrap(), std::fs::read(&cert).unwrap());
    assert_eq!(old_pair.master.enc_keys_status("bob").await, None);
    // New connections, to both its peers and its link devices.
    net.restart("west");
    net.cluster.wait_for_key(PATIENCE).await.unwrap();
    until("link key arrives", async || net.status("west").await.links[0].intake_bytes > 0).await;
    net.pair().rekey().await;
}
