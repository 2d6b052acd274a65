//! This release runs beside none before a finalised 0.5.0, and an older data folder cannot go back once it has served.
//! So a machine with one writes nothing until `admin finalise`, or until its partner and most machines say that they are
//! upgraded and have met none that is not. Silence says nothing, since a stopped machine may have either release.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::{FutureExt, StreamExt, stream};
use keybraid_config::Loaded;
use keybraid_config::admin_api::{EDITIONS_PATH, HEALTH_PATH, RELEASE_PATH, Release};
use keybraid_core::{MachineId, NodeId, Refusal};
use keybraid_etsi::ApiError;
use keybraid_https::{HttpRequest, Method, Response, ServeLimits, Server, StatusCode, Strangers, response};
use keybraid_tls::{Identity, Role};
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;

use crate::api::serve_scrapers;
use crate::framing::UPGRADED_PROTOCOL;
use crate::peers::{Found, probe};
use crate::ports::Ports;

const WAITS: &str = "upgraded, and waiting for `keybraid admin finalise`";
const PROBES_AT_ONCE: usize = 16;
const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(300);
const GREETING_LIMIT: Duration = Duration::from_secs(5);
/// For the reply to the operator to leave.
const LINGER: Duration = Duration::from_millis(50);

pub fn wait_for_the_rest(config: Loaded, ports: &Ports) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let has_waited = runtime.block_on(wait(Arc::new(config), ports))?;
    runtime.shutdown_timeout(LINGER);
    if has_waited {
        [&ports.api, &ports.peer].into_iter().chain(&ports.monitor).for_each(|port| port.take_back());
    }
    Ok(())
}

#[derive(PartialEq)]
enum Verdict {
    Convert,
    TooFewAnswer,
    /// Only the operator can end this.
    HeldBy(MachineId),
}

/// Returns whether it has had to, with the ports lent.
async fn wait(config: Arc<Loaded>, ports: &Ports) -> Result<bool> {
    // It has no word to give until it has looked.
    let mut verdict = look_around(&config).await;
    if verdict == Verdict::Convert {
        return Ok(false);
    }
    tracing::warn!("{WAITS}. Nothing is written meanwhile, so the earlier release can be put back");
    let mut peers = Strangers::new(ports.peer.lend()?, ports.allowance.peer_handshakes);
    let word = serve_callers(config.clone(), ports)?;
    let agreed = async {
        while verdict == Verdict::TooFewAnswer {
            let look = sleep(PROBE_AGAIN_AFTER).then(|()| look_around(&config));
            verdict =
                tokio::select! { verdict = look => verdict, never = greet(&config, &mut peers) => never };
        }
        if let Verdict::HeldBy(other) = verdict {
            tracing::warn!(
                "{:?} runs an earlier release, or has met one. Upgrade to 0.5.0 and finalise that first, or else stop \
                 and upgrade every machine",
                config.machine_name(other)
            );
            // Hanging up holds the others too.
            loop {
                drop(peers.accept().await);
            }
        }
    };
    tokio::select! { () = word.notified() => {}, () = agreed => {} }
    sleep(LINGER).await;
    Ok(true)
}

async fn look_around(config: &Arc<Loaded>) -> Verdict {
    // Each begins with its own node, so that they do not all call the same ones.
    let (own, count) = (config.core.id, config.names().len());
    let nodes = (0..count).map(|step| NodeId(((own.index() + step) % count) as u16));
    let others = Vec::from_iter(nodes.flat_map(|node| config.other_machines(node)));
    let ask = async |&other: &MachineId| match probe(config.clone(), other).await {
        // One that stops, or begins to convert, hangs up once.
        Found::Unwilling => (other, sleep(PROBE_AGAIN_AFTER).then(|()| probe(config.clone(), other)).await),
        found => (other, found),
    };
    let mut probes = stream::iter(&others).map(ask).buffer_unordered(PROBES_AT_ONCE);
    let (mut silent, mut is_partner_silent) = (0, false);
    while let Some((other, found)) = probes.next().await {
        match found {
            Found::Upgraded => {}
            Found::Unwilling => return Verdict::HeldBy(other),
            Found::Nothing => {
                (silent, is_partner_silent) = (silent + 1, is_partner_silent || other.node == own)
            }
        }
    }
    if is_partner_silent || 2 * silent > others.len() { Verdict::TooFewAnswer } else { Verdict::Convert }
}

/// A finished handshake is this machine's word.
async fn greet(config: &Loaded, peers: &mut Strangers) -> ! {
    let mut tls = config.peer_tls.clone();
    Arc::make_mut(&mut tls).alpn_protocols.push(UPGRADED_PROTOCOL.into());
    loop {
        let (socket, stranger) = peers.accept().await;
        tokio::spawn(stranger.allow(GREETING_LIMIT, TlsAcceptor::from(tls.clone()).accept(socket)));
    }
}

/// Returns what tells of `admin finalise`.
fn serve_callers(config: Arc<Loaded>, ports: &Ports) -> Result<Arc<Notify>> {
    let (word, callers) = (Arc::new(Notify::new()), ports.api.lend()?);
    if let Some(port) = &ports.monitor {
        let scrapers = Strangers::new(port.lend()?, ports.allowance.scrapers);
        tokio::spawn(serve_scrapers(scrapers, async |path: String| {
            let status = if path == HEALTH_PATH { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
            Ok((status, format!("{WAITS}\n")))
        }));
    }
    let (server, heard) = (Server::new(config.api_tls.clone(), ServeLimits::default()), word.clone());
    tokio::spawn(server.serve(callers, move |caller, request| {
        std::future::ready(answer(&config, &caller, &request, &heard))
    }));
    sd_notify::notify(&[sd_notify::NotifyState::Ready])?;
    Ok(word)
}

fn answer(config: &Loaded, caller: &Identity, request: &HttpRequest, word: &Notify) -> Response {
    if ![RELEASE_PATH, EDITIONS_PATH].contains(&request.path())
        || config.admit(caller, Role::Operator).is_err()
    {
        return keybraid_etsi::response::error(ApiError {
            message: WAITS.into(),
            ..Refusal::CatchingUp.into()
        });
    }
    if request.path() == EDITIONS_PATH {
        return response::json(StatusCode::OK, &Vec::from_iter(config.editions.all()));
    }
    if request.method() == Method::POST {
        tracing::info!("{caller} has finalised the upgrade");
        word.notify_one();
    }
    match Release::answer(request.query(), config.formats, true) {
        Ok(release) => response::json(StatusCode::OK, &release),
        Err(refusal) => keybraid_https::HttpError::bad_request(refusal).into(),
    }
}
