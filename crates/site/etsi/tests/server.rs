//! The server's limits, over real connections.

mod common;

use std::time::Duration;

use common::Site;
use keybraid_core::{Refusal, Secret};
use keybraid_etsi::*;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use uuid::Uuid;

/// Only a hang takes this long.
const HANG: Duration = Duration::from_secs(60);

async fn greeter(limits: ServeLimits) -> Site {
    Site::start(limits, |caller, _| async move { response::json(StatusCode::OK, &caller.name) }).await
}

async fn is_served(connection: &mut Connection) -> bool {
    connection.send(&Request::get("/")).await.is_ok_and(|reply| reply.status == 200)
}

async fn greeted(site: &Site, name: &str) -> Connection {
    let mut connection = site.endpoint(name).connect().await.unwrap();
    assert!(is_served(&mut connection).await);
    connection
}

async fn raw(site: &Site) -> tokio_rustls::client::TlsStream<TcpStream> {
    let tcp = TcpStream::connect(site.address).await.unwrap();
    tokio_rustls::TlsConnector::from(site.client_tls("raw"))
        .connect(site.address.ip().into(), tcp)
        .await
        .unwrap()
}

async fn until_closed(mut stream: impl AsyncRead + Unpin) {
    let _ =
        tokio::time::timeout(HANG, stream.read_to_end(&mut Vec::new())).await.expect("the server closes it");
}

#[tokio::test]
async fn keys_and_refusals_arrive_as_they_were_sent() {
    let keys = || (1..=5).map(|n| (Uuid::from_u128(n), Secret::from(vec![0xfb; n as usize * 100])));
    let flags = ContainerExtension { single_path: true, ..Default::default() };
    let site = Site::start(ServeLimits::default(), move |_, request| async move {
        match Call::of(&request, &KeyLimits::NODE).unwrap() {
            Call { action: Action::EncKeys(_), peer } if peer == "b/ö b\r\n?" => {
                response::keys(keys(), flags)
            }
            _ => response::error(Refusal::Shortage),
        }
    });
    let mut connection = site.await.endpoint("alice").connect().await.unwrap();

    let container = connection.send(&Request::enc_keys("b/ö b\r\n?", 5, 256)).await.unwrap().keys().unwrap();
    assert!(container.keys.into_iter().map(|key| (key.id, key.bytes)).eq(keys()));
    assert_eq!(container.extension, flags);

    let refusal = connection.send(&Request::enc_keys("carol", 1, 256)).await.unwrap();
    assert_eq!((refusal.success().unwrap_err(), refusal.retry_after_s), (Refusal::Shortage.into(), Some(1)));
    let body: serde_json::Value = serde_json::from_slice(refusal.body()).unwrap();
    assert_eq!(body["details"], serde_json::json!([{ "keybraid_reason": "shortage" }]));
}

#[tokio::test]
async fn oversized_requests_are_refused_without_being_read() {
    let site = greeter(ServeLimits::default()).await;
    let chunked =
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n".to_owned() + &"1\r\nx\r\n".repeat(65_537);
    for (request, status) in [
        ("POST / HTTP/1.1\r\nContent-Length: 999999999999\r\n\r\n".to_owned(), 413),
        (chunked, 413),
        (format!("GET / HTTP/1.1\r\nPadding: {}", "x".repeat(17_000)), 431),
    ] {
        let mut stream = raw(&site).await;
        stream.write_all(request.as_bytes()).await.unwrap();
        assert_eq!(Reply::read(&mut stream).await.unwrap().status, status);
    }
}

#[tokio::test]
async fn stalled_callers_are_cut_off_and_idle_ones_kept() {
    let site = greeter(ServeLimits { patience: Duration::from_secs(2), ..ServeLimits::default() }).await;
    let mut idle = greeted(&site, "alice").await;

    let silent = TcpStream::connect(site.address).await.unwrap();
    let mut half_a_body = raw(&site).await;
    half_a_body.write_all(b"POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n{").await.unwrap();
    let (dripping, mut drip) = tokio::io::split(raw(&site).await);
    tokio::spawn(async move {
        while drip.write_all(b"G").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });

    tokio::join!(until_closed(silent), until_closed(half_a_body), until_closed(dripping));
    assert!(is_served(&mut idle).await);
}

#[tokio::test]
async fn a_flood_of_connections_hurts_only_its_sender() {
    let limits = ServeLimits {
        handshakes: 4,
        connections_per_identity: 3,
        connections: 5,
        patience: HANG * 2,
        ..ServeLimits::default()
    };
    let site = greeter(limits).await;
    let mut alice = greeted(&site, "alice").await;

    let mut stalled = Vec::new();
    let mut flood = Vec::new();
    for _ in 0..10 {
        stalled.push(TcpStream::connect(site.address).await.unwrap());
        flood.push(greeted(&site, "flooder").await);
    }
    assert_eq!(site.server.connections(), 4);
    until_closed(&mut stalled[0]).await;

    let mut others = [greeted(&site, "bob").await, greeted(&site, "carol").await];
    assert_eq!(site.server.connections(), 5);
    assert!(!is_served(&mut flood[7]).await && is_served(&mut flood[8]).await);
    assert!(is_served(&mut alice).await && is_served(&mut others[0]).await);
}

#[tokio::test]
async fn revocation_and_new_certificates_spare_other_connections() {
    let mut site = greeter(ServeLimits::default()).await;
    let (mut alice, mut bob) = (greeted(&site, "alice").await, greeted(&site, "bob").await);
    site.server.close_where(|caller| &*caller.name == "bob");
    assert!(!is_served(&mut bob).await);

    let under_old_ca = site.endpoint("carol");
    site.ca = keybraid_tls::Authority::create("new").unwrap();
    site.server.set_tls(common::server_tls(&site.ca));
    assert!(under_old_ca.send(&Request::get("/")).await.is_err());
    greeted(&site, "carol").await;
    assert!(is_served(&mut alice).await);
}

#[tokio::test]
async fn a_receipt_says_whether_the_whole_reply_left() {
    let (report, mut reports) = mpsc::unbounded_channel();
    let begun = std::sync::Arc::new(tokio::sync::Notify::new());
    let tell_begun = begun.clone();
    let limits = ServeLimits { patience: Duration::from_secs(2), ..ServeLimits::default() };
    let site = Site::start(limits, move |_, request: HttpRequest| {
        let (report, tell_begun) = (report.clone(), tell_begun.clone());
        let receipt = Receipt::new(move |written| report.send(written).unwrap());
        async move {
            let len = match request.uri().path() {
                "/never" => {
                    tell_begun.notify_one();
                    std::future::pending().await
                }
                "/more-than-sockets-hold" => 64 << 20,
                _ => 100,
            };
            receipt.attach(response::bytes(StatusCode::OK, "text/plain", vec![0; len]))
        }
    })
    .await;
    let mut next_report = async || tokio::time::timeout(HANG, reports.recv()).await.unwrap().unwrap();

    let _open = greeted(&site, "alice").await;
    assert!(next_report().await);

    let mut not_reading = raw(&site).await;
    not_reading.write_all(b"GET /more-than-sockets-hold HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(!next_report().await);

    let mut leaving = raw(&site).await;
    leaving.write_all(b"GET /never HTTP/1.1\r\n\r\n").await.unwrap();
    begun.notified().await;
    leaving.shutdown().await.unwrap();
    assert!(!next_report().await);
}
