//! The device client against scripted devices, each with the habits of a real one.

#[path = "../../https/tests/common/mod.rs"]
mod common;

use std::sync::{Arc, Mutex};

use common::Site;
use keybraid_core::{DrawSizes, FetchFailure, Input, NodeId, Secret};
use keybraid_device::{Device, DeviceLimits, DeviceName, Feed};
use keybraid_etsi::*;
use keybraid_https::{HttpRequest, Response, ServeLimits};
use uuid::Uuid;

#[derive(Clone, Default)]
struct Script {
    /// The status claims all but these two, which are the truth.
    status: Status,
    stored_bytes: u32,
    max_per_request: u32,
    /// Serve keys of this size, whatever is asked.
    only_key_bytes: Option<u32>,
    gives_fewer_when_short: bool,
    /// A reply holds no more than this, whatever is asked.
    most_per_reply: Option<u32>,
    /// A batch that it cannot fill gets no keys, and no error.
    never_refuses: bool,
    only_get: bool,
    /// The far end refuses this many requests before it has the keys.
    late_by_requests: u32,
    /// The far end has only the keys before this one, until it has refused `late_by_requests`.
    first_late_key: u64,
    served: u32,
    requests: u32,
}

/// A key's ID holds its size, and its bytes follow from its ID.
fn key(id: Uuid) -> (Uuid, Secret) {
    let (number, len) = id.as_u64_pair();
    (id, vec![number as u8; len as usize].into())
}

impl Script {
    fn answer(&mut self, request: &HttpRequest) -> Result<Response, ApiError> {
        self.requests += 1;
        if self.only_get && request.method() != Method::GET {
            return Err(ApiError::new(StatusCode::NOT_IMPLEMENTED, "no"));
        }
        let limits = KeyLimits {
            max_bytes: 1 << 20,
            max_per_request: self.max_per_request,
            extensions: &[],
            ..KeyLimits::NODE
        };
        let ids = match Call::of(request, &limits)?.action {
            Action::Status => return Ok(keybraid_https::response::json(StatusCode::OK, &self.status)),
            Action::DecKeys(ids)
                if self.late_by_requests > 0
                    && ids.iter().any(|id| id.as_u64_pair().0 >= self.first_late_key) =>
            {
                self.late_by_requests -= 1;
                return Err(ApiError::KEYS_NOT_FOUND);
            }
            Action::DecKeys(ids) => ids.into_iter().rev().collect(),
            Action::EncKeys(asked) => {
                let len = self.only_key_bytes.unwrap_or(asked.key_bytes);
                let count = asked.count.min(self.stored_bytes / len);
                if count < asked.count && self.never_refuses {
                    return Ok(response::keys(std::iter::empty().map(key), ContainerExtension::default()));
                }
                if count == 0 || (count < asked.count && !self.gives_fewer_when_short) {
                    return Err(ApiError::new(StatusCode::NOT_FOUND, "none"));
                }
                let count = count.min(self.most_per_reply.unwrap_or(count));
                self.stored_bytes -= count * len;
                let first = self.served;
                self.served += count;
                (first..first + count)
                    .map(|number| Uuid::from_u64_pair(number.into(), len.into()))
                    .collect::<Vec<_>>()
            }
        };
        Ok(response::keys(ids.into_iter().map(key), ContainerExtension::default()))
    }
}

struct Bench {
    script: Arc<Mutex<Script>>,
    ends: [Device; 2],
}

impl Bench {
    async fn new(script: Script, limits: DeviceLimits) -> Self {
        let script = Arc::new(Mutex::new(script));
        let shared = script.clone();
        let answer = move |_, request| {
            std::future::ready(shared.lock().unwrap().answer(&request).unwrap_or_else(response::error))
        };
        let site = Site::start(ServeLimits::default(), answer).await;
        Self {
            script,
            ends: ["a", "b"]
                .map(|name| Device::new(site.endpoint(name), "other", DeviceName::default(), limits)),
        }
    }

    /// Draws at one end, checks that the other gets the same, and returns the bytes and the requests drawing took.
    async fn draw(&mut self, max_bytes: u32) -> (usize, u32) {
        self.script.lock().unwrap().requests = 0;
        let keys = self.ends[0].draw(max_bytes).await;
        let requests = self.script.lock().unwrap().requests;
        let ids: Vec<_> = keys.iter().map(|key| key.id.clone()).collect();
        let drawn = Secret::concat(&keys.iter().map(|key| key.bytes.expose()).collect::<Vec<_>>());
        assert_eq!(self.ends[1].fetch(&ids).await.as_ref(), Ok(&drawn));
        (drawn.len(), requests)
    }

    /// One draw, unless a slow machine cuts it short.
    async fn draw_while_it_has_more(&mut self) -> usize {
        let mut total = self.draw(1 << 20).await.0;
        while self.ends[0].state(1).has_more {
            total += self.draw(1 << 20).await.0;
        }
        total
    }

    /// Draws until the device is empty. A draw may stop early on a slow machine.
    async fn drain(&mut self) -> usize {
        let mut total = 0;
        while let (bytes @ 1.., _) = self.draw(1 << 20).await {
            total += bytes;
        }
        total
    }
}

fn status(
    key_size: u32,
    sizes: [u32; 2],
    stored_key_count: u32,
    max_key_count: u32,
    max_key_per_request: u32,
) -> Status {
    let [min_key_size, max_key_size] = sizes;
    Status {
        key_size,
        min_key_size,
        max_key_size,
        stored_key_count,
        max_key_count,
        max_key_per_request,
        ..Status::default()
    }
}

#[tokio::test]
async fn a_truthful_device_is_emptied_by_one_request_after_its_status() {
    let status = status(512, [1, 100_000], 1000, 1953, 100);
    let script = Script { status, stored_bytes: 64_000, max_per_request: 100, ..Script::default() };
    let mut bench = Bench::new(script, DeviceLimits::default()).await;
    assert_eq!(bench.draw(5000).await, (4992, 2));
    assert_eq!(bench.drain().await, 64_000 - 4992);
}

#[tokio::test]
async fn devices_whose_status_is_wrong_are_emptied_all_the_same() {
    let usual = Script { stored_bytes: 37 * 32, max_per_request: 10, ..Script::default() };
    for script in [
        Script {
            status: status(256, [256, 256], 96_000, 10, 10),
            gives_fewer_when_short: true,
            ..usual.clone()
        },
        Script { status: status(256, [256, 256], 90, 100, 10), ..usual.clone() },
        Script { status: status(256, [256, 256], 0, 100, 10), ..usual.clone() },
        Script { status: status(256, [256, 256], 37, 100, 50), max_per_request: 3, ..usual.clone() },
        Script { status: Status::default(), ..usual.clone() },
    ] {
        assert_eq!(Bench::new(script, DeviceLimits::default()).await.drain().await, 37 * 32);
    }
}

#[tokio::test]
async fn a_short_reply_an_empty_one_or_a_stuck_count_does_not_end_a_draw() {
    let truthful = status(256, [256, 256], 30, 1000, 100);
    let usual = Script { status: truthful, stored_bytes: 30 * 32, max_per_request: 100, ..Script::default() };
    for script in [
        Script { most_per_reply: Some(10), ..usual.clone() },
        Script { most_per_reply: Some(1), ..usual.clone() },
        Script { status: status(256, [256, 256], 96_000, 100, 100), never_refuses: true, ..usual.clone() },
    ] {
        let mut bench = Bench::new(script, DeviceLimits::default()).await;
        assert_eq!(bench.draw_while_it_has_more().await, 30 * 32);
    }
    let script = Script { status: status(256, [256, 256], 10, 1000, 100), stored_bytes: 3200, ..usual };
    let mut bench = Bench::new(script, DeviceLimits::default()).await;
    assert_eq!([bench.draw_while_it_has_more().await, bench.draw_while_it_has_more().await], [320, 2880]);
}

#[tokio::test]
async fn only_a_status_that_can_be_believed_gives_the_size_of_the_store() {
    for (status, store_bytes, is_hurried) in [
        (status(256, [256, 256], 5, 100_000, 10), 3_200_000, false),
        (status(256, [256, 256], 5, 100, 10), 3200, true),
        (status(256, [256, 256], 96_000, 10, 10), 0, true),
        (status(256, [256, 256], 0, 0, 10), 0, true),
    ] {
        let mut bench = Bench::new(Script { status, ..Script::default() }, DeviceLimits::default()).await;
        assert_eq!(bench.draw(0).await, (0, 1), "a draw of nothing reads only the status");
        let state = bench.ends[0].state(5000);
        assert_eq!((state.store_bytes, state.draw_every.is_some()), (store_bytes, is_hurried));
    }
}

#[tokio::test]
async fn a_small_store_is_drawn_from_only_on_an_order() {
    let status = status(256, [256, 256], 50, 100, 10);
    let script = Script { status, stored_bytes: 1 << 20, max_per_request: 10, ..Script::default() };
    let Bench { script, ends: [device, _] } = Bench::new(script, DeviceLimits::default()).await;
    let (answer, mut answers) = tokio::sync::mpsc::unbounded_channel();
    let mut feed = Feed::new(NodeId(1), move |input| answer.send(input).unwrap());
    feed.insert(device, 100_000);
    feed.draw(&DrawSizes { usual: 3200, others: [].into() });
    let Some(Input::Drawn { keys, .. }) = answers.recv().await else { panic!("no answer") };
    feed.draw(&DrawSizes { usual: 3200, others: [(0, None)].into() });
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    assert_eq!(script.lock().unwrap().served as usize, keys.len());
}

#[tokio::test]
async fn keys_of_the_wrong_size_are_dropped_until_the_operator_says_which_size() {
    let status = status(256, [256, 256], 8, 100, 10);
    let script = Script {
        status,
        stored_bytes: 1024,
        max_per_request: 10,
        only_key_bytes: Some(128),
        ..Script::default()
    };
    assert_eq!(Bench::new(script.clone(), DeviceLimits::default()).await.drain().await, 0);
    let corrected = DeviceLimits { key_bits: Some(1024), ..DeviceLimits::default() };
    assert_eq!(Bench::new(script, corrected).await.drain().await, 1024);
}

#[tokio::test]
async fn a_count_that_stops_at_the_batch_limit_does_not_end_a_draw() {
    let status = status(256, [256, 256], 10, 10, 10);
    let script = Script { status, stored_bytes: 3200, max_per_request: 10, ..Script::default() };
    assert_eq!(Bench::new(script, DeviceLimits::default()).await.draw(640).await, (640, 3));
}

#[tokio::test]
async fn a_device_that_never_answers_yields_nothing_rather_than_hanging() {
    let site = Site::start(ServeLimits::default(), |_, _| std::future::pending()).await;
    let mut device = Device::new(site.endpoint("a"), "b", DeviceName::default(), DeviceLimits::default());
    tokio::time::pause();
    let started = tokio::time::Instant::now();
    assert!(device.draw(1000).await.is_empty());
    assert_eq!(device.fetch(&["id".into()]).await, Err(FetchFailure::Other));
    assert!(started.elapsed().as_secs() <= 20);
}

#[tokio::test]
async fn a_device_that_answers_only_get_takes_one_request_for_each_key_once_that_is_known() {
    let status = status(256, [256, 256], 37, 100, 10);
    let script =
        Script { status, stored_bytes: 3200, max_per_request: 10, only_get: true, ..Script::default() };
    let mut bench = Bench::new(script, DeviceLimits::default()).await;
    assert!(bench.draw(320).await.0 > 0 && bench.draw(320).await.0 > 0);
    assert_eq!(bench.draw(32).await, (32, 2), "one for the status");
}

#[tokio::test]
async fn a_far_end_that_is_late_is_asked_again_and_then_in_whole_batches() {
    let status = status(256, [256, 256], 512, 1000, 512);
    let script = Script { status, stored_bytes: 1 << 20, max_per_request: 512, ..Script::default() };
    let mut bench = Bench::new(script, DeviceLimits::default()).await;
    for (late_by_requests, most_requests) in [(8, 24), (0, 3), (14, 27), (0, 3)] {
        bench.script.lock().unwrap().late_by_requests = late_by_requests;
        assert_eq!(bench.draw(512 * 32).await.0, 512 * 32);
        let requests = bench.script.lock().unwrap().requests;
        assert!(requests <= most_requests, "{requests} requests");
    }
}

#[tokio::test]
async fn a_far_end_that_is_late_with_part_of_a_block_is_asked_for_the_rest_in_whole_batches() {
    let status = status(256, [256, 256], 512, 1000, 512);
    let script = Script {
        status,
        stored_bytes: 1 << 20,
        max_per_request: 512,
        first_late_key: 100,
        late_by_requests: 12,
        ..Script::default()
    };
    let mut bench = Bench::new(script, DeviceLimits::default()).await;
    assert_eq!(bench.draw(512 * 32).await.0, 512 * 32);
    let requests = bench.script.lock().unwrap().requests;
    assert!(requests <= 32, "{requests} requests");
}

#[tokio::test]
async fn a_far_end_that_forbids_a_key_but_not_its_status_lacks_that_key() {
    for status in [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN] {
        let answer = move |_, request: HttpRequest| {
            std::future::ready(match Call::of(&request, &KeyLimits::NODE).map(|call| call.action) {
                Ok(Action::Status) => keybraid_https::response::json(StatusCode::OK, &Status::default()),
                _ => response::error(ApiError::new(status, "expired")),
            })
        };
        let site = Site::start(ServeLimits::default(), answer).await;
        let mut device = Device::new(site.endpoint("a"), "b", DeviceName::default(), DeviceLimits::default());
        assert_eq!(device.fetch(&["id".into()]).await, Err(FetchFailure::Lacking));
    }
}

#[tokio::test]
async fn a_far_end_that_says_it_has_no_such_key_is_told_from_one_that_fails() {
    for (status, failure) in [
        (StatusCode::BAD_REQUEST, FetchFailure::Lacking),
        (StatusCode::GONE, FetchFailure::Lacking),
        (StatusCode::FORBIDDEN, FetchFailure::Other),
        (StatusCode::SERVICE_UNAVAILABLE, FetchFailure::Other),
    ] {
        let refuse = move |_, _| std::future::ready(response::error(ApiError::new(status, "no")));
        let site = Site::start(ServeLimits::default(), refuse).await;
        let mut device = Device::new(site.endpoint("a"), "b", DeviceName::default(), DeviceLimits::default());
        assert_eq!(device.fetch(&["id".into()]).await, Err(failure));
    }
}

/// L3742 and S3784.
#[tokio::test]
async fn a_far_end_that_begins_to_refuse_its_status_alike_lacks_no_key() {
    let status = Arc::new(Mutex::new(StatusCode::OK));
    let status_now = status.clone();
    let answer = move |_, request: HttpRequest| {
        let action = Call::of(&request, &KeyLimits::NODE).map(|call| call.action);
        std::future::ready(match (action, *status_now.lock().unwrap()) {
            (Ok(Action::Status), StatusCode::OK) => {
                keybraid_https::response::json(StatusCode::OK, &Status::default())
            }
            (Ok(Action::Status), status) => response::error(ApiError::new(status, "no status")),
            _ => response::error(ApiError::new(StatusCode::NOT_FOUND, "no such page")),
        })
    };
    let site = Site::start(ServeLimits::default(), answer).await;
    let mut device = Device::new(site.endpoint("a"), "b", DeviceName::default(), DeviceLimits::default());
    for (answer, failure) in [
        (StatusCode::OK, FetchFailure::Lacking),
        (StatusCode::NOT_FOUND, FetchFailure::Other),
        (StatusCode::INTERNAL_SERVER_ERROR, FetchFailure::Lacking),
    ] {
        *status.lock().unwrap() = answer;
        assert_eq!(device.fetch(&["id".into()]).await, Err(failure), "with {answer} for its status");
    }
}

/// S3741 and L3785.
#[tokio::test]
async fn a_far_end_that_serves_its_status_and_fails_for_keys_is_doubtful() {
    let failures = async |is_empty: bool| {
        let answer = move |_, request: HttpRequest| {
            std::future::ready(match Call::of(&request, &KeyLimits::NODE).map(|call| call.action) {
                Ok(Action::Status) => keybraid_https::response::json(StatusCode::OK, &Status::default()),
                _ if is_empty => {
                    keybraid_https::response::json(StatusCode::OK, &serde_json::json!({"keys": []}))
                }
                _ => response::error(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "no")),
            })
        };
        let site = Site::start(ServeLimits::default(), answer).await;
        let mut device = Device::new(site.endpoint("a"), "b", DeviceName::default(), DeviceLimits::default());
        let mut failures = Vec::new();
        for _ in 0..2 {
            failures.push(device.fetch(&["id".into()]).await.unwrap_err());
        }
        failures
    };
    use FetchFailure::*;
    let (refused, empty) = tokio::join!(failures(false), failures(true));
    assert_eq!([refused, empty], [[Doubtful; 2]; 2]);
}

#[tokio::test]
async fn batches_grow_past_a_count_that_stays_at_zero() {
    let status = status(256, [256, 256], 0, 1000, 128);
    let script = Script { status, stored_bytes: 1 << 20, max_per_request: 128, ..Script::default() };
    let mut bench = Bench::new(script, DeviceLimits::default()).await;
    let (bytes, requests) = bench.draw(255 * 32).await;
    // A slow machine may cut the draw short.
    assert_eq!(bytes / 32 + 1, 1 << (requests - 1), "each batch doubles the last");
}

#[tokio::test]
async fn an_id_of_any_form_goes_back_exactly_as_it_came() {
    let id = r#"{Key "7"/a&b}"#;
    let site = Site::start(ServeLimits::default(), move |_, request: HttpRequest| {
        let asked = serde_json::from_slice::<serde_json::Value>(request.body()).unwrap_or_default();
        let is_known = !request.path().ends_with("dec_keys") || asked["key_IDs"][0]["key_ID"] == id;
        let keys = serde_json::json!({ "keys": [{ "key_ID": id, "key": "A".repeat(43) }] });
        let status = if is_known { StatusCode::OK } else { StatusCode::NOT_FOUND };
        std::future::ready(keybraid_https::response::json(status, &keys))
    });
    let mut device =
        Device::new(site.await.endpoint("a"), "b", DeviceName::default(), DeviceLimits::default());
    let key = device.draw(32).await.remove(0);
    assert_eq!(&*key.id, id);
    assert_eq!(device.fetch(&[key.id]).await, Ok(key.bytes));
}

#[tokio::test]
async fn a_device_that_hangs_does_not_hold_up_another_on_its_link() {
    let hung = Site::start(ServeLimits::default(), |_, _| std::future::pending()).await;
    let status = status(256, [256, 256], 50, 1 << 20, 10);
    let script = Script { status, stored_bytes: 3200, max_per_request: 10, ..Script::default() };
    let [working, _] = Bench::new(script, DeviceLimits::default()).await.ends;
    let (answer, mut answers) = tokio::sync::mpsc::unbounded_channel();
    let mut feed = Feed::new(NodeId(1), move |input| answer.send(input).unwrap());
    feed.insert(working, 1000);
    feed.insert(
        Device::new(
            hung.endpoint("a"),
            "b",
            DeviceName { number: 1, ..DeviceName::default() },
            DeviceLimits::default(),
        ),
        1000,
    );
    for _ in 0..5 {
        feed.draw(&DrawSizes { usual: 64, others: [].into() });
        let Some(Input::Drawn { device, keys, .. }) = answers.recv().await else { panic!("no answer") };
        assert_eq!((device.number, keys.len()), (0, 2));
    }
    feed.fetch(2, 1, vec!["id".into()]);
    assert!(
        matches!(answers.recv().await, Some(Input::Fetched { bytes: Err(FetchFailure::Other), .. })),
        "there is no device 2"
    );
    assert!(answers.is_empty());
}

#[tokio::test]
async fn a_device_that_shares_no_cipher_suite_is_told_from_one_that_is_down() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const HANDSHAKE_FAILURE: [u8; 7] = [21, 3, 3, 0, 2, 2, 40];
    let ca = keybraid_tls::Authority::create("test").unwrap();
    let own = ca.issue(keybraid_tls::Role::Node, "a", &[]).unwrap().credentials().unwrap();
    let tls = keybraid_tls::api_client(&own, &ca.trust().unwrap(), keybraid_tls::Role::Device).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint::new(&format!("https://{}", listener.local_addr().unwrap()), tls).unwrap();
    let refuse = async move {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_u8().await.unwrap();
        socket.write_all(&HANDSHAKE_FAILURE).await.unwrap();
        socket
    };
    let (outcome, _socket) = tokio::join!(endpoint.connect(), refuse);
    assert!(outcome.err().unwrap().suggests_a_tls_mismatch());
    assert!(!endpoint.connect().await.err().unwrap().suggests_a_tls_mismatch());
}
