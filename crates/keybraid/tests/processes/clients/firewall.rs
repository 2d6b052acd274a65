//! The Rust client behind a firewall that forgets its connections.

use std::sync::Arc;
use std::time::Duration;

use keybraid_client::Client;
use keybraid_cluster::Operator;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::harness::*;

/// Passes connections on to `node`. Those that are open when `forget` is notified go silent.
async fn firewall(listener: TcpListener, node: String, forget: Arc<Notify>) {
    loop {
        let (mut near, _) = listener.accept().await.unwrap();
        let (mut far, forget) = (TcpStream::connect(&node).await.unwrap(), forget.clone());
        tokio::spawn(async move {
            tokio::select! {
                _ = copy_bidirectional(&mut near, &mut far) => {}
                () = forget.notified() => std::future::pending().await,
            }
        });
    }
}

#[tokio::test]
async fn a_call_is_served_after_every_kept_connection_goes_silent() {
    let net = Net::start(SMALL).await;
    let Operator { layout, map, .. } = Operator::open(net.dir()).unwrap();
    let west = &map.nodes.iter().find(|node| node.name == "west").unwrap().url;
    let (listener, forget) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(Notify::new()));
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(firewall(listener, west.trim_start_matches("https://").into(), forget.clone()));
    let alice = layout.application("alice");
    let open = || Client::open(&url, layout.ca(), &alice.cert, &alice.key).unwrap();

    // Long enough for a few tries, and far too short for one on each kept connection.
    let (client, mut tasks) = (Arc::new(open().with_deadline(Duration::from_secs(12))), JoinSet::new());
    for _ in 0..32 {
        let client = client.clone();
        tasks.spawn(async move { client.status("bob").await.unwrap() });
    }
    tasks.join_all().await;
    forget.notify_waiters();
    open().with_deadline(PATIENCE).new_key("bob").await.unwrap();

    client.new_key("bob").await.expect("only silent connections were tried");
}
