//! A change goes to many machines at once.

use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::Duration;

use keybraid_cluster::Options;
use keybraid_config::NodeSettings;

use super::*;

/// Each is waited for 30 s. Sixteen at a time, the last machine's turn would come after two minutes.
#[tokio::test]
async fn machines_that_hang_keep_a_change_from_no_other() {
    let net = Net::prepare(&chain(80, 400.0), Options::default());
    let settings = |node| std::fs::read_to_string(net.layout().node(&format!("n{node}")).config()).unwrap();
    let listen = |node| TcpListener::bind(NodeSettings::parse(&settings(node)).unwrap().api_listen).unwrap();
    let _hung = Vec::from_iter((0..79).map(listen));
    let config = net.layout().node("n79").config();
    let _node = Daemon::start(
        &[KEYBRAID, "node", "--config", config.to_str().unwrap()],
        &config.with_extension("log"),
    );
    net.status("n79").await;
    let mut command = Command::new(KEYBRAID);
    command.args(["admin", "drain", "n1", "--dir"]).arg(net.dir()).stderr(Stdio::null());
    let (mut drain, operator) = (command.spawn().unwrap(), Operator::open(net.dir()).unwrap());
    let last = operator.map.machine_named("n79").unwrap();
    let arrives = async {
        while !operator.machine_status(last).await.is_ok_and(|it| it.revision.edition > 1) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let arrived = tokio::time::timeout(Duration::from_secs(120), arrives).await;
    drain.kill().and_then(|()| drain.wait()).unwrap();
    assert!(arrived.is_ok(), "the change waited for the machines that hang");
}
