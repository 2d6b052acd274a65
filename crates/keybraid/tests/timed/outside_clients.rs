//! Other people's client programs. They do not wait out a refusal, so they need prompt cores.

use std::process::{Command, Stdio};

use crate::harness::*;

const INTEROP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop");

/// Runs one of the programs in `interop`. They do not retry, so this first lets the links fill.
async fn outside_client_works(network: &str, command: &mut Command) {
    let net = Net::start(network).await;
    for relay in ["north", "south"] {
        let stocked = async || net.status(relay).await.links.iter().all(|link| link.intake_bytes > 8000);
        until("the links hold a few seconds of key", stocked).await;
    }
    command.arg(net.layout().ca());
    for [url, _, cert, key] in ["alice", "bob"].map(|app| net.access(app)) {
        command.args([url.rsplit(':').next().unwrap(), &cert, &key]);
    }
    let output = command.env("no_proxy", "localhost").stderr(Stdio::inherit()).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "both ends got the same keys\n");
}

#[tokio::test]
#[ignore = "needs the PyPI package etsi-qkd-014-client"]
async fn the_pypi_client_works_unmodified() {
    outside_client_works(SMALL, Command::new("python3").arg(format!("{INTEROP}/pypi_client.py"))).await;
}

#[tokio::test]
#[ignore = "needs the PyPI package skip-qkd"]
async fn the_skip_client_works_unmodified() {
    outside_client_works(&small_for_skip(), Command::new("python3").arg(format!("{INTEROP}/skip_client.py")))
        .await;
}

#[tokio::test]
#[ignore = "needs the headers of OpenSSL and libsodium"]
async fn the_etsi014_client_crate_works_unmodified() {
    let target = concat!(env!("CARGO_TARGET_TMPDIR"), "/interop");
    // The build gives way to the tests beside it.
    let mut build = Command::new("chrt");
    build
        .args(["--idle", "0", env!("CARGO"), "build", "--quiet", "--locked", "--target-dir", target])
        // To write its C header, the crate would ask the registry for what only its own lock file names.
        .env("E14_NO_BINDINGS", "1")
        .current_dir(format!("{INTEROP}/rust"));
    assert!(build.status().unwrap().success());
    outside_client_works(SMALL, &mut Command::new(format!("{target}/debug/keybraid-interop"))).await;
}

#[tokio::test]
#[ignore = "needs the crate daisyway, installed"]
async fn daisyway_works_unmodified() {
    let (net, claim) = (Net::start(SMALL).await, claim_ports());
    net.pair().rekey().await;
    let (address, file) =
        (claim.local_addr().unwrap(), |app: &str, kind| net.dir().join(app).with_extension(kind));
    let start = |app: &str, peer: &str, part: &str| {
        let ([url, ca, cert, key], out) = (net.access(app), file(app, "out"));
        let [own_key, peers_key] = [app, peer].map(|name| format!("{name:A<43}="));
        let config = format!(
            "peer.{part} = '{address}'
            outfile.path = {out:?}
            wireguard = {{ self_public_key = '{own_key}', peer_public_key = '{peers_key}' }}
            [etsi014]
            url = '{url}'
            remote_sae_id = '{peer}'
            interval_secs = 1
            tls_cacert = {ca:?}
            tls_cert = {cert:?}
            tls_key = {key:?}"
        );
        let path = file(app, "toml");
        std::fs::write(&path, config).unwrap();
        let command = ["env", "no_proxy=*", "daisyway", "exchange", "--config", path.to_str().unwrap()];
        Daemon::start(&command, &file(app, "log"))
    };
    let _ends = [start("alice", "bob", "listen"), start("bob", "alice", "endpoint")];

    // An end with no key writes a random one.
    let mut agreed = std::collections::BTreeSet::new();
    until("both ends have had the same three keys", async || {
        let [ours, theirs] = ["alice", "bob"].map(|app| std::fs::read(file(app, "out")).unwrap_or_default());
        agreed.extend((ours.len() == 44 && ours == theirs).then_some(ours));
        agreed.len() == 3
    })
    .await;
}
