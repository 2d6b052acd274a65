//! Other people's client programs. They do not wait out a refusal, so they need prompt cores.

use std::process::{Command, Stdio};

use crate::harness::*;

const INTEROP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop");

/// Runs one of the programs in `interop`. They do not retry, so this first lets the links fill.
async fn outside_client_works(command: &mut Command) {
    let net = Net::start(SMALL).await;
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
    outside_client_works(Command::new("python3").arg(format!("{INTEROP}/pypi_client.py"))).await;
}

#[tokio::test]
#[ignore = "needs the PyPI package skip-qkd"]
async fn the_skip_client_works_unmodified() {
    outside_client_works(Command::new("python3").arg(format!("{INTEROP}/skip_client.py"))).await;
}

#[tokio::test]
#[ignore = "needs the headers of OpenSSL and libsodium"]
async fn the_etsi014_client_crate_works_unmodified() {
    let target = concat!(env!("CARGO_TARGET_TMPDIR"), "/interop");
    // The build gives way to the tests beside it.
    let mut build = Command::new("chrt");
    build
        .args(["--idle", "0", env!("CARGO"), "build", "--quiet", "--locked", "--target-dir", target])
        .current_dir(format!("{INTEROP}/rust"));
    assert!(build.status().unwrap().success());
    outside_client_works(&mut Command::new(format!("{target}/debug/keybraid-interop"))).await;
}
