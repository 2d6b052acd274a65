//! The client against a scripted node.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_client::{ApiError, Client, ContainerExtension, Error, Refusal, Secret, Uuid};
use keybraid_etsi::response;
use keybraid_https::{HttpRequest, ServeLimits, Server};
use keybraid_tls::{Authority, Role, api_server};

enum Step {
    Serve(u128),
    Fail(ApiError),
    Marked(ContainerExtension),
    HangUp,
    /// Answers nothing.
    Stall,
}

/// A client, and the `Idempotency-Key` of each request that its node got. The last step repeats.
async fn scripted(steps: Vec<Step>) -> (Client, Arc<Mutex<Vec<String>>>) {
    let (client, tokens, _) = scripted_server(steps).await;
    (client, tokens)
}

async fn scripted_server(steps: Vec<Step>) -> (Client, Arc<Mutex<Vec<String>>>, Server) {
    let ca = Authority::create("test").unwrap();
    let (url, tokens, server) = machine(&ca, steps).await;
    (client_of(&ca, &url), tokens, server)
}

fn client_of(ca: &Authority, url: &str) -> Client {
    let own = ca.issue(Role::Application, "alice", &[]).unwrap().credentials().unwrap();
    Client::new(url, &own, &ca.trust().unwrap()).unwrap().with_deadline(Duration::from_secs(60))
}

async fn machine(ca: &Authority, steps: Vec<Step>) -> (String, Arc<Mutex<Vec<String>>>, Server) {
    let own = ca.issue(Role::Node, "a", &["127.0.0.1"]).unwrap().credentials().unwrap();
    let server = Server::new(api_server(&own, &ca.trust().unwrap()).unwrap(), ServeLimits::default());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());

    let tokens = Arc::new(Mutex::new(Vec::new()));
    let (seen, steps, kept) = (tokens.clone(), Arc::new(steps), server.clone());
    tokio::spawn(server.clone().serve(listener, move |_, request: HttpRequest| {
        let mut seen = seen.lock().unwrap();
        seen.push(String::from_utf8(request.header("idempotency-key").unwrap_or_default().into()).unwrap());
        let reply = match &steps[seen.len().min(steps.len()) - 1] {
            Step::Serve(id) => {
                Some(response::keys([(Uuid::from_u128(*id), Secret::zeroed(32))], Default::default()))
            }
            Step::Marked(marks) => Some(response::keys([(Uuid::from_u128(1), Secret::zeroed(32))], *marks)),
            Step::Stall => None,
            Step::Fail(error) => Some(response::error(error.clone())),
            Step::HangUp => {
                server.close_where(|_| true);
                None
            }
        };
        async move { if let Some(reply) = reply { reply } else { std::future::pending().await } }
    }));
    (url, tokens, kept)
}

#[tokio::test]
async fn retries_of_one_call_share_a_token_and_other_calls_do_not() {
    let steps = vec![Step::HangUp, Step::Fail(Refusal::CatchingUp.into()), Step::Serve(1), Step::Serve(2)];
    let (client, tokens) = scripted(steps).await;
    assert_eq!(client.new_key("bob").await.unwrap().id.as_u128(), 1);
    assert_eq!(client.new_key("bob").await.unwrap().id.as_u128(), 2);
    let tokens = tokens.lock().unwrap();
    assert!(matches!(&tokens[..], [a, b, c, d] if a == b && b == c && c != d), "{tokens:?}");
}

#[tokio::test]
async fn a_node_that_is_warming_up_is_asked_again_when_it_says() {
    let (client, tokens) = scripted(vec![Step::Fail(Refusal::WarmingUp.into()), Step::Serve(1)]).await;
    let began = std::time::Instant::now();
    assert_eq!(client.new_key("bob").await.unwrap().id.as_u128(), 1);
    assert!(began.elapsed() >= Duration::from_secs(1));
    assert!(matches!(&tokens.lock().unwrap()[..], [first, second] if first == second));
}

#[tokio::test]
async fn a_lasting_shortage_is_reported_as_one() {
    let (client, _) = scripted(vec![Step::Fail(Refusal::Shortage.into())]).await;
    let error = client.with_deadline(Duration::from_secs(2)).new_key("bob").await.unwrap_err();
    assert_eq!(error.refusal(), Some(Refusal::Shortage));
}

#[tokio::test]
async fn a_rejection_or_a_wrong_key_is_final() {
    let (client, tokens) = scripted(vec![Step::Fail(ApiError::KEYS_NOT_FOUND), Step::Serve(2)]).await;
    let collect = async || client.collect_key("bob", Uuid::from_u128(1)).await;
    assert!(matches!(collect().await, Err(Error::Rejected(error)) if error == ApiError::KEYS_NOT_FOUND));
    assert!(matches!(collect().await, Err(Error::Connection(_))));
    assert_eq!(tokens.lock().unwrap().len(), 2);
}

#[tokio::test]
async fn each_key_keeps_the_marks_of_its_reply() {
    let marks = ContainerExtension { single_path: true, possible_repeat: true, ..Default::default() };
    let (client, _) = scripted(vec![Step::Serve(1), Step::Marked(marks)]).await;
    let sound = client.new_key("bob").await.unwrap();
    assert!(!sound.single_path && !sound.possible_repeat);
    assert!(client.new_key("bob").await.unwrap().single_path);
    let collected = client.collect_key("bob", sound.id).await.unwrap();
    assert!(collected.single_path && collected.possible_repeat);
}

/// Behind a proxy the node takes a cancelled call's reply for read, and then gives the key only to its token.
#[tokio::test]
async fn a_collection_keeps_its_token_until_it_has_returned_its_key_and_no_longer() {
    let (client, tokens) = scripted(vec![Step::Stall, Step::Serve(1)]).await;
    let collect = || client.collect_key("bob", Uuid::from_u128(1));
    let has_asked = async {
        while tokens.lock().unwrap().is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        _ = collect() => panic!("the node did not answer"),
        () = has_asked => {}
    }
    collect().await.unwrap();
    collect().await.unwrap();
    let tokens = tokens.lock().unwrap();
    assert!(
        matches!(&tokens[..], [cancelled, repeated, replayed] if cancelled == repeated && repeated != replayed)
    );
}

#[tokio::test]
async fn a_call_is_tried_until_its_deadline() {
    let (client, _) = scripted(vec![Step::Fail(Refusal::CatchingUp.into())]).await;
    let began = std::time::Instant::now();
    client.with_deadline(Duration::from_secs(3)).new_key("bob").await.unwrap_err();
    assert!(began.elapsed() >= Duration::from_millis(2800), "it gave up after {:?}", began.elapsed());
    let (client, _) = scripted(vec![Step::Serve(1)]).await;
    client.with_deadline(Duration::MAX).new_key("bob").await.unwrap();
}

#[tokio::test]
async fn a_refusal_is_reported_although_the_deadline_cuts_the_next_try_short() {
    let (client, _) = scripted(vec![Step::Fail(Refusal::CatchingUp.into()), Step::Stall]).await;
    let error = client.with_deadline(Duration::from_secs(2)).new_key("bob").await.unwrap_err();
    assert_eq!(error.refusal(), Some(Refusal::CatchingUp));
}

#[tokio::test]
async fn one_silent_connection_ends_all_that_are_kept() {
    let steps = vec![Step::Serve(1), Step::Serve(1), Step::Serve(1), Step::Stall, Step::Serve(1)];
    let (client, _, server) = scripted_server(steps).await;
    let new_key = || client.new_key("bob");
    tokio::try_join!(new_key(), new_key(), new_key()).unwrap();
    let handshakes = Arc::new(Mutex::new(0));
    let counted = handshakes.clone();
    server.on_caller(move |_| *counted.lock().unwrap() += 1);
    new_key().await.unwrap();
    assert_eq!(
        *handshakes.lock().unwrap(),
        1,
        "the retry took a connection that was as old as the silent one"
    );
}

/// A node holds a key, and counts it in its master's quota, until the connection that took it is used again.
#[tokio::test]
async fn closing_reaches_every_connection_of_a_burst() {
    const AT_ONCE: usize = 96;
    let (client, tokens) = scripted(vec![Step::Serve(1)]).await;
    let client = Arc::new(client);
    let mut tasks = tokio::task::JoinSet::new();
    for client in std::iter::repeat_n(client.clone(), AT_ONCE) {
        tasks.spawn(async move { client.collect_key("bob", Uuid::from_u128(1)).await.unwrap() });
    }
    tasks.join_all().await;
    Arc::into_inner(client).unwrap().close().await;
    assert_eq!(tokens.lock().unwrap().iter().filter(|token| token.is_empty()).count(), AT_ONCE);
}

#[tokio::test]
async fn closing_takes_one_timeout_however_many_connections_are_silent() {
    let (client, _) = scripted(vec![Step::Serve(1), Step::Serve(1), Step::Serve(1), Step::Stall]).await;
    let new_key = || client.new_key("bob");
    tokio::try_join!(new_key(), new_key(), new_key()).unwrap();
    tokio::time::pause();
    let began = tokio::time::Instant::now();
    client.close().await;
    assert_eq!(began.elapsed().as_secs(), 2);
}

#[tokio::test]
async fn closing_reaches_a_machine_that_calls_have_since_left() {
    let ca = Authority::create("test").unwrap();
    let (left, at_left, _) = machine(&ca, vec![Step::Fail(Refusal::CatchingUp.into())]).await;
    let (other, at_other, _) = machine(&ca, vec![Step::Serve(1)]).await;
    let client = client_of(&ca, &format!("{left},{other}"));
    client.collect_key("bob", Uuid::from_u128(1)).await.unwrap();
    client.close().await;
    let closings =
        |tokens: Arc<Mutex<Vec<String>>>| tokens.lock().unwrap().iter().filter(|it| it.is_empty()).count();
    assert_eq!([at_left, at_other].map(closings), [1, 1]);
}

#[test]
fn a_damaged_reply_is_worth_a_retry_and_a_bad_certificate_is_not() {
    use tokio_rustls::rustls::{AlertDescription, CertificateError, Error as Tls};
    let is_temporary = |cause: Tls| {
        Error::from(keybraid_etsi::ClientError::Io(std::io::Error::new(
            std::io::ErrorKind::InvalidData,
            cause,
        )))
        .is_temporary()
    };
    assert!(
        is_temporary(Tls::DecryptError) && is_temporary(Tls::AlertReceived(AlertDescription::BadRecordMac))
    );
    assert!(is_temporary(Tls::AlertReceived(AlertDescription::IllegalParameter)));
    assert!(
        !is_temporary(CertificateError::UnknownIssuer.into())
            && !is_temporary(Tls::AlertReceived(AlertDescription::UnknownCA))
    );
}
