//! One node as its callers, its peers and its disk see it.

mod abuse;
mod admin;
mod catch_up;
mod delivery;
mod disk;
mod greetings;
mod keys;
mod peers;
mod revocation;
mod service;
mod settings;

use std::time::{Duration, Instant};

use keybraid_cluster::IdentityFiles;
use keybraid_config::admin_api::{CONFIGURATION_PATH, Update};
use keybraid_config::{Application, NetworkMap, NodeSettings, directory_text, parse_directory};
use keybraid_core::Refusal::{CatchingUp, Overloaded, PeerUnreachable};
use keybraid_etsi::{ApiError, ClientError, KeyContainer, Reply, Request};
use keybraid_tls::{Authority, Credentials, Trust};

pub use crate::harness::amend_settings;
use crate::harness::{App, Net, PATIENCE, eventually, is_disturbed, once_listening, once_recovered};

/// A triangle, and a spur that only one path reaches.
const NETWORK: &str = r#"
node = [
  { name = "west", apps = ["alice", "anna", "mallory"] },
  { name = "east", apps = ["bob", "CN=Zoë, O=a/b"] },
  { name = "relay" },
  { name = "spur", apps = ["sam"] },
]
link = [
  { ends = ["west", "east"], kbps = 400 },
  { ends = ["west", "relay"], kbps = 400 },
  { ends = ["relay", "east"], kbps = 400 },
  { ends = ["east", "spur"], kbps = 400 },
]
"#;

fn load(files: IdentityFiles) -> Credentials {
    Credentials::load(&files.cert, &files.key).unwrap()
}

fn trust(net: &Net) -> Trust {
    Trust::load([net.layout().ca()]).unwrap()
}

fn authority(net: &Net) -> Authority {
    Authority::load(&net.layout().authority().cert, &net.layout().authority().key).unwrap()
}

fn map(net: &Net) -> NetworkMap {
    net.cluster.operator().unwrap().map
}

fn calling(net: &Net, node: &str, identity: IdentityFiles) -> App {
    App::calling(&map(net).nodes[net.id(node).index()].url, net.layout(), load(identity))
}

fn operator(net: &Net, node: &str) -> App {
    calling(net, node, net.layout().operator())
}

async fn push(net: &Net, node: &str, update: Update) -> Reply {
    send(&operator(net, node), &Request::post(CONFIGURATION_PATH, serde_json::to_vec(&update).unwrap())).await
}

pub async fn amend_application(net: &Net, name: &str, change: impl FnOnce(&mut Application)) {
    let text = std::fs::read_to_string(net.layout().applications()).unwrap();
    let mut all: Vec<_> = parse_directory(&text).map(|line| line.unwrap().1).collect();
    change(all.iter_mut().find(|application| application.name == name).unwrap());
    std::fs::write(net.layout().applications(), directory_text(&all)).unwrap();
    net.run("admin sync").succeeds();
}

async fn wait_for_log(net: &Net, node: &str, words: &str) -> String {
    let read = || std::fs::read_to_string(net.layout().node(node).log()).unwrap();
    eventually(async || Some(read()).filter(|log| log.contains(words)).ok_or(words)).await
}

async fn send(app: &App, request: &Request) -> Reply {
    app.send(request).await.unwrap()
}

async fn status_of(app: &App, request: &Request) -> u16 {
    send(app, request).await.status.as_u16()
}

async fn served(app: &App, request: &Request) -> KeyContainer {
    send(app, request).await.keys().unwrap()
}

/// For a call just after a node's crash, which may be refused for as long as the manual gives service to return.
async fn served_after_a_crash(app: &App, request: &Request) -> KeyContainer {
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        match send(app, request).await.keys() {
            Err(ClientError::Api(ApiError { reason: Some(reason), .. }))
                if (matches!(reason, CatchingUp | PeerUnreachable)
                    || reason == Overloaded && is_disturbed())
                    && Instant::now() < deadline =>
            {
                tokio::time::sleep(Duration::from_millis(50)).await
            }
            outcome => return outcome.unwrap(),
        }
    }
}
