//! Applications that check the promises on every key they get.

use std::collections::HashSet;
use std::path::Path;

use keybraid_cluster::{Layout, Operator};
use keybraid_config::{Editions, parse_directory};
use keybraid_etsi::{ClientError, ContainerExtension, Endpoint, Key, KeyContainer, Reply, Request};
use keybraid_tls::{Credentials, Role, Trust, api_client};

use super::{PATIENCE, once_recovered, unless_stalled};

/// Keeps the certificate and CAs that it was made with.
#[derive(Clone)]
pub struct App {
    pub name: String,
    pub endpoint: Endpoint,
}

impl App {
    /// With the files that are now in a network's directory.
    pub fn enrolled(dir: &Path, name: &str) -> Self {
        let Operator { layout, map, .. } = Operator::open(dir).unwrap();
        let directory = std::fs::read_to_string(layout.applications()).unwrap();
        let last = Editions::read(&layout.edition_folder()).unwrap().in_force;
        let amendments =
            last.iter().flat_map(|last| last.deltas()).flat_map(|delta| delta.body().applications);
        let all = parse_directory(&directory).map(|line| line.unwrap().1).chain(amendments);
        let entry = all.filter(|app| app.name == name).last().unwrap();
        let node = map.nodes.iter().find(|node| node.name == entry.node).unwrap();
        Self::calling(&node.url, &layout, layout.application(name).read().unwrap().credentials().unwrap())
    }

    /// Any identity, at any of the network's nodes.
    pub fn calling(url: &str, layout: &Layout, own: Credentials) -> Self {
        let tls = api_client(&own, &Trust::load([layout.ca()]).unwrap(), Role::Node).unwrap();
        Self { name: own.identity.name.to_string(), endpoint: Endpoint::new(url, tls).unwrap() }
    }

    /// On a connection of its own. A node that hangs fails the test.
    pub async fn send(&self, request: &Request) -> Result<Reply, ClientError> {
        let call = unless_stalled(|| self.endpoint.send(request));
        tokio::time::timeout(PATIENCE, call).await.expect("the node never answered")
    }

    /// One key of 256 bits.
    pub async fn enc_keys(&self, slave: &str) -> Result<KeyContainer, ClientError> {
        self.send(&Request::enc_keys(slave, 1, 256)).await?.keys()
    }

    /// A later request shows that the reply was read. A close would not.
    pub async fn dec_keys(&self, master: &str, key: &Key) -> Result<KeyContainer, ClientError> {
        let fetch = || async {
            let mut connection = self.endpoint.connect().await?;
            let reply = connection.send(&Request::dec_keys(master, &[key.id])).await?;
            if reply.status.is_success() {
                let _ = connection.send(&Request::get("/")).await;
            }
            Ok(reply)
        };
        tokio::time::timeout(PATIENCE, unless_stalled(fetch)).await.expect("the node never answered")?.keys()
    }

    /// An acknowledged key may never be "not found".
    pub async fn collect(&self, master: &str, key: &Key) {
        let fetched = once_recovered(async || self.dec_keys(master, key).await).await.unwrap();
        assert_eq!(fetched.keys, std::slice::from_ref(key));
    }

    /// The status that the node answers `enc_keys` with, or `None` if it will not talk.
    pub async fn enc_keys_status(&self, slave: &str) -> Option<u16> {
        Some(self.send(&Request::enc_keys(slave, 1, 256)).await.ok()?.status.as_u16())
    }
}

/// Fails the test if an ID does not increase, a key repeats, or the two sides' keys differ.
pub struct Pair {
    pub master: App,
    pub slave: App,
    last_id: String,
    seen: HashSet<Vec<u8>>,
}

impl Pair {
    pub fn enrolled(dir: &Path, master: &str, slave: &str) -> Self {
        let (master, slave) = (App::enrolled(dir, master), App::enrolled(dir, slave));
        Self { master, slave, last_id: String::new(), seen: HashSet::new() }
    }

    pub async fn try_issue(&mut self) -> Result<(Key, ContainerExtension), ClientError> {
        let KeyContainer { mut keys, extension } = self.master.enc_keys(&self.slave.name).await?;
        assert_eq!(keys.len(), 1);
        let key = keys.remove(0);
        assert_eq!(key.bytes.len(), 32);
        assert!(key.id.to_string() > self.last_id, "{} was issued after {}", key.id, self.last_id);
        assert!(self.seen.insert(key.bytes.expose().to_vec()), "{} repeats an earlier key", key.id);
        self.last_id = key.id.to_string();
        Ok((key, extension))
    }

    pub async fn issue(&mut self) -> (Key, ContainerExtension) {
        once_recovered(async || self.try_issue().await).await.unwrap()
    }

    pub async fn collect(&self, key: &Key) {
        self.slave.collect(&self.master.name, key).await;
    }

    pub async fn rekey(&mut self) -> ContainerExtension {
        let (key, extension) = self.issue().await;
        self.collect(&key).await;
        extension
    }
}
