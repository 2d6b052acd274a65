//! A rush of handshakes is spent on those who can still use one, and holds up nobody who is connected.

mod common;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use common::*;
use keybraid_etsi::Request;
use keybraid_https::{ServeLimits, StatusCode, response};
use tokio_rustls::rustls::ClientConnection;

async fn site() -> Site {
    Site::start(ServeLimits::default(), |_, _| async { response::json(StatusCode::OK, &()) }).await
}

/// Keeps the thread that shakes hands busy until the result is dropped.
async fn jam(site: &Site) -> mpsc::Sender<()> {
    let ((release, released), has_begun) = (mpsc::channel(), Arc::new(tokio::sync::Notify::new()));
    let (released, begun) = (Mutex::new(released), has_begun.clone());
    site.server.on_refusal(move |_, _| {
        begun.notify_one();
        let _ = released.lock().unwrap().recv_timeout(HANG);
    });
    TcpStream::connect(site.address).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    has_begun.notified().await;
    release
}

fn say_hello(site: &Site) -> TcpStream {
    let mut tcp = TcpStream::connect(site.address).unwrap();
    tcp.set_read_timeout(Some(HANG)).unwrap();
    ClientConnection::new(site.client_tls("a"), site.address.ip().into())
        .unwrap()
        .write_tls(&mut tcp)
        .unwrap();
    tcp
}

#[tokio::test]
async fn a_proxy_header_of_either_version_is_named_as_the_cause() {
    let (site, (sender, mut causes)) = (site().await, tokio::sync::mpsc::unbounded_channel());
    site.server.on_refusal(move |_, cause| sender.send(cause.to_string()).unwrap());
    for header in [&b"PROXY TCP4 192.0.2.1 192.0.2.2 4000 443\r\n"[..], b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0"] {
        TcpStream::connect(site.address).unwrap().write_all(header).unwrap();
        let cause = causes.recv().await.unwrap();
        assert!(cause.contains("PROXY header"), "{cause}");
    }
}

#[tokio::test]
async fn a_caller_that_has_hung_up_costs_no_handshake() {
    let site = site().await;
    let jam = jam(&site).await;
    let (mut gone, mut waiting) = (say_hello(&site), say_hello(&site));
    gone.shutdown(Shutdown::Write).unwrap();
    drop(jam);
    assert_eq!([&mut gone, &mut waiting].map(|tcp| tcp.read(&mut [0]).unwrap()), [0, 1]);
}

#[tokio::test]
async fn connected_callers_are_served_while_handshakes_wait() {
    let site = site().await;
    let mut connected = site.endpoint("a").connect().await.unwrap();
    let request = Request::status("b");
    connected.send(&request).await.unwrap();
    let _jam = jam(&site).await;
    let mut newcomer = say_hello(&site);
    assert!(connected.send(&request).await.unwrap().status.is_success());
    newcomer.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    assert!(newcomer.read(&mut [0]).is_err());
}
