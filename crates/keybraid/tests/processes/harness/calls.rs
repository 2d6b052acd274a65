//! The only grounds on which a test makes an application's call again. Any other outcome is the answer.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use keybraid_core::Refusal::{CatchingUp, Overloaded, PeerUnreachable, Shortage, WarmingUp};
use keybraid_etsi::{ApiError, ClientError, Reply, Request, StatusCode};

use super::stalls::{is_disturbed, noting_stalls};
use super::{App, eventually};

/// The time that the manual gives service to return.
const RECOVERY: Duration = Duration::from_secs(30);
const MOST_STALLS: usize = 3;

/// Waits for a process to start. Once it takes a connection, it owes an answer.
pub async fn once_listening<T>(
    mut call: impl AsyncFnMut() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    eventually(async || match call().await {
        Err(ClientError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => Err(error),
        outcome => Ok(outcome),
    })
    .await
}

/// For an application whose revocation may be arriving, which closes the one connection that is open then.
async fn amid_a_revocation(app: &App, request: &Request) -> Result<Reply, ClientError> {
    match once_listening(async || app.send(request).await).await {
        Err(closed @ ClientError::Io(_)) => {
            app.send(request).await.ok().filter(|reply| reply.status == 401).ok_or(closed)
        }
        outcome => outcome,
    }
}

pub async fn ask_status(app: &App, peer: &str) -> Result<Reply, ClientError> {
    amid_a_revocation(app, &Request::status(peer)).await
}

/// A call that ran out of time while this machine stalled says nothing about the node, so it is made again.
pub async fn unless_stalled<F: Future<Output = Result<Reply, ClientError>>>(
    call: impl Fn() -> F,
) -> Result<Reply, ClientError> {
    for _ in 0..MOST_STALLS {
        match noting_stalls(call()).await {
            (Ok(reply), true) if reply.success().is_err_and(|error| is_passing(&error)) => {}
            (outcome, _) => return outcome,
        }
    }
    call().await
}

fn is_passing(error: &ApiError) -> bool {
    error.status == StatusCode::SERVICE_UNAVAILABLE
        && matches!(error.reason, Some(CatchingUp | PeerUnreachable | Shortage | Overloaded | WarmingUp))
}

/// A node that has not been disturbed has the time for a test's few calls, however much it must catch up on.
fn is_worth_waiting_out(error: &ApiError, is_disturbed: bool) -> bool {
    is_passing(error) && (is_disturbed || !matches!(error.reason, Some(Overloaded | WarmingUp)))
}

/// Also waits out the refusals that follow a start, a fault or a stall of this machine.
pub async fn once_recovered<T>(
    mut call: impl AsyncFnMut() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let mut first_refused = None;
    loop {
        match once_listening(&mut call).await {
            Err(ClientError::Api(error))
                if is_worth_waiting_out(&error, is_disturbed())
                    && first_refused.get_or_insert_with(Instant::now).elapsed() < RECOVERY => {}
            outcome => return outcome,
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The status of the first reply that is no such refusal.
pub async fn final_status(app: &App, request: &Request) -> u16 {
    match once_recovered(async || Ok(amid_a_revocation(app, request).await?.success()?.status)).await {
        Ok(status) | Err(ClientError::Api(ApiError { status, .. })) => status.as_u16(),
        Err(error) => panic!("{error}"),
    }
}

/// T782.
#[test]
fn a_lack_of_time_is_waited_out_only_after_a_stall_or_a_fault() {
    for refusal in [Overloaded, WarmingUp, CatchingUp] {
        let is_waited_out = [false, true].map(|it| is_worth_waiting_out(&refusal.into(), it));
        assert_eq!(is_waited_out, [refusal == CatchingUp, true], "{refusal:?}");
    }
}
