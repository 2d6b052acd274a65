//! The HAProxy recipe, as a slave meets it.

use keybraid_etsi::Request;

use crate::harness::*;

/// A caller that timed out just as its reply came closes in the same way.
#[tokio::test]
#[ignore = "needs HAProxy"]
async fn a_close_through_the_balancer_does_not_finish_a_key() {
    let (net, ports) = (Net::start(SMALL).await, claim_ports());
    let (port, east) = (ports.local_addr().unwrap().port(), net.cluster.settings("east").unwrap());
    let (api, monitor) = (east.api_listen, east.monitor_listen.unwrap().port());
    let command = format!(
        "env LISTEN=127.0.0.1:{port} FIRST={api} SECOND={api} FIRST_MONITOR={monitor} SECOND_MONITOR={monitor} haproxy -f"
    );
    let recipe = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/haproxy.cfg");
    let _balancer =
        Daemon::start(&Vec::from_iter(command.split(' ').chain([recipe])), &net.dir().join("haproxy.log"));
    let own = net.layout().application("bob").read().unwrap().credentials().unwrap();
    let (bob, mut pair) = (App::calling(&format!("https://localhost:{port}"), net.layout(), own), net.pair());
    once_listening(async || bob.send(&Request::status("alice")).await).await.unwrap();

    for _ in 0..5 {
        let (key, _) = pair.issue().await;
        bob.send(&Request::dec_keys("alice", &[key.id])).await.unwrap().keys().unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        pair.collect(&key).await;
    }
}
