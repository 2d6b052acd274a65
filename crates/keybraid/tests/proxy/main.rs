//! `keybraid proxy`, as real processes.

mod faults;
mod rig;
mod tap;
mod wire;

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use rand::RngCore;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use rig::*;

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

async fn rest(socket: &mut TcpStream) -> Vec<u8> {
    let mut got = Vec::new();
    soon(socket.read_to_end(&mut got)).await.unwrap();
    got
}

async fn both_ways([near, far]: &mut [TcpStream; 2]) {
    pass(near, far, b"ping").await;
    pass(far, near, b"pong").await;
}

#[tokio::test]
async fn each_direction_closes_by_itself_after_all_its_bytes() {
    let rig = Rig::new(LISTEN);
    for first in [ALICE, BOB] {
        let mut ends = rig.open().await;
        ends.swap(0, first);
        let ([mut one, mut other], [question, answer]) = (ends, [20 << 20; 2].map(noise));
        let ask = async { one.write_all(&question).await.and(one.shutdown().await).unwrap() };
        assert!(tokio::join!(ask, rest(&mut other)).1 == question);
        let sent = &answer;
        assert!(
            tokio::join!(async move { other.write_all(sent).await.unwrap() }, rest(&mut one)).1 == answer
        );
    }
    for end in [ALICE, BOB] {
        rig.until_metric(end, "connections", |open| open == 0.0).await;
        assert_eq!(rig.metric(end, "resets_total").await, 0.0);
    }
}

#[tokio::test]
async fn a_pair_spends_one_key_a_period_however_many_connections_it_has() {
    let (began, rig) = (Instant::now(), Rig::new(LISTEN));
    let mut all = Vec::new();
    for _ in 0..200 {
        all.push(rig.open().await);
    }
    rig.rekeys(2).await;
    for ends in &mut all {
        both_ways(ends).await;
    }
    // A period is up to a tenth short, and a round that the slave's start cuts short may come on top.
    assert!(f64::from(rig.node.issued.load(SeqCst)) <= began.elapsed().as_secs_f64() / 0.9 + 3.0);
}

#[tokio::test]
async fn a_shortage_pauses_old_and_new_connections_and_loses_none() {
    let rig = Rig::new(LISTEN);
    let mut ends = rig.open().await;
    rig.node.is_short.store(true, SeqCst);
    for end in [ALICE, BOB] {
        rig.until_metric(end, "keyed", |keyed| keyed == 0.0).await;
    }
    let mut newcomer = rig.connect(ACCEPT).await;
    newcomer.write_all(b"new").await.unwrap();
    let [near, far] = &mut ends;
    near.write_all(b"a").await.and(far.write_all(b"b").await).and(far.shutdown().await).unwrap();
    // For longer than a new connection waits for a proxy that is away.
    tokio::select! {
        _ = near.readable() => panic!("it passed without a key"),
        _ = far.read_u8() => panic!("it passed without a key"),
        _ = rig.target.accept() => panic!("it was opened without a key"),
        () = sleep(Duration::from_secs(18)) => {}
    }
    rig.node.is_short.store(false, SeqCst);
    assert_eq!((rest(near).await, soon(far.read_u8()).await.unwrap()), (b"b".into(), b'a'));
    newcomer.shutdown().await.unwrap();
    assert_eq!(rest(&mut soon(rig.target.accept()).await.unwrap().0).await, b"new");
    assert!(rig.metric(ALICE, "pauses_total").await >= 1.0);
}

#[tokio::test]
async fn either_end_alone_keeps_to_its_greatest_age() {
    for lax in [ALICE, BOB] {
        let rig = Rig::new(LISTEN);
        assert_eq!(rig.reload(lax, "max_age_s = 4", "max_age_s = 3600").await, "done\n");
        let mut ends = rig.open().await;
        rig.rekeys(2).await;
        rig.node.is_short.store(true, SeqCst);
        rig.until_metric(1 - lax, "keyed", |keyed| keyed == 0.0).await;
        assert_eq!(rig.metric(lax, "keyed").await, 1.0);
        ends[lax].write_all(b"a").await.unwrap();
        assert!(timeout(Duration::from_secs(1), ends[1 - lax].read_u8()).await.is_err());
        rig.node.is_short.store(false, SeqCst);
        assert_eq!(soon(ends[1 - lax].read_u8()).await.unwrap(), b'a');
    }
}

/// Its session gets no more keys, so it would wait for ever.
#[tokio::test]
async fn a_connection_that_waits_to_deliver_ends_with_the_other_proxy() {
    let mut rig = Rig::new(LISTEN);
    assert_eq!(rig.reload(ALICE, "max_age_s = 4", "max_age_s = 3600").await, "done\n");
    let [mut near, mut far] = rig.open().await;
    rig.rekeys(2).await;
    rig.node.is_short.store(true, SeqCst);
    rig.until_metric(BOB, "keyed", |keyed| keyed == 0.0).await;
    near.write_all(b"a").await.unwrap();
    rig.until_metric(ALICE, "sent_bytes_total", |sent| sent == 2.0).await;
    rig.restart(ALICE);
    assert_eq!(until_reset(&mut far).await, b"");
}

#[tokio::test]
async fn records_wait_for_a_reader_long_after_their_keys_have_gone_out_of_use() {
    let rig = Rig::new(LISTEN);
    let ([mut near, mut far], mut sent) = (rig.open().await, Vec::new());
    // Only until Bob's proxy is stuck, so that the later records are sealed under later keys and wait on the way.
    while rig.metric(BOB, "received_bytes_total").await >= sent.len() as f64 {
        sent.extend(noise(200_000));
        near.write_all(&sent[sent.len() - 200_000..]).await.unwrap();
        let _ = timeout(
            Duration::from_secs(2),
            rig.until_metric(BOB, "received_bytes_total", |got| got > sent.len() as f64),
        )
        .await;
    }
    for _ in 0..20 {
        sent.push(rand::random());
        near.write_all(&sent[sent.len() - 1..]).await.unwrap();
        rig.rekeys(1).await;
    }
    drop(near);
    assert!(rest(&mut far).await == sent);
}

#[tokio::test]
async fn a_proxy_that_is_killed_resets_both_applications_and_serves_again() {
    let mut rig = Rig::new(LISTEN);
    for end in [ALICE, BOB] {
        let mut ends = rig.open().await;
        both_ways(&mut ends).await;
        rig.restart(end);
        for socket in &mut ends {
            assert_eq!(until_reset(socket).await, b"");
        }
    }
    both_ways(&mut rig.open().await).await;
}

#[tokio::test]
async fn an_applications_reset_is_passed_on_after_its_last_bytes() {
    let rig = Rig::new(LISTEN);
    for end in [ALICE, BOB] {
        let mut ends = rig.open().await;
        ends.swap(0, end);
        let [mut one, mut other] = ends;
        one.write_all(b"fatal").await.and(one.set_zero_linger()).unwrap();
        drop(one);
        assert_eq!(until_reset(&mut other).await, b"fatal");
    }
}

/// The kernel tells of a reset once. If a write is told, the next read sees what looks like an orderly close.
#[tokio::test]
async fn a_reset_that_meets_a_write_is_no_orderly_close_either() {
    let rig = Rig::new(LISTEN);
    let [mut near, mut far] = rig.open().await;
    // Both proxies end up waiting to write, in both directions.
    for socket in [&mut near, &mut far] {
        while timeout(Duration::from_millis(500), socket.write_all(&[0; 1 << 16])).await.is_ok() {}
    }
    drop(far);
    until_reset(&mut near).await;
}

#[tokio::test]
async fn only_the_files_own_services_and_peers_are_served() {
    let rig = Rig::new(LISTEN);
    let other = format!(
        "[[inbound]]\nservice = 'secret'\npeers = ['carol']\ntarget = '{}'\n[[inbound]]",
        rig.at(TARGET)
    );
    assert_eq!(rig.reload(BOB, "[[inbound]]", &other).await, "done\n");
    let mut service = "'db'".to_owned();
    for wanted in ["'secret'", "'127.0.0.1'"] {
        assert_eq!(
            rig.reload(ALICE, &std::mem::replace(&mut service, wanted.into()), wanted).await,
            "done\n"
        );
        assert_eq!(until_reset(&mut rig.connect(ACCEPT).await).await, b"");
    }
    assert_eq!(rig.reload(BOB, "['alice']", "['dave']").await, "done\n");
    assert_eq!(rig.reload(ALICE, &service, "'db'").await, "done\n");
    assert_eq!(until_reset(&mut rig.connect(ACCEPT).await).await, b"");
    assert!(timeout(Duration::from_millis(100), rig.target.accept()).await.is_err());
}

#[tokio::test]
async fn a_reload_ends_only_the_connections_that_it_forbids() {
    let rig = Rig::new(LISTEN);
    let mut ends = rig.open().await;
    for end in [ALICE, BOB] {
        rig.renew(end);
        assert_eq!(rig.reload(end, "max_age_s = 4", "max_age_s = 5").await, "done\n");
    }
    let taken = format!(
        "[[outbound]]\nservice = 'x'\naccept = '{}'\npeer = 'bob'\nconnect = 'x:1'\n[[outbound]]\nservice = 'y'",
        rig.at(TARGET)
    );
    assert!(rig.reload(ALICE, "[[outbound]]\nservice = 'db'", &taken).await.contains("cannot listen"));
    assert!(rig.reload(ALICE, "url", "uri").await.contains("unknown field"));
    let check = rig.command(ALICE).arg("--check").output().unwrap();
    assert_eq!(check.status.code(), Some(2));
    assert!(rig.command(BOB).arg("--check").output().unwrap().status.success());
    rig.rekeys(6).await;
    both_ways(&mut ends).await;
    both_ways(&mut rig.open().await).await;

    assert_eq!(rig.reload(BOB, "'db'", "'other'").await, "done\n");
    for socket in &mut ends {
        assert_eq!(until_reset(socket).await, b"");
    }
}

/// S1980
#[tokio::test]
async fn a_peer_that_opens_line_after_line_loses_its_oldest() {
    let rig = Rig::new(LISTEN);
    let mut ends = rig.open().await;
    let mut tls =
        keybraid_tls::application_client(&rig.identity("alice"), &rig.ca.trust().unwrap(), "bob").unwrap();
    std::sync::Arc::make_mut(&mut tls).alpn_protocols = vec![keybraid_proxy::KEYS_PROTOCOL.into()];
    let (connector, bob, mut lines) =
        (tokio_rustls::TlsConnector::from(tls), rig.at(LISTEN).ip(), Vec::new());
    for _ in 0..140 {
        lines.push(connector.connect(bob.into(), rig.connect(LISTEN).await).await.unwrap());
    }
    // A line that is not silent has no other end.
    let probe = format!("{{\"tunnel\":\"none\",\"round\":\"{}\",\"says\":\"probe\"}}\n", "0".repeat(32));
    until(async || {
        let mut open = 0;
        for line in &mut lines {
            open += usize::from(line.write_all(probe.as_bytes()).await.and(line.flush().await).is_ok());
        }
        (open <= 128).then_some(())
    })
    .await;
    rig.rekeys(1).await;
    both_ways(&mut ends).await;
}
