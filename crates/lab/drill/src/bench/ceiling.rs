//! The most that any node could serve: hyper and rustls giving a fixed reply, to the same generator
//! with the same certificates.

use std::convert::Infallible;
use std::path::Path;

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use keybraid_check::script::News;
use keybraid_cluster::{Cluster, LoadKit, Options, take_turns};
use keybraid_model::Scenario;
use keybraid_tls::api_server;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;

use super::SITES;
use crate::Conduct;
use crate::clock::Clock;
use crate::journal::{Event, Journal};
use crate::load::Generator;
use crate::pin::pin_thread;
use crate::recorder::RECORD_PERIOD_S;

const REPLY: &str = r#"{"keys":[{"key_ID":"0190a5c0-0000-7000-8000-000000000001","key":"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="}]}"#;

/// Plays the scenario's pairs against one server, with a thread on each of `cores`, which stands for both
/// sites. Returns those fields of a drill's report that have a meaning here.
pub(super) fn measure(scenario: &Scenario, conduct: Conduct, cores: &[usize], dir: &Path) -> Result<Value> {
    // It is never started: only its certificates and ports are wanted.
    let cluster = Cluster::prepare(Path::new(""), dir, &scenario.network, Options::for_scenario(scenario))?;
    let (kit, cores) = (LoadKit::read(&cluster.layout().load_kit())?, cores.to_vec());
    let server = Builder::new_multi_thread()
        .worker_threads(cores.len())
        .on_thread_start(move || {
            take_turns();
            pin_thread(&cores).expect("this process was allowed those cores");
        })
        .enable_all()
        .build()?;
    for site in SITES {
        let credentials = cluster.layout().node(site).identity().read()?.credentials()?;
        let listener = server.block_on(TcpListener::bind(cluster.settings(site)?.api_listen))?;
        server.spawn(serve(listener, api_server(&credentials, &kit.trust)?.into()));
    }
    Builder::new_current_thread().enable_all().build()?.block_on(play(scenario, &kit, conduct))
}

async fn serve(listener: TcpListener, tls: TlsAcceptor) {
    while let Ok((stream, _)) = listener.accept().await {
        tokio::spawn(connection(stream, tls.clone()));
    }
}

async fn connection(stream: TcpStream, tls: TlsAcceptor) -> Result<()> {
    stream.set_nodelay(true)?;
    let stream = TokioIo::new(tls.accept(stream).await?);
    Ok(http1::Builder::new().auto_date_header(false).serve_connection(stream, service_fn(answer)).await?)
}

async fn answer(request: Request<Incoming>) -> Result<Response<Full<Bytes>>, Infallible> {
    let _ = request.into_body().collect().await;
    let reply = Response::builder().header(CONTENT_TYPE, "application/json").body(REPLY.into());
    Ok(reply.expect("the header is valid"))
}

async fn play(scenario: &Scenario, kit: &LoadKit, conduct: Conduct) -> Result<Value> {
    let journal = Journal::default();
    let mut generator = Generator::new(&scenario.network, &scenario.pairs(), kit, conduct, journal.clone())?;
    ensure!(generator.connect().await?.is_empty(), "the do-nothing server refused a connection");
    let clock = Clock::starting_at(Instant::now());
    generator.start(clock, scenario.duration_s);

    let (mut waits_us, mut missed) = (Histogram::<u64>::new(3)?, 0);
    let mut is_over = false;
    while !is_over {
        clock.reach(clock.now_s() + RECORD_PERIOD_S).await;
        is_over = generator.is_idle() || clock.now_s() > scenario.duration_s + 1.0;
        for event in journal.take() {
            match event {
                Event::Pair(News::Ended { rekey, cause: None, .. }) => {
                    waits_us += (rekey.wait_ms * 1e3) as u64
                }
                Event::Pair(News::Ended { .. }) => missed += 1,
                _ => {}
            }
        }
    }
    let wait_ms = |quantile| waits_us.value_at_quantile(quantile) as f64 / 1e3;
    Ok(json!({
        "duration_s": scenario.duration_s,
        "rekeys": { "served": waits_us.len(), "missed": missed },
        "wait_ms": { "p50": wait_ms(0.5), "p99": wait_ms(0.99), "p999": wait_ms(0.999), "max": wait_ms(1.0) },
    }))
}
