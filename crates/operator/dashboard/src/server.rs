//! The page and the JSON behind it.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{StatusCode, header};
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::{get, post};
use axum::{Json, Router};
use keybraid_core::NodeId;
use keybraid_model::LinkFault;
use serde::{Deserialize, Serialize};

use crate::{Overview, Route, Source, Watcher, access};

const MAX_BODY_BYTES: usize = 4096;
const MAX_ROUTES: usize = 100;

macro_rules! assets {
    ($($kind:literal: $($file:literal),+;)+) => {
        &[$($((concat!("/", $file), $kind, include_str!(concat!("../web/", $file))),)+)+]
    };
}

const PAGE: &str = include_str!("../web/index.html");
const ASSETS: &[(&str, &str, &str)] = assets! {
    "text/css": "style.css";
    "image/svg+xml": "icon.svg";
    "text/javascript": "api.js", "charts.js", "dom.js", "format.js", "main.js", "map.js", "panels.js";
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
            .route("/api/routes", get(routes::<S>))
            .route("/api/fault", post(fault::<S>))
            .route_layer(from_fn_with_state(self.token, access::require_token))
            .with_state(Arc::new(Watcher::new(source)))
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

fn failed(error: anyhow::Error) -> (StatusCode, String) {
    (StatusCode::BAD_GATEWAY, format!("{error:#}"))
}

async fn overview<S: Source>(State(watcher): State<Arc<Watcher<S>>>) -> Reply<Json<Arc<Overview>>> {
    watcher.overview().await.map(Json).map_err(failed)
}

/// Routes that match every field given. `a` and `b` name a link that one of the paths must cross.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RouteFilter {
    from: Option<NodeId>,
    to: Option<NodeId>,
    a: Option<NodeId>,
    b: Option<NodeId>,
}

impl RouteFilter {
    fn matches(&self, route: &Route) -> bool {
        let mut hops = route.paths.iter().flat_map(|(path, _)| path.windows(2));
        self.from.is_none_or(|from| from == route.from)
            && self.to.is_none_or(|to| to == route.to)
            && self.a.zip(self.b).is_none_or(|(a, b)| hops.any(|hop| hop == [a, b] || hop == [b, a]))
    }
}

#[derive(Serialize)]
struct Routes {
    count: usize,
    busiest: Vec<Route>,
}

async fn routes<S: Source>(
    State(watcher): State<Arc<Watcher<S>>>,
    Query(filter): Query<RouteFilter>,
) -> Reply<Json<Routes>> {
    let overview = watcher.overview().await.map_err(failed)?;
    let matching = overview.routes.iter().filter(|route| filter.matches(route));
    Ok(Json(Routes {
        count: matching.clone().count(),
        busiest: matching.take(MAX_ROUTES).cloned().collect(),
    }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultRequest {
    ends: [String; 2],
    fault: Option<LinkFault>,
}

async fn fault<S: Source>(
    State(watcher): State<Arc<Watcher<S>>>,
    Json(request): Json<FaultRequest>,
) -> Reply<()> {
    watcher.source.set_fault(&request.ends, request.fault).await.map_err(failed)
}
