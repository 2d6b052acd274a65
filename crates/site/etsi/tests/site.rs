//! Which of two machines' answers a caller gets.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use keybraid_etsi::{Request, Site, StatusCode};
use keybraid_https::{ServeLimits, Server, response};
use keybraid_tls::{Authority, Role, api_client, api_server};
use serde_json::json;
use tokio::sync::Semaphore;

/// How long a machine takes, its status and its reason. With no status, it hangs up on everyone.
type Conduct = (u64, Option<u16>, &'static str);

const SERVES: Conduct = (0, Some(200), "");
const SILENT: Conduct = (3_600_000, Some(200), "");
const DEAD: Conduct = (0, None, "");

async fn site(machines: [Conduct; 2]) -> (Site, [Arc<AtomicUsize>; 2]) {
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
        tokio::spawn(server.serve(listener, move |_, _| {
            calls.fetch_add(1, Ordering::Relaxed);
            async move {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                response::json(status, &json!({ "message": "", "details": [{ "keybraid_reason": reason }] }))
            }
        }));
    }
    let tls = api_client(&own(Role::Application), &ca.trust().unwrap(), Role::Node).unwrap();
    (Site::new(&urls.join(", "), tls).unwrap(), calls)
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
async fn a_twin_first_asks_the_machine_that_answered() {
    let (mut site, [first, _]) = site([(0, Some(503), "catching_up"), SERVES]).await;
    site.connect().await.unwrap();
    for _ in 0..20 {
        assert_eq!(status(&mut site.twin()).await, Some(200));
    }
    // On a busy machine, a slow answer has the other asked too.
    assert!(first.load(Ordering::Relaxed) < 20);
}

/// Machines that answer as a node does once it has written a key and erased it. The first holds its one
/// reply with the key back until it is told, and has only 400 for any later call. So has the second, if any.
async fn site_with_one_late_key(machines: usize) -> (Site, Arc<Semaphore>, Arc<Semaphore>) {
    let ca = Authority::create("test").unwrap();
    let own = |role| ca.issue(role, "a", &["127.0.0.1"]).unwrap().credentials().unwrap();
    let (asked, may_reply, mut urls) = (Arc::new(Semaphore::new(0)), Arc::new(Semaphore::new(0)), vec![]);
    for machine in 0..machines {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("https://{}", listener.local_addr().unwrap()));
        let server =
            Server::new(api_server(&own(Role::Node), &ca.trust().unwrap()).unwrap(), ServeLimits::default());
        let (calls, asked, may_reply) = (Arc::new(AtomicUsize::new(0)), asked.clone(), may_reply.clone());
        tokio::spawn(server.serve(listener, move |_, _| {
            let has_key = machine == 0 && calls.fetch_add(1, Ordering::Relaxed) == 0;
            let (asked, may_reply) = (asked.clone(), may_reply.clone());
            async move {
                if has_key {
                    asked.add_permits(1);
                }
                let _ = if has_key { may_reply.acquire().await } else { asked.acquire().await };
                response::json(if has_key { StatusCode::OK } else { StatusCode::BAD_REQUEST }, &json!({}))
            }
        }));
    }
    let tls = api_client(&own(Role::Application), &ca.trust().unwrap(), Role::Node).unwrap();
    (Site::new(&urls.join(","), tls).unwrap(), asked, may_reply)
}

/// Asks for a second or more, each time as a new caller with the same identity.
async fn is_ever_served(site: &Site, request: &Request) -> bool {
    for _ in 0..100 {
        if site.twin().send(request).await.unwrap().status.is_success() {
            return true;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    false
}

#[tokio::test]
async fn a_key_in_a_reply_that_came_after_the_other_machines_refusal_goes_to_the_retry() {
    let (mut site, _, may_reply) = site_with_one_late_key(2).await;
    let request = Request::dec_keys("alice", &["one"]);
    for _ in 0..2 {
        assert_eq!(site.send(&request).await.unwrap().status, 400);
    }
    may_reply.add_permits(1);
    assert!(!is_ever_served(&site, &Request::dec_keys("alice", &["another"])).await);
    assert!(is_ever_served(&site, &request).await);
    assert_eq!(site.send(&request).await.unwrap().status, 400, "a key is collected once");
}

/// An old reply to `enc_keys` could make a pair's IDs fall.
#[tokio::test]
async fn a_caller_that_times_out_gets_its_late_reply_to_dec_keys_but_not_to_enc_keys() {
    for (request, is_kept) in [
        (Request::dec_keys("alice", &["one"]), true),
        (Request::dec_key_by_get("alice", "one"), true),
        (Request::enc_keys("dec_keys", 1, 256), false),
    ] {
        let (mut site, asked, may_reply) = site_with_one_late_key(1).await;
        let first = request.clone().with_idempotency_key("first");
        tokio::select! {
            _ = site.send(&first) => panic!("the reply is held back"),
            _ = asked.acquire() => {}
        }
        may_reply.add_permits(1);
        assert_eq!(is_ever_served(&site, &request.with_idempotency_key("second")).await, is_kept);
    }
}
