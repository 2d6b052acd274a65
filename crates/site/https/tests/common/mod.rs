//! A server on a free loopback port, with its own CA.
#![allow(dead_code, reason = "not every test file needs all of it")]

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keybraid_etsi::Endpoint;
use keybraid_https::{HttpRequest, Response, ServeLimits, Server};
use keybraid_tls::{Authority, ClientConfig, Identity, Role, ServerConfig, api_client, api_server};
use tokio::net::TcpStream;

/// Only a hang takes this long.
pub const HANG: Duration = Duration::from_secs(60);

pub type Raw = tokio_rustls::client::TlsStream<TcpStream>;

pub struct Site {
    pub ca: Authority,
    pub server: Server,
    pub address: SocketAddr,
}

pub fn server_tls(ca: &Authority) -> Arc<ServerConfig> {
    let own = ca.issue(Role::Node, "a", &["127.0.0.1"]).unwrap().credentials().unwrap();
    api_server(&own, &ca.trust().unwrap()).unwrap()
}

impl Site {
    pub async fn start<F: Future<Output = Response> + Send + 'static>(
        limits: ServeLimits,
        handler: impl Fn(Arc<Identity>, HttpRequest) -> F + Clone + Send + Sync + 'static,
    ) -> Self {
        let ca = Authority::create("test").unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (server, address) = (Server::new(server_tls(&ca), limits), listener.local_addr().unwrap());
        tokio::spawn(server.clone().serve(listener, handler));
        Self { ca, server, address }
    }

    pub fn client_tls(&self, name: &str) -> Arc<ClientConfig> {
        let own = self.ca.issue(Role::Application, name, &[]).unwrap().credentials().unwrap();
        api_client(&own, &self.ca.trust().unwrap(), Role::Node).unwrap()
    }

    pub async fn raw(&self) -> Raw {
        self.raw_as("raw").await
    }

    pub async fn raw_as(&self, name: &str) -> Raw {
        self.raw_over(TcpStream::connect(self.address).await.unwrap(), name).await
    }

    pub async fn raw_over(&self, tcp: TcpStream, name: &str) -> Raw {
        tcp.set_nodelay(true).unwrap();
        let connector = tokio_rustls::TlsConnector::from(self.client_tls(name));
        connector.connect(self.address.ip().into(), tcp).await.unwrap()
    }

    pub fn endpoint(&self, name: &str) -> Endpoint {
        Endpoint::new(&format!("https://{}", self.address), self.client_tls(name)).unwrap()
    }
}
