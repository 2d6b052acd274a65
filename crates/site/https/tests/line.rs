//! A rush of requests waits where the handler can see it, and behind the program's other work.

mod common;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use common::*;
use keybraid_https::{ServeLimits, StatusCode, response};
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
        counted.knew_of_backlog.fetch_add(request.backlog.is_some().into(), Relaxed);
        async { response::json(StatusCode::OK, &()) }
    })
    .await;
    for _ in 0..CALLERS {
        callers.push(site.raw().await);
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
