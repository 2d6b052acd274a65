//! Tells a machine's partner, when that asks, that this one is busy and not dead.
//!
//! Heartbeats wait for the engine and share a connection with the commits. So the question has a thread and a connection
//! of its own, which cost nothing until a heartbeat is late. Question and answer are one byte each.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use keybraid_config::Loaded;
use keybraid_core::{Event, MachineId};
use keybraid_tls::Identity;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};

use crate::current::Current;
use crate::engine::EngineHandle;
use crate::framing::PULSE_PROTOCOL;
use crate::peers::{Stream, dial_for};

/// An engine that takes an event sooner is not the reason for its machine's silence. The line may be.
const BEHIND_AFTER: Duration = Duration::from_millis(2);
/// One that has taken none for this long has hung.
const HUNG_AFTER: Duration = Duration::from_secs(1);
const REDIAL_AFTER: Duration = Duration::from_millis(500);

/// The thread lasts as long as `callers` does.
pub fn start(
    config: Current,
    engine: EngineHandle,
    mut callers: mpsc::Receiver<(MachineId, Stream)>,
) -> Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let work = async move {
        tokio::spawn(keep_asking(config.clone(), engine.clone()));
        let mut answering = None;
        while let Some((caller, stream)) = callers.recv().await {
            if caller == config.borrow().me().partner() {
                let task = tokio::spawn(serve(config.clone(), engine.clone(), stream));
                answering.replace(task).iter().for_each(tokio::task::JoinHandle::abort);
            }
        }
    };
    std::thread::Builder::new().name("pulse".into()).spawn(move || runtime.block_on(work))?;
    Ok(())
}

async fn keep_asking(mut config: Current, engine: EngineHandle) {
    let can_ask = |it: &Arc<Loaded>| it.has_standby(it.core.id);
    while let Ok(loaded) = config.wait_for(can_ask).await.map(|it| it.clone()) {
        let ask = async {
            let stream = dial_for(PULSE_PROTOCOL, loaded.clone(), loaded.me().partner()).await?;
            let distrusted = distrusted(config.clone(), Identity::of_peer(stream.get_ref().1)?);
            tokio::select! {
                ended = ask(stream, &engine.pulse_wanted, || engine.tell(Event::PartnerIsBehind)) => ended,
                ended = distrusted => ended,
            }
        };
        let Err(cause) = ask.await;
        tracing::debug!("cannot take the partner's pulse: {cause:#}");
        sleep(REDIAL_AFTER).await;
    }
}

async fn serve(config: Current, engine: EngineHandle, mut stream: Stream) -> Result<Infallible> {
    stream.get_mut().0.move_to(&Handle::current())?;
    let distrusted = distrusted(config, Identity::of_peer(stream.get_ref().1)?);
    tokio::select! {
        ended = answer(stream, || engine.taken()) => ended,
        ended = distrusted => ended,
    }
}

async fn distrusted(mut config: Current, partner: Identity) -> Result<Infallible> {
    config.wait_for(|it| it.admit_node(&partner).is_err() || it.trust.check(&partner).is_err()).await?;
    bail!("its certificate is no longer trusted")
}

async fn ask(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    wanted: &Notify,
    is_behind: impl Fn(),
) -> Result<Infallible> {
    loop {
        tokio::select! {
            () = wanted.notified() => say(&mut stream).await?,
            heard = hear(&mut stream) => heard.map(|()| is_behind())?,
        }
    }
}

/// A future from `taken` ends once the engine has got to it.
async fn answer<F: Future>(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    taken: impl Fn() -> F,
) -> Result<Infallible> {
    let mut untaken = None;
    loop {
        let (since, mut marker) = match untaken.take() {
            None => hear(&mut stream).await.map(|()| (Instant::now(), Box::pin(taken())))?,
            Some((since, mut marker)) => tokio::select! {
                biased;
                _ = &mut marker => continue,
                heard = hear(&mut stream) => heard.map(|()| (since, marker))?,
            },
        };
        if timeout(BEHIND_AFTER, &mut marker).await.is_err() {
            if since.elapsed() < HUNG_AFTER {
                say(&mut stream).await?;
            }
            untaken = Some((since, marker));
        }
    }
}

async fn say(stream: &mut (impl AsyncWrite + Unpin)) -> Result<()> {
    stream.write_all(&[0]).await?;
    Ok(stream.flush().await?)
}

/// All that has piled up counts as one.
async fn hear(stream: &mut (impl AsyncRead + Unpin)) -> Result<()> {
    ensure!(stream.read(&mut [0; 256]).await? > 0, "it closed the connection");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How many of 200 questions, 10 ms apart, are answered by a machine whose engine takes each event after this long.
    async fn answers(delay: Duration) -> u32 {
        let ((near, far), wanted, count) = (tokio::io::duplex(64), Notify::new(), Cell::new(0));
        let questions = async {
            for _ in 0..200 {
                wanted.notify_one();
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            () = questions => count.get(),
            _ = ask(near, &wanted, || count.set(count.get() + 1)) => unreachable!(),
            _ = answer(far, || sleep(delay)) => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_engine_that_is_behind_and_not_hung_has_a_pulse() {
        assert_eq!(answers(Duration::from_millis(1)).await, 0);
        assert_eq!(answers(Duration::from_millis(305)).await, 200);
        assert_eq!(answers(Duration::from_secs(60)).await, 100);
    }
}
