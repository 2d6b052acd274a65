//! The client against a scripted node.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_client::{ApiError, Client, Error, Refusal, Secret, Uuid};
use keybraid_etsi::response;
use keybraid_https::{HttpRequest, ServeLimits, Server};
use keybraid_tls::{Authority, Role, api_server};

enum Step {
    Serve(u128),
    Fail(ApiError),
    HangUp,
}

/// A client, and the `Idempotency-Key` of each request that its node got. The last step repeats.
async fn scripted(steps: Vec<Step>) -> (Client, Arc<Mutex<Vec<String>>>) {
    let ca = Authority::create("test").unwrap();
    let issue = |role, name| ca.issue(role, name, &["127.0.0.1"]).unwrap().credentials().unwrap();
    let trust = ca.trust().unwrap();
    let server = Server::new(api_server(&issue(Role::Node, "a"), &trust).unwrap(), ServeLimits::default());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());

    let tokens = Arc::new(Mutex::new(Vec::new()));
    let (seen, steps) = (tokens.clone(), Arc::new(steps));
    tokio::spawn(server.clone().serve(listener, move |_, request: HttpRequest| {
        let mut seen = seen.lock().unwrap();
        seen.push(String::from_utf8(request.header("idempotency-key").unwrap().into()).unwrap());
        let reply = match &steps[seen.len().min(steps.len()) - 1] {
            Step::Serve(id) => {
                Some(response::keys([(Uuid::from_u128(*id), Secret::zeroed(32))], Default::default()))
            }
            Step::Fail(error) => Some(response::error(error.clone())),
            Step::HangUp => {
                server.close_where(|_| true);
                None
            }
        };
        async move { if let Some(reply) = reply { reply } else { std::future::pending().await } }
    }));
    let client = Client::new(&url, &issue(Role::Application, "alice"), &trust).unwrap();
    (client.with_deadline(Duration::from_secs(60)), tokens)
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
