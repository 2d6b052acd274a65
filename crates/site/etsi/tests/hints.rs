//! How a caller with two machines acts on what they say of each other.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keybraid_etsi::hints::{DIAL_PARTNER_WITHIN_MS, IF_PARTNER_SILENT, PASSED_ON, PAUSE_MS};
use keybraid_etsi::{Request, Site, StatusCode};
use keybraid_https::{Response, ServeLimits, Server, response};
use keybraid_tls::{Authority, Role, api_client, api_server};
use serde_json::json;
use tokio::time::{sleep, timeout};

const NEVER: Duration = Duration::from_secs(3600);
/// It earns the site the longest patience.
const SLOW: Duration = Duration::from_millis(150);
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

/// `answer` is given the machine's index, and whether the try is conditional. It says how long the reply takes.
async fn site(
    answer: impl Fn(usize, bool) -> (Duration, Response) + Send + Sync + 'static,
) -> (Site, Vec<Server>) {
    let (ca, answer) = (Authority::create("test").unwrap(), Arc::new(answer));
    let own = |role| ca.issue(role, "a", &["127.0.0.1"]).unwrap().credentials().unwrap();
    let (mut urls, mut servers) = (Vec::new(), Vec::new());
    for machine in 0..2 {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("https://{}", listener.local_addr().unwrap()));
        let tls = api_server(&own(Role::Node), &ca.trust().unwrap()).unwrap();
        let (server, answer) = (Server::new(tls, ServeLimits::default()), answer.clone());
        servers.push(server.clone());
        tokio::spawn(server.serve(listener, move |_, request| {
            let (delay, response) = answer(machine, request.path().starts_with(IF_PARTNER_SILENT));
            async move {
                sleep(delay).await;
                response
            }
        }));
    }
    let tls = api_client(&own(Role::Application), &ca.trust().unwrap(), Role::Node).unwrap();
    (Site::new(&urls.join(","), tls).unwrap(), servers)
}

fn reply(status: u16, hint: Option<(&'static str, usize)>) -> Response {
    let mut response = response::json(StatusCode::from_u16(status).unwrap(), &json!({ "message": "" }));
    response.hint = hint;
    response
}

async fn status(site: &mut Site) -> u16 {
    let request = Request::enc_keys("bob", 1, 256);
    timeout(GIVE_UP_AFTER, site.send(&request)).await.unwrap().unwrap().status.as_u16()
}

/// P2433.
#[tokio::test]
async fn a_patient_caller_is_served_by_a_machine_whose_partner_is_silent() {
    let (mut site, _) = site(|machine, is_conditional| match (machine, is_conditional) {
        (0, _) => (SLOW, reply(200, None)),
        (_, true) => (Duration::ZERO, reply(201, None)),
        (_, false) => (SLOW, reply(200, None)),
    })
    .await;
    let until_served = async { while status(&mut site).await != 201 {} };
    timeout(GIVE_UP_AFTER, until_served).await.expect("it made no conditional try");
}

/// A machine that hears its partner says 412, release 0.5.0 says 404, and another vendor's may say anything.
#[tokio::test]
async fn a_conditional_try_that_is_declined_is_no_answer() {
    for declined in [412, 404, 400] {
        let tries = Arc::new(AtomicUsize::new(0));
        let counted = tries.clone();
        let (mut site, _) = site(move |machine, is_conditional| match (machine, is_conditional) {
            (_, true) => {
                counted.fetch_add(1, Relaxed);
                (Duration::ZERO, reply(declined, None))
            }
            (0, _) if counted.load(Relaxed) > 0 => (NEVER, reply(200, None)),
            (0, _) => (SLOW, reply(200, None)),
            _ => (SLOW, reply(201, None)),
        })
        .await;
        let until_the_other_serves = async {
            while let status = status(&mut site).await
                && (status != 201 || tries.load(Relaxed) == 0)
            {
                assert!(matches!(status, 200 | 201), "the caller was given {status}");
            }
        };
        timeout(GIVE_UP_AFTER, until_the_other_serves).await.expect("it made no conditional try");
    }
}

/// P2428.
#[tokio::test]
async fn a_site_that_has_asked_for_a_pause_is_spared_the_first_conditional_try() {
    let tries = Arc::new(AtomicUsize::new(0));
    let counted = tries.clone();
    let (mut site, _) = site(move |_, is_conditional| {
        counted.fetch_add(is_conditional.into(), Relaxed);
        if is_conditional {
            (Duration::ZERO, reply(412, None))
        } else {
            (SLOW, reply(503, Some((PAUSE_MS, 0))))
        }
    })
    .await;
    site.connect().await.unwrap();
    for _ in 0..10 {
        assert_eq!(status(&mut site).await, 503);
    }
    // Otherwise each call but the first would make two. P3571: with none, a takeover would wait for the longest patience.
    assert!((1..=13).contains(&tries.load(Relaxed)), "it made {tries:?} conditional tries");
}

/// P2433.
#[tokio::test]
async fn a_caller_leaves_a_machine_that_passes_its_calls_on() {
    let at_standby = Arc::new(AtomicUsize::new(0));
    let counted = at_standby.clone();
    let (mut site, _) = site(move |machine, _| match machine {
        0 => {
            counted.fetch_add(1, Relaxed);
            (Duration::ZERO, reply(200, Some((PASSED_ON, 1))))
        }
        _ => (Duration::ZERO, reply(201, None)),
    })
    .await;
    site.connect().await.unwrap();
    let until_it_has_left = async { while status(&mut site).await != 201 {} };
    timeout(GIVE_UP_AFTER, until_it_has_left).await.expect("it stayed with the standby");
    let before = at_standby.load(Relaxed);
    for _ in 0..200 {
        status(&mut site).await;
    }
    assert!(at_standby.load(Relaxed) < before + 100, "it went back to the standby");
}

#[tokio::test]
async fn a_caller_that_only_the_standby_serves_seldom_asks_the_active_machine() {
    let at_active = Arc::new(AtomicUsize::new(0));
    let counted = at_active.clone();
    let (mut site, _) = site(move |machine, _| match machine {
        0 => (Duration::ZERO, reply(200, Some((PASSED_ON, 1)))),
        _ => {
            counted.fetch_add(1, Relaxed);
            let body = json!({ "message": "", "details": [{ "keybraid_reason": "catching_up" }] });
            (Duration::ZERO, response::json(StatusCode::SERVICE_UNAVAILABLE, &body))
        }
    })
    .await;
    site.connect().await.unwrap();
    for _ in 0..200 {
        assert_eq!(status(&mut site).await, 200);
    }
    assert!(at_active.load(Relaxed) < 50);
}

/// S2700. Left to itself, a caller dials within 6 s. So of 20, each with a few calls, hardly any would have.
#[tokio::test]
async fn callers_dial_a_machine_when_its_partner_says_that_it_is_back() {
    let is_back = Arc::new(AtomicUsize::new(0));
    let said = is_back.clone();
    let (site, servers) = site(move |machine, _| {
        let hint = (said.load(Relaxed) > 0).then_some((DIAL_PARTNER_WITHIN_MS, 0));
        (if machine == 0 { Duration::ZERO } else { NEVER }, reply(200, hint))
    })
    .await;
    let mut callers = Vec::from_iter((0..20).map(|_| site.twin()));
    let until = async |count: usize| {
        while servers[1].connections() != count {
            sleep(Duration::from_millis(5)).await;
        }
    };
    for caller in &mut callers {
        caller.connect().await.unwrap();
    }
    timeout(GIVE_UP_AFTER, until(20)).await.unwrap();
    while servers[1].connections() > 0 {
        servers[1].close_where(|_| true);
        sleep(Duration::from_millis(20)).await;
    }
    is_back.store(1, Relaxed);
    for _ in 0..4 {
        for caller in &mut callers {
            status(caller).await;
        }
    }
    // A call that the host held up has dialled both machines, and may have hung up again.
    let most_have_dialled = async {
        while servers[1].connections() < 15 {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(GIVE_UP_AFTER, most_have_dialled).await.expect("they did not dial");
}
