use keybraid_config::admin_api::*;
use keybraid_config::{Edition, Editions, NodeSettings, SharedFile};
use keybraid_core::{AuditEvent, KeyId};
use keybraid_etsi::Request;
use keybraid_store::AuditPage;
use keybraid_tls::{Authority, Pem, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

#[tokio::test]
async fn only_an_operator_may_administer() {
    let net = Net::start(NETWORK).await;
    let node = calling(&net, "west", net.layout().node("east").identity());
    let requests = [
        Request::get(STATUS_PATH),
        Request::get(METRICS_PATH),
        Request::post(CONFIGURATION_PATH, "{}"),
        Request::post(AUDIT_PATH, "{}"),
        Request::post(AUDIT_EXPORT_PATH, "{}"),
    ];
    for request in &requests {
        assert_eq!(status_of(&net.app("alice"), request).await, 401);
        assert_eq!(status_of(&node, request).await, 401);
        assert_eq!(status_of(&operator(&net, "west"), request).await, 200);
    }
}

#[tokio::test]
async fn a_rekey_shows_in_the_metrics_and_the_audit_trail() {
    let net = Net::start(NETWORK).await;
    let (key, _) = net.pair().issue().await;
    let address = net.cluster.settings("west").unwrap().monitor_listen.unwrap();
    let scrape = async |path| {
        let (mut socket, mut reply) = (TcpStream::connect(address).await.unwrap(), String::new());
        socket.write_all(format!("GET {path} HTTP/1.1\r\nhost: west\r\n\r\n").as_bytes()).await.unwrap();
        socket.read_to_string(&mut reply).await.unwrap();
        reply
    };
    let metrics = scrape(METRICS_PATH).await;
    assert!(metrics.contains("\nkeybraid_wait_seconds_count{call=\"enc_keys\"} 1\n"), "{metrics}");
    assert!(metrics.contains("\nkeybraid_link_usable{peer=\"relay\"} "), "{metrics}");
    assert!(scrape(READY_PATH).await.starts_with("HTTP/1.1 200"));
    assert!(scrape(STATUS_PATH).await.starts_with("HTTP/1.1 404"));

    let query = Request::post(AUDIT_PATH, format!(r#"{{"id": "{}"}}"#, key.id));
    let (_, entry) = eventually(async || {
        let page: AuditPage = send(&operator(&net, "west"), &query).await.json().unwrap();
        page.entries.into_iter().next().ok_or("the entry is not yet written")
    })
    .await;
    assert_eq!((entry.event, entry.id, &*entry.slave), (AuditEvent::Issued, KeyId(key.id), "bob"));
}

fn install(pem: &Pem) -> Update {
    Update { cert: Some(pem.cert.clone()), key: Some(pem.key.to_string()), ..Update::default() }
}

#[tokio::test]
async fn a_bad_change_is_refused_whole() {
    let net = Net::start(NETWORK).await;
    let issue = |authority: Authority, name| authority.issue(Role::Node, name, &["localhost"]).unwrap();
    let mut reordered = map(&net);
    reordered.nodes.swap(1, 2);
    let mut moved = net.cluster.settings("west").unwrap();
    moved.data = "elsewhere".into();
    let ca_in = |file: &str| {
        let settings = NodeSettings { ca: file.into(), ..net.cluster.settings("west").unwrap() };
        let ca = std::fs::read_to_string(net.layout().ca()).ok();
        Update { settings: settings.to_text().ok(), ca, ..Update::default() }
    };
    let empty = Update::default;
    let changes = [
        (install(&issue(Authority::create("other").unwrap(), "west")), "not from a CA"),
        (install(&issue(authority(&net), "east")), "not a certificate for node \"west\""),
        (Update { key: None, ..install(&issue(authority(&net), "west")) }, "does not belong"),
        (Update { map: Some(reordered.to_text()), ..empty() }, "not remove or move"),
        (Update { settings: moved.to_text().ok(), ..empty() }, "cannot change"),
        (ca_in("map.json"), "named for two uses"),
        (ca_in("storage.key"), "overwrite the storage key"),
        (Update { directory: Some("\n{\"name\": 3}".into()), ..empty() }, "applications.jsonl: line 2"),
        (
            Update { device_files: [("../x.pem".into(), String::new())].into(), ..empty() },
            "inside the node's",
        ),
    ];
    let before: Revision = push(&net, "west", empty()).await.json().unwrap();
    for (mut update, cause) in changes {
        // A change that is valid in itself must not get through with the bad one.
        update.directory.get_or_insert_default();
        update.settings.get_or_insert(net.cluster.settings("west").unwrap().to_text().unwrap());
        let folder = net.dir().join("edition");
        let files = SharedFile::ALL.map(|file| {
            let saved = std::fs::read_to_string(folder.join(file.name())).unwrap();
            (file, update.file_mut(file).get_or_insert(saved).clone())
        });
        let (signer, last) = (load(net.layout().operator()), Editions::read(&folder).unwrap().in_force);
        let edition = Edition::sign(&signer, last.as_slice(), vec![], &files.into(), Default::default());
        update.editions.push(edition.unwrap());
        let error = push(&net, "west", update).await.success().err().unwrap();
        assert!(error.status == 400 && error.message.contains(cause), "{error}");
    }
    assert_eq!(push(&net, "west", empty()).await.json::<Revision>().unwrap(), before);
    net.pair().rekey().await;
}
