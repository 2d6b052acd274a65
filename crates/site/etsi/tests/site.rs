//! Which of two machines' answers a caller gets.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use keybraid_etsi::{Request, Site, StatusCode};
use keybraid_https::{ServeLimits, Server, response};
use keybraid_tls::{Authority, Role, api_client, api_server};
use serde_json::json;

/// How long a machine takes, its status and its reason. With no status, it hangs up on everyone.
type Conduct = (u64, Option<u16>, &'static str);

const SERVES: Conduct = (0, Some(200), "");
const SILENT: Conduct = (3_600_000, Some(200), "");
const DEAD: Conduct = (0, None, "");

async fn site(machines: [Conduct; 2]) -> (Site, [Arc<AtomicUsize>; 2]) {
    let (site, calls, _) = site_and_servers(machines).await;
    (site, calls)
}

async fn site_and_servers(machines: [Conduct; 2]) -> (Site, [Arc<AtomicUsize>; 2], Vec<Server>) {
    let mut servers = Vec::new();
    let (ca, calls, mut urls) =
        (Authority::create("test").unwrap(), <[Arc<AtomicUsize>; 2]>::default(), vec![]);
    let own = |role| ca.issue(role, "a", &["127.0.0.1"]).unwrap().credentials().unwrap();
    for ((delay_ms, status, reason), calls) in machines.into_iter().zip(calls.clone()) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("https://{}", listener.local_addr().unwrap()));
        let Some(status) = status.map(|status| StatusCode::from_u16(status).unwrap()) else {
            tokio::spawn(async move { while listener.accept().await.is_ok() {} });
            continue;
        };
        let server =
            Server::new(api_server(&own(Role::Node), &ca.trust().unwrap()).unwrap(), ServeLimits::default());
        servers.push(server.clone());
        tokio::spawn(server.serve(listener, move |_, _| {
            calls.fetch_add(1, Ordering::Relaxed);
            async move {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                response::json(status, &json!({ "message": "", "details": [{ "keybraid_reason": reason }] }))
            }
        }));
    }
    let tls = api_client(&own(Role::Application), &ca.trust().unwrap(), Role::Node).unwrap();
    (Site::new(&urls.join(", "), tls).unwrap(), calls, servers)
}

async fn status(site: &mut Site) -> Option<u16> {
    let reply = tokio::time::timeout(Duration::from_secs(60), site.send(&Request::get("/"))).await.unwrap();
    reply.ok().map(|reply| reply.status.as_u16())
}

#[tokio::test]
async fn the_best_answer_is_taken_and_nobody_waits_for_a_silent_machine() {
    for (machines, expected) in [
        ([DEAD, SERVES], Some(200)),
        ([SILENT, SERVES], Some(200)),
        ([(0, Some(503), "catching_up"), SERVES], Some(200)),
        // The slow machine has handed the key out, so the other does not find it.
        ([(100, Some(200), ""), (0, Some(400), "")], Some(200)),
        ([(100, Some(200), ""), DEAD], Some(200)),
        ([SILENT, (0, Some(400), "")], Some(400)),
        ([SILENT, (0, Some(503), "shortage")], Some(503)),
        ([(0, Some(503), "catching_up"), DEAD], Some(503)),
        ([DEAD, DEAD], None),
    ] {
        assert_eq!(status(&mut site(machines).await.0).await, expected, "{machines:?}");
    }
}

#[tokio::test]
async fn an_overloaded_site_is_not_asked_everything_twice() {
    let overloaded = (0, Some(503), "overloaded");
    let (mut site, calls) = site([overloaded, overloaded]).await;
    site.connect().await.unwrap();
    for _ in 0..200 {
        assert_eq!(status(&mut site).await, Some(503));
    }
    assert!(calls.iter().map(|calls| calls.load(Ordering::Relaxed)).sum::<usize>() < 250);
}

#[tokio::test]
async fn a_caller_leaves_an_overloaded_machine_for_one_that_serves() {
    let (mut site, _) = site([(0, Some(503), "overloaded"), SERVES]).await;
    site.connect().await.unwrap();
    while status(&mut site).await != Some(200) {}
    for _ in 0..20 {
        assert_eq!(status(&mut site).await, Some(200));
    }
}

#[tokio::test]
async fn a_slow_site_is_not_asked_everything_twice() {
    let slow = (80, Some(200), "");
    let (mut site, calls) = site([slow, slow]).await;
    for _ in 0..8 {
        assert_eq!(status(&mut site).await, Some(200));
    }
    assert!(calls.iter().map(|calls| calls.load(Ordering::Relaxed)).sum::<usize>() < 13);
}

/// Each twin begins with no memory of a slow answer, like a pool's new connection.
#[tokio::test]
async fn needless_second_tries_have_a_budget() {
    let (site, [_, second]) = site([(60, Some(200), ""), SILENT]).await;
    let mut in_time = 0;
    for _ in 0..30 {
        let (began, before) = (std::time::Instant::now(), second.load(Ordering::Relaxed));
        assert_eq!(status(&mut site.twin()).await, Some(200));
        // On a host that stalls, a later second try is right.
        let is_early = began.elapsed() < Duration::from_millis(200);
        in_time += usize::from(is_early && second.load(Ordering::Relaxed) > before);
    }
    assert!(in_time <= 8, "{in_time} calls of 30 were made twice");
}

#[tokio::test]
async fn a_twin_first_asks_the_machine_that_answered() {
    let (mut site, [first, _]) = site([(0, Some(503), "catching_up"), SERVES]).await;
    site.connect().await.unwrap();
    for _ in 0..20 {
        assert_eq!(status(&mut site.twin()).await, Some(200));
    }
    // On a busy machine, a slow answer has the other asked too.
    assert!(first.load(Ordering::Relaxed) < 20);
}

/// Otherwise a takeover would begin with every application's handshake.
#[tokio::test]
async fn a_spare_connection_that_has_closed_is_opened_again_before_it_is_needed() {
    let (mut site, _, servers) = site_and_servers([SERVES, SERVES]).await;
    let mut until_warm = async || {
        while servers[1].connections() == 0 {
            assert_eq!(status(&mut site).await, Some(200));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    until_warm().await;
    while servers[1].connections() > 0 {
        servers[1].close_where(|_| true);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    tokio::time::timeout(Duration::from_secs(30), until_warm()).await.expect("it stayed closed");
}

/// P3390.
#[tokio::test]
async fn a_second_try_that_is_refused_as_overloaded_changes_no_machine() {
    let (mut site, calls) = site([(150, Some(503), "overloaded"), (0, Some(503), "overloaded")]).await;
    site.connect().await.unwrap();
    for _ in 0..6 {
        assert_eq!(status(&mut site).await, Some(503));
    }
    // On a stalling host the last calls may not have arrived yet.
    let until_all_have_come = async {
        while calls[0].load(Ordering::Relaxed) < 6 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), until_all_have_come)
        .await
        .expect("it left the first machine");
}
