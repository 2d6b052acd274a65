//! A rush of requests waits where the handler can see it, and behind the program's other work.

mod common;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use common::*;
use keybraid_https::{Backlog, HttpRequest, ServeLimits, StatusCode, response};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const CALLERS: usize = 250;

#[derive(Default)]
struct Counts {
    handled: AtomicUsize,
    knew_of_backlog: AtomicUsize,
}

/// Returns once every caller has asked, and before the server has read anything.
async fn rush() -> (Site, Vec<Raw>, Arc<Counts>) {
    let (counts, mut callers) = (Arc::<Counts>::default(), Vec::new());
    let counted = counts.clone();
    let site = Site::start(ServeLimits::default(), move |_, request| {
        counted.handled.fetch_add(1, Relaxed);
        counted.knew_of_backlog.fetch_add((request.turn.backlog != Backlog::default()).into(), Relaxed);
        async { response::json(StatusCode::OK, &()) }
    })
    .await;
    for number in 0..CALLERS {
        callers.push(site.raw_as(&format!("caller-{number}")).await);
    }
    while site.server.connections() < CALLERS {
        tokio::task::yield_now().await;
    }
    for caller in &mut callers {
        tokio::task::unconstrained(caller.write_all(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")).await.unwrap();
    }
    (site, callers, counts)
}

#[tokio::test]
async fn other_tasks_run_during_a_rush_and_the_handler_knows_of_it() {
    let (_site, mut callers, counts) = rush().await;
    let mut seen = 0;
    while seen < CALLERS {
        tokio::spawn(async {}).await.unwrap();
        let before = std::mem::replace(&mut seen, counts.handled.load(Relaxed));
        assert!(seen - before <= 128, "{} requests went ahead of another task", seen - before);
    }
    assert!(counts.knew_of_backlog.load(Relaxed) > CALLERS / 2);
    for caller in &mut callers {
        assert_eq!(caller.read_u8().await.unwrap(), b'H');
    }
}

#[tokio::test]
async fn requests_are_not_read_faster_than_the_handlers_queue_takes_them() {
    let (site, mut callers, counts) = rush().await;
    let (release, released) = tokio::sync::watch::channel(false);
    site.server.pace_by(move || {
        let mut released = released.clone();
        async move { drop(released.wait_for(|is| *is).await) }
    });
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    assert!(counts.handled.load(Relaxed) < CALLERS);
    release.send_replace(true);
    for caller in &mut callers {
        assert_eq!(caller.read_u8().await.unwrap(), b'H');
    }
}

#[tokio::test]
async fn an_urgent_caller_that_comes_last_in_a_rush_is_not_served_last() {
    let order = Arc::new(Mutex::new(Vec::new()));
    let noted = order.clone();
    let site = Site::start(ServeLimits::default(), move |caller, _| {
        noted.lock().unwrap().push(caller.name.clone());
        async { response::json(StatusCode::OK, &()) }
    })
    .await;
    let (release, released) = tokio::sync::watch::channel(false);
    site.server.hurry(|name| name == "urgent");
    let mut callers = Vec::new();
    for name in (0..2 * CALLERS).map(|number| format!("caller-{number}")).chain(["urgent".into()]) {
        callers.push(site.raw_as(&name).await);
    }
    while site.server.connections() < callers.len() {
        tokio::task::yield_now().await;
    }
    site.server.pace_by(move || {
        let mut released = released.clone();
        async move { drop(released.wait_for(|is| *is).await) }
    });
    for caller in &mut callers {
        tokio::task::unconstrained(caller.write_all(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")).await.unwrap();
    }
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    release.send_replace(true);
    for caller in &mut callers {
        assert_eq!(caller.read_u8().await.unwrap(), b'H');
    }
    let place = order.lock().unwrap().iter().position(|name| &**name == "urgent").unwrap();
    assert!(place < 2 * CALLERS - 100, "{place} went ahead of it");
}

/// One caller sends `flood` on each of its connections, and then another sends one small request. Returns how
/// many of the first's requests went ahead of that.
async fn served_before_a_modest_caller(connections: usize, flood: &str) -> usize {
    let order = Arc::new(Mutex::new(Vec::new()));
    let served = order.clone();
    let site = Site::start(ServeLimits::default(), move |caller, mut request: HttpRequest| {
        let served = served.clone();
        async move {
            if request.path() == "/large" {
                request.turn.extend(100, 1).await;
            }
            served.lock().unwrap().push(caller.name.clone());
            response::json(StatusCode::OK, &())
        }
    })
    .await;
    let (mut greedy, mut modest) = (Vec::new(), site.raw_as("modest").await);
    for _ in 0..connections {
        greedy.push(site.raw_as("greedy").await);
    }
    while site.server.connections() <= connections {
        tokio::task::yield_now().await;
    }
    for caller in &mut greedy {
        tokio::task::unconstrained(caller.write_all(flood.as_bytes())).await.unwrap();
    }
    tokio::task::unconstrained(modest.write_all(b"GET / HTTP/1.1\r\n\r\n")).await.unwrap();
    assert_eq!(modest.read_u8().await.unwrap(), b'H');
    order.lock().unwrap().iter().position(|name| &**name == "modest").unwrap()
}

#[tokio::test]
async fn many_connections_or_requests_sent_ahead_give_a_caller_no_more_turns() {
    for (connections, requests) in [(CALLERS, 1), (20, 300)] {
        let ahead =
            served_before_a_modest_caller(connections, &"GET / HTTP/1.1\r\n\r\n".repeat(requests)).await;
        assert!(ahead <= 130, "{ahead} requests on {connections} connections went first");
    }
}

#[tokio::test]
async fn large_bodies_and_large_answers_wait_for_small_ones() {
    let large_body = format!("POST / HTTP/1.1\r\nContent-Length: 30000\r\n\r\n{}", " ".repeat(30_000));
    for flood in [&large_body, "GET /large HTTP/1.1\r\n\r\n"] {
        let ahead = served_before_a_modest_caller(40, flood).await;
        assert!(ahead <= 10, "{ahead} large requests went first");
    }
}
