//! Serves `/metrics` over plain HTTP.

use std::convert::Infallible;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus::TextEncoder;
use prometheus::proto::MetricFamily;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;

const MAX_CALLERS: usize = 64;
const CALL_LASTS: Duration = Duration::from_secs(10);

pub async fn serve(listener: TcpListener, gather: impl Fn() -> Vec<MetricFamily> + Clone + Send + 'static) {
    let mut callers = JoinSet::new();
    loop {
        while callers.try_join_next().is_some() {}
        if callers.len() == MAX_CALLERS {
            callers.join_next().await;
        }
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_secs(1)).await;
            continue;
        };
        let gather = gather.clone();
        let service = service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(answer(request.uri().path(), &gather)))
        });
        let call = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service);
        callers.spawn(timeout(CALL_LASTS, call));
    }
}

fn answer(path: &str, gather: impl Fn() -> Vec<MetricFamily>) -> Response<String> {
    let (status, body) = match path {
        "/metrics" => (StatusCode::OK, TextEncoder.encode_to_string(&gather()).unwrap_or_default()),
        _ => (StatusCode::NOT_FOUND, "Only /metrics is here\n".into()),
    };
    let response = Response::builder().status(status).header("content-type", prometheus::TEXT_FORMAT);
    response.body(body).expect("the head is constant")
}
