//! What a direct connection bears, and what no key or peer should hold up for good.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::rig::*;
use crate::{both_ways, noise, rest};

/// Tokio would take a read that ends before an urgent byte for the last.
async fn read_past_urgent(socket: &TcpStream, count: usize) -> Vec<u8> {
    let (mut got, mut room) = (Vec::new(), vec![0; 1 << 16]);
    until(async || {
        while let Ok(more @ 1..) = std::io::Read::read(&mut &*SockRef::from(socket), &mut room) {
            got.extend(&room[..more]);
        }
        (got.len() >= count).then_some(())
    })
    .await;
    got
}

async fn pause(rig: &Rig, ends: &[usize]) {
    rig.node.is_short.store(true, SeqCst);
    for end in ends {
        rig.until_metric(*end, "keyed", |keyed| keyed == 0.0).await;
    }
}

/// S2560
#[tokio::test]
async fn an_urgent_byte_arrives_as_urgent_and_holds_up_nothing() {
    let rig = Rig::new(LISTEN);
    for (sender, is_inline) in [(ALICE, false), (ALICE, true), (BOB, false), (BOB, true)] {
        let ends = rig.open().await;
        let (from, to) = (SockRef::from(&ends[sender]), &ends[1 - sender]);
        SockRef::from(to).set_out_of_band_inline(is_inline).unwrap();
        for before in [&b"before"[..], b"", &[7; 9000]] {
            from.set_tcp_cork(true).unwrap();
            from.send_out_of_band(&[before, b"!"].concat()).and(from.send(b"after")).unwrap();
            from.set_tcp_cork(false).unwrap();
            let expected = [before, if is_inline { b"!" } else { b"" }, b"after"].concat();
            assert!(read_past_urgent(to, expected.len()).await == expected);
        }
    }
}

/// L2565. Linux would give up the bytes of a socket that the proxy had closed.
#[tokio::test]
async fn a_connection_is_kept_until_its_reader_has_taken_the_end_of_a_reply() {
    let rig = Rig::new(LISTEN);
    let ([mut near, mut far], reply) = (rig.open().await, noise(250_000));
    near.shutdown().await.unwrap();
    far.write_all(&reply).await.and(far.shutdown().await).unwrap();
    rig.until_metric(ALICE, "received_bytes_total", |got| got == reply.len() as f64).await;
    rig.rekeys(2).await;
    assert_eq!(rig.metric(ALICE, "connections").await, 1.0);
    assert!(rest(&mut near).await == reply);
    rig.until_metric(ALICE, "connections", |open| open == 0.0).await;
}

/// K2567
#[tokio::test]
async fn a_reload_binds_the_key_in_force_to_its_greatest_age() {
    let rig = Rig::new(LISTEN);
    for end in [ALICE, BOB] {
        assert_eq!(rig.reload(end, "max_age_s = 4", "max_age_s = 3600").await, "done\n");
    }
    let mut ends = rig.open().await;
    rig.rekeys(2).await;
    rig.node.is_short.store(true, SeqCst);
    for end in [BOB, ALICE] {
        let pauses = rig.metric(end, "pauses_total").await;
        assert_eq!(rig.reload(end, "max_age_s = 3600", "max_age_s = 4").await, "done\n");
        rig.until_metric(end, "keyed", |keyed| keyed == 0.0).await;
        rig.until_metric(end, "pauses_total", |now| now > pauses).await;
    }
    ends[ALICE].write_all(b"a").await.unwrap();
    assert!(timeout(Duration::from_secs(1), ends[BOB].read_u8()).await.is_err());
    rig.node.is_short.store(false, SeqCst);
    assert_eq!(soon(ends[BOB].read_u8()).await.unwrap(), b'a');
}

/// S2572
#[tokio::test]
async fn a_target_that_reads_nothing_is_reset_when_the_caller_stops() {
    let mut rig = Rig::new(LISTEN);
    let [mut near, mut far] = rig.open().await;
    while timeout(Duration::from_millis(500), near.write_all(&[0; 1 << 16])).await.is_ok() {}
    pause(&rig, &[BOB]).await;
    rig.restart(ALICE);
    soon(far.write_all(&vec![0; 64 << 20])).await.unwrap_err();
}

/// S2564
#[tokio::test]
async fn a_paused_connection_ends_with_its_applications_reset() {
    let rig = Rig::new(LISTEN);
    let [near, mut far] = rig.open().await;
    pause(&rig, &[ALICE, BOB]).await;
    // Its next heartbeat finds no key.
    sleep(Duration::from_secs(6)).await;
    near.set_zero_linger().unwrap();
    drop(near);
    assert_eq!(until_reset(&mut far).await, b"");
    rig.until_metric(ALICE, "connections", |open| open == 0.0).await;
}

/// S2564
#[tokio::test]
async fn a_full_proxy_with_many_services_resets_the_excess_and_still_gets_keys() {
    let mut rig = Rig::new(LISTEN);
    let service = |port| {
        let (accept, connect) = (rig.at(port), rig.at(LISTEN));
        format!("[[outbound]]\nservice = 'db'\naccept = '{accept}'\npeer = 'bob'\nconnect = '{connect}'\n")
    };
    let text =
        std::fs::read_to_string(rig.file(ALICE)).unwrap() + &String::from_iter((8000..8200).map(service));
    std::fs::write(rig.file(ALICE), text).unwrap();
    rig.restart_with_files(ALICE, 400);
    let mut held = Vec::new();
    loop {
        let mut near = rig.connect(ACCEPT).await;
        tokio::select! {
            far = soon(rig.target.accept()) => held.push([near, far.unwrap().0]),
            _ = near.read_u8() => break,
        }
    }
    rig.rekeys(2).await;
    assert!(!held.is_empty() && !rig.log(ALICE).contains("Too many open files"));
}

/// P2561
#[tokio::test]
async fn a_new_connection_waits_while_only_the_called_end_lacks_a_key() {
    let rig = Rig::new(LISTEN);
    assert_eq!(rig.reload(ALICE, "max_age_s = 4", "max_age_s = 3600").await, "done\n");
    rig.rekeys(2).await;
    pause(&rig, &[BOB]).await;
    let mut near = rig.connect(ACCEPT).await;
    // Two of the called end's waits outlast the caller's patience.
    assert!(timeout(Duration::from_secs(23), near.read_u8()).await.is_err(), "it was reset");
    rig.node.is_short.store(false, SeqCst);
    both_ways(&mut [near, soon(rig.target.accept()).await.unwrap().0]).await;
}

/// P2569
#[tokio::test]
async fn both_logs_say_that_a_caller_is_not_listed() {
    let rig = Rig::new(LISTEN);
    assert_eq!(rig.reload(BOB, "['alice']", "['dave']").await, "done\n");
    until(async || {
        assert_eq!(until_reset(&mut rig.connect(ACCEPT).await).await, b"");
        rig.log(ALICE).contains("does not list this peer").then_some(())
    })
    .await;
    assert_eq!(rig.log(BOB).matches("no [[inbound]] has the peer \"alice\"").count(), 1);
    assert_eq!(rig.reload(BOB, "['dave']", "['alice']").await, "done\n");
    rig.rekeys(1).await;
    both_ways(&mut rig.open().await).await;
}

/// W2571
#[tokio::test]
async fn a_restart_of_the_called_proxy_is_not_taken_for_tampering() {
    let mut rig = Rig::new(LISTEN);
    assert_eq!(rig.reload(ALICE, "max_age_s = 4", "max_age_s = 3600").await, "done\n");
    rig.rekeys(2).await;
    rig.node.is_short.store(true, SeqCst);
    rig.restart(BOB);
    until(async || {
        let _near = rig.connect(ACCEPT).await;
        sleep(Duration::from_millis(200)).await;
        rig.log(BOB).contains("under a key that this end lacks").then_some(())
    })
    .await;
    assert_eq!(rig.metric(BOB, "bad_records_total").await, 0.0);
}
