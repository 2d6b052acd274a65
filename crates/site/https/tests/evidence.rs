//! What a receipt learns from each thing that a caller may do, over real connections.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::{HANG, Raw, Site};
use keybraid_etsi::Reply;
use keybraid_https::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, mpsc};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Unsent,
    Written,
    Read,
    Closed(Close),
}

const PROMPT: Fate = Fate::Closed(Close::Prompt);
const LATE: Fate = Fate::Closed(Close::Late);

struct Reporter(Fate, mpsc::UnboundedSender<Fate>);

impl Receipt for Reporter {
    fn written(&mut self) {
        if self.0 == Fate::Unsent {
            self.0 = Fate::Written;
        }
    }

    fn read(mut self: Box<Self>) {
        self.0 = Fate::Read;
    }

    fn closed(mut self: Box<Self>, close: Close) {
        self.0 = Fate::Closed(close);
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        let _ = self.1.send(self.0);
    }
}

const ASK: &str = "GET /key HTTP/1.1\r\n\r\n";
const ASK_AND_CLOSE: &str = "GET /key HTTP/1.1\r\nConnection: close\r\n\r\n";
/// Its reply waits until the caller has finished.
const ASK_SLOW: &str = "GET /slow HTTP/1.1\r\n\r\n";
const TOO_LATE: Duration = Duration::from_millis(100);
const ASK_OTHER: &str = "GET /other HTTP/1.1\r\n\r\n";

/// What becomes of the reply to `request`. The connection stays open if `caller` returns it.
async fn fate(request: &str, caller: impl AsyncFnOnce(Raw) -> Option<Raw>) -> Fate {
    fate_within(ServeLimits::default().prompt_close, request, caller).await
}

async fn fate_within(
    prompt_close: Duration,
    request: &str,
    caller: impl AsyncFnOnce(Raw) -> Option<Raw>,
) -> Fate {
    let (report, mut reports) = mpsc::unbounded_channel();
    let finished = Arc::new(Notify::new());
    let release = finished.clone();
    let limits = ServeLimits { patience: Duration::from_secs(2), prompt_close, ..ServeLimits::default() };
    let site = Site::start(limits, move |_, request: HttpRequest| {
        let (report, finished) = (report.clone(), finished.clone());
        async move {
            let path = request.path();
            if path == "/slow" {
                finished.notified().await;
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            // The reply follows the caller's last step before the runtime has looked at the sockets.
            if path == "/at-once" {
                finished.notified().await;
            }
            let bytes = if path == "/more-than-sockets-hold" { 64 << 20 } else { 100 };
            let mut response = response::bytes(StatusCode::OK, "text/plain", vec![0; bytes]);
            if path != "/other" {
                response.receipt = Some(Box::new(Reporter(Fate::Unsent, report)));
            }
            response
        }
    });
    let mut stream = site.await.raw().await;
    stream.write_all(request.as_bytes()).await.unwrap();
    let _open = caller(stream).await;
    release.notify_one();
    tokio::time::timeout(HANG, reports.recv()).await.unwrap().unwrap()
}

/// The same where no close is late, however busy the machine.
async fn fate_if_prompt(request: &str, caller: impl AsyncFnOnce(Raw) -> Option<Raw>) -> Fate {
    fate_within(HANG, request, caller).await
}

async fn having_read(mut stream: Raw) -> Raw {
    assert_eq!(Reply::read(&mut stream).await.unwrap().status, 200);
    stream
}

/// Returns once the reply is in the caller's kernel.
async fn having_ignored(stream: Raw) -> Raw {
    stream.get_ref().0.peek(&mut [0]).await.unwrap();
    stream
}

async fn then_sending(mut stream: Raw, text: &str) -> Option<Raw> {
    stream.write_all(text.as_bytes()).await.unwrap();
    Some(stream)
}

async fn then_shutting_down(mut stream: Raw) -> Option<Raw> {
    stream.shutdown().await.unwrap();
    Some(stream)
}

fn closing(_: impl Sized) -> Option<Raw> {
    None
}

#[tokio::test]
async fn a_later_request_is_evidence() {
    for request in [ASK, &format!("{ASK}\r\n")] {
        let asks_again = async |stream| then_sending(having_read(stream).await, ASK_OTHER).await;
        assert_eq!(fate(request, asks_again).await, Fate::Read);
    }
}

#[tokio::test]
async fn a_request_that_did_not_wait_for_the_reply_is_none() {
    assert_eq!(fate(&format!("{ASK}{ASK_OTHER}"), async |stream| Some(stream)).await, Fate::Written);
    let impatient = async |stream| {
        tokio::time::sleep(Duration::from_millis(50)).await;
        then_sending(stream, ASK_OTHER).await
    };
    assert_eq!(fate(ASK_SLOW, impatient).await, Fate::Written);
}

#[tokio::test]
async fn every_orderly_close_after_the_reply_is_reported_as_a_close() {
    assert_eq!(fate_if_prompt(ASK, async |stream| closing(having_read(stream).await)).await, PROMPT);
    let says_goodbye = async |stream| closing(then_shutting_down(having_read(stream).await).await);
    assert_eq!(fate_if_prompt(ASK, says_goodbye).await, PROMPT);

    let reads_to_the_end =
        async |mut stream: Raw| closing(stream.read_to_end(&mut Vec::new()).await.unwrap());
    assert_eq!(fate_if_prompt(ASK_AND_CLOSE, reads_to_the_end).await, PROMPT);
    let awaits_a_goodbye = async |stream| {
        let mut stream = having_read(stream).await;
        stream.get_mut().1.send_close_notify();
        stream.flush().await.unwrap();
        reads_to_the_end(stream).await
    };
    assert_eq!(fate_if_prompt(ASK, awaits_a_goodbye).await, PROMPT);
}

#[tokio::test]
async fn a_close_that_may_be_a_timeout_is_late() {
    let dawdles = async |stream| {
        let stream = having_read(stream).await;
        tokio::time::sleep(TOO_LATE).await;
        closing(stream)
    };
    assert_eq!(fate(ASK, dawdles).await, LATE);

    // The server shares this thread, so it finds the request only after the stall.
    let waits_out_a_stall = async |stream| {
        std::thread::sleep(TOO_LATE);
        closing(having_read(stream).await)
    };
    assert_eq!(fate(ASK, waits_out_a_stall).await, LATE);
}

#[tokio::test]
async fn a_close_is_prompt_however_late_the_server_sees_it() {
    let prompt_close = Duration::from_secs(3);
    let stalls_the_server = async |stream| {
        closing(having_read(stream).await);
        std::thread::sleep(prompt_close + TOO_LATE);
        None
    };
    assert_eq!(fate_within(prompt_close, ASK, stalls_the_server).await, PROMPT);
}

#[tokio::test]
#[ignore = "needs curl"]
async fn the_way_that_curl_closes_is_orderly() {
    let (report, mut reports) = mpsc::unbounded_channel();
    let site = Site::start(ServeLimits { prompt_close: HANG, ..ServeLimits::default() }, move |_, _| {
        let mut response = response::bytes(StatusCode::OK, "text/plain", vec![0; 100]);
        response.receipt = Some(Box::new(Reporter(Fate::Unsent, report.clone())));
        async { response }
    })
    .await;
    let dir = tempfile::tempdir().unwrap();
    let [ca, cert, key] = ["ca.pem", "a.pem", "a.key"].map(|name| dir.path().join(name));
    std::fs::write(&ca, &site.ca.pem().cert).unwrap();
    site.ca.issue(keybraid_tls::Role::Application, "a", &[]).unwrap().write(&cert, &key).unwrap();
    let mut curl = std::process::Command::new("curl");
    curl.args(["--silent", "--show-error", "--noproxy", "*", &format!("https://{}/key", site.address)]);
    curl.arg("--cacert").arg(ca).arg("--cert").arg(cert).arg("--key").arg(key);
    let output = tokio::task::spawn_blocking(move || curl.output()).await.unwrap().unwrap();
    assert_eq!(output.stdout, [0; 100], "{output:?}");
    assert_eq!(tokio::time::timeout(HANG, reports.recv()).await.unwrap(), Some(PROMPT));
}

#[tokio::test]
async fn closing_with_the_reply_unread_is_none() {
    for request in [ASK, ASK_AND_CLOSE] {
        assert_eq!(
            fate_if_prompt(request, async |stream| closing(having_ignored(stream).await)).await,
            Fate::Written
        );
        let says_goodbye = async |stream| closing(then_shutting_down(having_ignored(stream).await).await);
        assert_eq!(fate_if_prompt(request, says_goodbye).await, Fate::Written);
    }
}

/// As OpenSSL does, to give its caller one byte or only to shut down.
#[tokio::test]
async fn closing_after_taking_only_the_first_record_is_none() {
    let takes_a_record = async |stream: Raw| {
        let (mut tcp, mut head) = (stream.into_inner().0, [0; 5]);
        tcp.read_exact(&mut head).await.unwrap();
        tcp.read_exact(&mut vec![0; u16::from_be_bytes([head[3], head[4]]).into()]).await.unwrap();
        closing(tcp)
    };
    let after_a_first_reply =
        async |stream| takes_a_record(then_sending(having_read(stream).await, ASK).await?).await;
    assert_eq!(fate_if_prompt(ASK_OTHER, after_a_first_reply).await, Fate::Written);
}

#[tokio::test]
async fn a_request_that_comes_before_the_reply_has_arrived_is_none() {
    let (report, mut reports) = mpsc::unbounded_channel();
    let site = Site::start(ServeLimits::default(), move |_, _| {
        // The server's socket takes it all, and the caller's does not.
        let mut response = response::bytes(StatusCode::OK, "text/plain", vec![0; 12_000]);
        response.receipt = Some(Box::new(Reporter(Fate::Unsent, report.clone())));
        async { response }
    })
    .await;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1024).unwrap();
    let stream = site.raw_over(socket.connect(site.address).await.unwrap(), "a").await;
    let stream = then_sending(stream, ASK).await.unwrap();
    tokio::time::sleep(TOO_LATE).await;
    let _open = then_sending(stream, ASK).await;
    assert_eq!(tokio::time::timeout(HANG, reports.recv()).await.unwrap(), Some(Fate::Written));
}

#[tokio::test]
async fn closing_after_an_alert_is_none() {
    let cannot_decrypt = async |stream| {
        let (mut tcp, mut tls) = having_ignored(stream).await.into_inner();
        let damaged = [[23, 3, 3, 0, 32].as_slice(), &[0; 32]].concat();
        tls.read_tls(&mut &damaged[..]).unwrap();
        tls.process_new_packets().unwrap_err();
        let mut alert = Vec::new();
        tls.write_tls(&mut alert).unwrap();
        tcp.write_all(&alert).await.unwrap();
        // The server's goodbye must not meet a closed socket, whose reset would hide the alert.
        tcp.shutdown().await.unwrap();
        closing(tcp.read_to_end(&mut Vec::new()).await)
    };
    for request in [ASK, ASK_AND_CLOSE] {
        assert_eq!(fate_if_prompt(request, cannot_decrypt).await, Fate::Written);
    }
}

#[tokio::test]
async fn closing_before_the_reply_is_none() {
    let is_none = |fate| matches!(fate, Fate::Unsent | Fate::Written);
    assert!(is_none(fate(ASK_SLOW, async |stream| closing(stream)).await));
    assert!(is_none(fate(ASK_SLOW, async |stream| closing(then_shutting_down(stream).await)).await));
    assert_eq!(fate(ASK_SLOW, then_shutting_down).await, Fate::Written);
}

/// As Python's asyncio does on a timeout: it says goodbye, and discards all that comes until ours.
#[tokio::test]
async fn a_goodbye_that_a_stalled_server_has_yet_to_hear_of_is_not_taken_for_the_request() {
    let gives_up = async |mut stream: Raw| {
        tokio::time::sleep(TOO_LATE).await;
        stream.get_mut().1.send_close_notify();
        stream.flush().await.unwrap();
        tokio::spawn(async move { stream.read_to_end(&mut Vec::new()).await });
        None
    };
    assert_eq!(fate("GET /at-once HTTP/1.1\r\n\r\n", gives_up).await, Fate::Written);
}

#[tokio::test]
async fn a_reply_that_never_wholly_leaves_is_not_written() {
    let request = "GET /more-than-sockets-hold HTTP/1.1\r\n\r\n";
    assert_eq!(fate(request, async |stream| Some(stream)).await, Fate::Unsent);
}
