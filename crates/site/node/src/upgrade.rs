//! This release cannot serve beside 0.2.0, or from its data folder, and converting that cannot be undone.
//! So while machines of that release may be running, this one writes nothing, and waits for `admin finalise`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use keybraid_config::admin_api::{HEALTH_PATH, RELEASE_PATH, Release};
use keybraid_config::{Formats, Loaded};
use keybraid_core::{NodeId, Refusal};
use keybraid_etsi::ApiError;
use keybraid_https::{HttpRequest, Method, Response, ServeLimits, Server, StatusCode, Strangers, response};
use keybraid_tls::{Identity, Role};
use tokio::sync::Notify;

use crate::api::serve_scrapers;
use crate::peers::{Found, probe};
use crate::ports::Ports;

const WAITS: &str = "upgraded, and waiting for `keybraid admin finalise`";
const PROBES_AT_ONCE: usize = 16;
/// For the reply to the operator to leave.
const LINGER: Duration = Duration::from_millis(50);

/// Returns at once if most machines are seen to be stopped or upgraded, and none to be old or waiting.
pub fn wait_for_the_rest(config: Loaded, ports: &Ports) -> Result<()> {
    let (config, runtime) =
        (Arc::new(config), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    let why = runtime.block_on(obstacle(&config));
    if let Some(why) = &why {
        tracing::warn!(
            "{WAITS}, since {why}. Nothing is written until then, so the earlier release can be put back"
        );
        runtime.block_on(wait(config, ports))?;
    }
    runtime.shutdown_timeout(LINGER);
    if why.is_some() {
        [&ports.api, &ports.peer].into_iter().chain(&ports.monitor).for_each(|port| port.take_back());
    }
    Ok(())
}

async fn obstacle(config: &Arc<Loaded>) -> Option<String> {
    // Each begins with its own node, so that they do not all call the same ones.
    let count = config.names().len();
    let nodes = (0..count).map(|step| NodeId(((config.core.id.index() + step) % count) as u16));
    let others = Vec::from_iter(nodes.flat_map(|node| config.other_machines(node)));
    let probes = stream::iter(&others).map(async |other| (*other, probe(config.clone(), *other).await));
    let (mut probes, mut silent) = (probes.buffer_unordered(PROBES_AT_ONCE), 0);
    while let Some((other, found)) = probes.next().await {
        silent += usize::from(found == Found::Nothing);
        if found == Found::Unwilling {
            return Some(format!("{:?} runs an earlier release, or waits too", config.machine_name(other)));
        } else if 2 * silent > others.len() {
            return Some("half of the machines do not answer".into());
        }
    }
    None
}

async fn wait(config: Arc<Loaded>, ports: &Ports) -> Result<()> {
    let word = Arc::new(Notify::new());
    let (callers, peers) = (ports.api.lend()?, ports.peer.lend()?);
    if let Some(port) = &ports.monitor {
        let scrapers = Strangers::new(port.lend()?, ports.allowance.scrapers);
        tokio::spawn(serve_scrapers(scrapers, async |path: String| {
            let status = if path == HEALTH_PATH { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
            Ok((status, format!("{WAITS}\n")))
        }));
    }
    // Hanging up makes a machine that starts later wait too.
    tokio::spawn(async move {
        let mut peers = Strangers::new(peers, PROBES_AT_ONCE);
        loop {
            drop(peers.accept().await);
        }
    });
    let (server, heard) = (Server::new(config.api_tls.clone(), ServeLimits::default()), word.clone());
    tokio::spawn(server.serve(callers, move |caller, request| {
        std::future::ready(answer(&config, &caller, &request, &heard))
    }));
    sd_notify::notify(&[sd_notify::NotifyState::Ready])?;
    word.notified().await;
    tokio::time::sleep(LINGER).await;
    Ok(())
}

fn answer(config: &Loaded, caller: &Identity, request: &HttpRequest, word: &Notify) -> Response {
    if request.path() != RELEASE_PATH || config.admit(caller, Role::Operator).is_err() {
        return keybraid_etsi::response::error(ApiError {
            message: WAITS.into(),
            ..Refusal::CatchingUp.into()
        });
    }
    if request.method() == Method::POST {
        tracing::info!("{caller} has finalised the upgrade");
        word.notify_one();
    }
    response::json(StatusCode::OK, &Release { newest: Formats::newest(), is_waiting: true })
}
