//! The server's limits, over real connections.

mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use common::{HANG, Site};
use keybraid_etsi::{Connection, Reply, Request};
use keybraid_https::*;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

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

async fn until_closed(mut stream: impl AsyncRead + Unpin) {
    let _ =
        tokio::time::timeout(HANG, stream.read_to_end(&mut Vec::new())).await.expect("the server closes it");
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
        let mut stream = site.raw().await;
        stream.write_all(request.as_bytes()).await.unwrap();
        assert_eq!(Reply::read(&mut stream).await.unwrap().status, status);
    }
}

#[tokio::test]
async fn stalled_callers_are_cut_off_and_idle_ones_kept() {
    let site = greeter(ServeLimits { patience: Duration::from_secs(2), ..ServeLimits::default() }).await;
    let mut idle = greeted(&site, "alice").await;

    let silent = TcpStream::connect(site.address).await.unwrap();
    let mut half_a_body = site.raw().await;
    half_a_body.write_all(b"POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n{").await.unwrap();
    let (dripping, mut drip) = tokio::io::split(site.raw().await);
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
async fn a_caller_that_shuts_its_side_after_asking_gets_its_reply() {
    let site = Site::start(ServeLimits::default(), |_, _| async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        response::json(StatusCode::OK, &"late")
    });
    let mut stream = site.await.raw().await;
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    stream.shutdown().await.unwrap();
    assert_eq!(Reply::read(&mut stream).await.unwrap().status, 200);
}

#[tokio::test]
async fn a_stray_line_end_does_not_start_the_clock_on_an_idle_connection() {
    let patience = Duration::from_secs(2);
    let mut stream = greeter(ServeLimits { patience, ..ServeLimits::default() }).await.raw().await;
    for _ in 0..2 {
        stream.write_all(b"\r\n").await.unwrap();
        tokio::time::sleep(patience.mul_f32(1.1)).await;
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        assert_eq!(Reply::read(&mut stream).await.unwrap().status, 200);
    }
}

#[tokio::test]
async fn a_refused_caller_gets_its_alert_although_it_goes_on_sending() {
    let site = greeter(ServeLimits::default()).await;
    site.server.set_tls({
        let own =
            site.ca.issue(keybraid_tls::Role::Node, "a", &["127.0.0.1"]).unwrap().credentials().unwrap();
        keybraid_tls::api_server(&own, &keybraid_tls::Authority::create("other").unwrap().trust().unwrap())
            .unwrap()
    });
    let mut stream = site.raw().await;
    stream.write_all(&vec![b' '; 4 << 20]).await.unwrap();
    let cause = tokio::io::AsyncReadExt::read_u8(&mut stream).await.unwrap_err();
    assert!(cause.to_string().contains("UnknownCA"), "{cause}");
}

#[tokio::test]
async fn each_way_of_framing_a_request_is_understood_or_refused() {
    let echo = |_, request: HttpRequest| async move {
        let text = [request.path().as_bytes(), request.query().as_bytes(), request.body()].join(&b' ');
        response::bytes(StatusCode::OK, "text/plain", text)
    };
    let site = Site::start(ServeLimits::default(), echo).await;
    let chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n";
    for (request, replies) in [
        ("GET https://a:1/b?c#d HTTP/1.1\r\n\r\n", &["200 OK", "\n/b c ", "/next"][..]),
        ("HEAD /b HTTP/1.1\r\n\r\n", &["length: 4\r\n\r\nHTTP", "/next"]),
        ("GET / HTTP/1.0\r\n\r\n", &["connection: close"]),
        ("GET / HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n", &["connection: keep-alive", "/next"]),
        (&format!("{chunked}\r\n1\r\n{{\r\n1;a\r\n}}\r\n0\r\nB: c\r\n\r\n"), &["/  {}", "/next"]),
        (&format!("{chunked}Content-Length: 1\r\n\r\n0\r\n\r\n"), &["200 OK", "connection: close"]),
        (&format!("{chunked}\r\n1\r\nab\r\n0\r\n\r\n"), &["400", "longer than it says"]),
        ("POST / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n", &["400", "transfer encoding"]),
        ("POST / HTTP/1.1\r\nContent-Length: 0\r\nContent-Length: 1\r\n\r\n", &["400", "two lengths"]),
        ("POST / HTTP/1.1\r\nContent-Length: +0\r\n\r\n", &["400", "not a number"]),
        ("POST / HTTP/1.1\r\nContent-Length: 99\r\n\r\n", &["400", "incomplete"]),
    ] {
        let (mut stream, mut text) = (site.raw().await, String::new());
        stream.write_all(format!("{request}GET /next HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        stream.read_to_string(&mut text).await.unwrap();
        assert!(replies.iter().all(|part| text.contains(part)), "{request}: {text}");
        assert_eq!(text.contains("/next"), replies.contains(&"/next"), "{request}: {text}");
    }

    let (mut stream, mut go_ahead) = (site.raw().await, [0; 25]);
    stream.write_all(b"POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n").await.unwrap();
    stream.read_exact(&mut go_ahead).await.unwrap();
    assert_eq!(&go_ahead, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream.write_all(b"{}").await.unwrap();
    assert_eq!(Reply::read(&mut stream).await.unwrap().body(), b"/  {}");
}

#[tokio::test]
async fn a_caller_that_loses_its_standing_gets_nothing_more_before_any_connection_is_closed() {
    let (site, is_trusted) = (greeter(ServeLimits::default()).await, Arc::new(AtomicBool::new(true)));
    let trusts = is_trusted.clone();
    site.server.judge_by(move |caller| match trusts.load(Ordering::SeqCst) {
        true => Standing::Good(caller.name.clone()),
        false => Standing::Untrusted,
    });
    let mut open = greeted(&site, "alice").await;
    is_trusted.store(false, Ordering::SeqCst);
    let close = site.server.review();
    // Its handshake passes, as one that began before the change would.
    let mut straddling = site.endpoint("alice").connect().await.unwrap();
    for connection in [&mut open, &mut straddling] {
        assert_eq!(connection.send(&Request::get("/")).await.unwrap().status, 401);
    }
    close();
    assert_eq!(site.server.connections(), 1, "only the one from before the change is closed");
    assert_eq!(straddling.send(&Request::get("/")).await.unwrap().status, 401);

    is_trusted.store(true, Ordering::SeqCst);
    site.server.review()();
    assert!(is_served(&mut straddling).await);
    is_trusted.store(false, Ordering::SeqCst);
    site.server.review()();
    assert_eq!(site.server.connections(), 0);
}

#[tokio::test]
async fn a_revoked_operator_has_neither_an_operators_bodies_nor_the_seats_of_its_name() {
    let site = greeter(ServeLimits { connections_per_identity: 2, ..ServeLimits::default() }).await;
    let [leaked, renewed] = [(); 2]
        .map(|()| site.ca.issue(keybraid_tls::Role::Operator, "ann", &[]).unwrap().credentials().unwrap());
    let revoked = leaked.identity.key_id.clone();
    site.server.judge_by(move |caller| match caller.key_id == revoked {
        true => Standing::Revoked,
        false => Standing::Good(caller.name.clone()),
    });
    let connect = async |own| {
        let tls = keybraid_tls::api_client(own, &site.ca.trust().unwrap(), keybraid_tls::Role::Node).unwrap();
        keybraid_etsi::Endpoint::new(&format!("https://{}", site.address), tls)
            .unwrap()
            .connect()
            .await
            .unwrap()
    };
    let (large, mut real) = (Request::post("/", vec![b' '; 100_000]), connect(&renewed).await);
    assert_eq!(real.send(&large).await.unwrap().status, 200);
    let mut thieves = Vec::new();
    for _ in 0..4 {
        thieves.push(connect(&leaked).await);
        assert!(is_served(thieves.last_mut().unwrap()).await);
    }
    assert_eq!(thieves[3].send(&large).await.unwrap().status, 413);
    assert!(is_served(&mut real).await);
}

#[tokio::test]
async fn stalled_handshakes_from_one_address_do_not_end_one_from_another() {
    let site = greeter(ServeLimits { handshakes: 4, patience: HANG * 2, ..ServeLimits::default() }).await;
    let (slow_but_honest, mut stalled) = (TcpStream::connect(site.address).await.unwrap(), Vec::new());
    for _ in 0..10 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        stalled.push(socket.connect(site.address).await.unwrap());
    }
    until_closed(&mut stalled[5]).await;
    let mut stream = site.raw_over(slow_but_honest, "alice").await;
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(Reply::read(&mut stream).await.unwrap().status, 200);
}

#[tokio::test]
async fn a_last_reply_arrives_whole_although_its_caller_sends_more() {
    let large = |_, _| async { response::bytes(StatusCode::OK, "text/plain", vec![0; 300_000]) };
    let mut stream = Site::start(ServeLimits::default(), large).await.raw().await;
    stream.write_all(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n").await.unwrap();
    tokio::time::sleep(Duration::from_millis(100)).await;
    stream.write_all(b"\r\n").await.unwrap();
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(Reply::read(&mut stream).await.unwrap().body().len(), 300_000);
}

#[tokio::test]
async fn a_whole_body_may_come_in_chunks_of_one_byte() {
    let echo = |_, request: HttpRequest| async move {
        response::bytes(StatusCode::OK, "text/plain", request.body().to_vec())
    };
    let mut stream = Site::start(ServeLimits::default(), echo).await.raw().await;
    let body: String = ('a'..='z').cycle().take(65_536).collect();
    let chunks: String = body.chars().map(|byte| format!("1\r\n{byte}\r\n")).collect();
    let request = format!("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}0\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    assert_eq!(Reply::read(&mut stream).await.unwrap().body(), body.as_bytes());
}
