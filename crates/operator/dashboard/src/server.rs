//! The page and the JSON behind it.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, Result};
use axum::extract::{DefaultBodyLimit, FromRequestParts, Query, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::middleware::{from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use keybraid_config::Application;
use keybraid_core::NodeId;
use keybraid_model::LinkFault;
use serde::{Deserialize, Serialize};

use crate::routes::{RouteFilter, Routes};
use crate::timeline::Timeline;
use crate::watcher::CHARTED;
use crate::{Overview, Source, Totals, Watcher, access};

const MAX_BODY_BYTES: usize = 4096;
const MAX_FOUND: usize = 8;

macro_rules! assets {
    ($($kind:literal: $($file:literal),+;)+) => {
        &[$($((concat!("/", $file), $kind, include_str!(concat!("../web/", $file))),)+)+]
    };
}

const PAGE: &str = include_str!("../web/index.html");
const ASSETS: &[(&str, &str, &str)] = assets! {
    "text/css": "style.css";
    "image/svg+xml": "icon.svg";
    "text/javascript": "api.js", "causes.js", "charts.js", "cities.js", "dom.js", "forecasts.js", "format.js", "header.js",
        "main.js", "map.js", "search.js", "selection.js", "timeline.js", "troubles.js";
};

/// A listening socket, and the token that its users need.
pub struct Dashboard {
    listener: TcpListener,
    address: SocketAddr,
    token: Arc<str>,
}

impl Dashboard {
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let token = format!("{:032x}", rand::random::<u128>()).into();
        Ok(Self { address: listener.local_addr()?, listener, token })
    }

    /// Takes the place of the dashboard that had this [`url`](Self::url), so that its open pages carry on.
    pub fn resume(url: &str) -> Result<Self> {
        let parts = url.strip_prefix("http://").and_then(|rest| rest.split_once("/#token="));
        let (address, token) =
            parts.filter(|(_, token)| token.len() == 32).context("not a dashboard's address")?;
        Ok(Self { token: token.into(), ..Self::bind(address.parse()?)? })
    }

    /// The token is in the fragment, which browsers do not send anywhere.
    pub fn url(&self) -> String {
        let mut address = self.address;
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        format!("http://{address}/#token={}", self.token)
    }

    pub async fn serve<S: Source>(self, source: S) -> Result<()> {
        let mut router = Router::new()
            .route("/api/overview", get(overview::<S>))
            .route("/api/samples", get(samples::<S>))
            .route("/api/timeline", get(timeline::<S>))
            .route("/api/upgrade", get(upgrade::<S>))
            .route("/api/routes", get(routes::<S>))
            .route("/api/applications", get(applications::<S>))
            .route("/api/fault", post(fault::<S>))
            .route_layer(from_fn_with_state(self.token, access::require_token))
            .with_state(Arc::new(Watchers { whole: Watcher::new(source), by_city: Mutex::default() }))
            .route("/", get(axum::response::Html(PAGE)));
        for &(path, kind, text) in ASSETS {
            router = router.route(path, get(([(header::CONTENT_TYPE, kind)], text)));
        }
        let router =
            router.layer(DefaultBodyLimit::max(MAX_BODY_BYTES)).layer(from_fn(access::require_own_page));
        Ok(axum::serve(tokio::net::TcpListener::from_std(self.listener)?, router).await?)
    }
}

type Reply<T> = Result<T, (StatusCode, String)>;

struct Watchers<S> {
    whole: Watcher<S>,
    /// Each with the time when it was last looked at.
    by_city: Mutex<HashMap<NodeId, (Instant, City<S>)>>,
}

/// The watcher of the city that holds the node whose number is in a header, or else the first node.
struct City<S>(Arc<Watcher<S>>);

impl<S: Source> FromRequestParts<Arc<Watchers<S>>> for City<S> {
    type Rejection = (StatusCode, String);

    async fn from_request_parts(request: &mut Parts, watchers: &Arc<Watchers<S>>) -> Reply<Self> {
        let number =
            request.headers.get("keybraid-city").map_or(Some(0), |it| it.to_str().ok()?.parse().ok());
        let node = NodeId(number.ok_or((StatusCode::BAD_REQUEST, "a city is a node's number".into()))?);
        let mut by_city = watchers.by_city.lock().expect("no holder panics");
        by_city.retain(|_, (seen, _)| seen.elapsed() < CHARTED);
        let (seen, Self(watcher)) = by_city.entry(node).or_insert_with(|| {
            (Instant::now(), Self(Watcher::around(watchers.whole.source.clone(), Some(node)).into()))
        });
        *seen = Instant::now();
        Ok(Self(watcher.clone()))
    }
}

fn failed(error: anyhow::Error) -> (StatusCode, String) {
    (StatusCode::BAD_GATEWAY, format!("{error:#}"))
}

async fn overview<S: Source>(City(watcher): City<S>) -> Reply<Json<Arc<Overview>>> {
    watcher.overview().await.map(Json).map_err(failed)
}

async fn samples<S: Source>(City(watcher): City<S>) -> Json<Vec<(u128, Totals)>> {
    Json(watcher.samples().await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Past {
    hours: u16,
    name: String,
}

async fn timeline<S: Source>(City(watcher): City<S>, Query(past): Query<Past>) -> Reply<Response> {
    let report = watcher.report(past.hours).await.map_err(failed)?;
    Ok(Json(Timeline::new(&report, &past.name)).into_response())
}

async fn upgrade<S: Source>(State(watchers): State<Arc<Watchers<S>>>) -> Reply<Json<Option<crate::Upgrade>>> {
    watchers.whole.best_upgrade().await.map(Json).map_err(failed)
}

async fn routes<S: Source>(City(watcher): City<S>, Query(filter): Query<RouteFilter>) -> Reply<Json<Routes>> {
    let overview = watcher.overview().await.map_err(failed)?;
    Ok(Json(filter.apply(&overview.routes)))
}

/// Part of a name, in either case.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Search {
    name: String,
}

#[derive(Serialize)]
struct Found {
    count: usize,
    /// The shortest names, so an exact match is among them.
    first: Vec<Application>,
}

/// Null if the applications are not known.
async fn applications<S: Source>(
    State(watchers): State<Arc<Watchers<S>>>,
    Query(search): Query<Search>,
) -> Json<Option<Found>> {
    let part = search.name.to_lowercase();
    Json(watchers.whole.source.applications().map(|all| {
        let mut found: Vec<_> = all.iter().filter(|app| app.name.to_lowercase().contains(&part)).collect();
        found.sort_by_key(|app| app.name.len());
        Found { count: found.len(), first: found.into_iter().take(MAX_FOUND).cloned().collect() }
    }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultRequest {
    ends: [String; 2],
    fault: Option<LinkFault>,
}

async fn fault<S: Source>(
    State(watchers): State<Arc<Watchers<S>>>,
    Json(request): Json<FaultRequest>,
) -> Reply<Json<bool>> {
    watchers.whole.set_fault(&request.ends, request.fault).await.map(Json).map_err(failed)
}
