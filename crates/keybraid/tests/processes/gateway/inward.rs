//! A peer's keys and voids, and what it may not do.

use std::collections::HashSet;

use keybraid_etsi::{Key, Request};
use keybraid_tls::{Authority, Role};
use serde_json::{Value, json};

use super::awkward::{ACK, Awkward, KEYS, VOID, random_key, sending, voiding, with};
use super::{at_each_machine, replace_disk};
use crate::harness::{copy_folder, eventually, final_status, keybraid, once_recovered, until};

pub async fn assert_gone(peer: &Awkward, key: &Key) {
    assert_eq!(
        final_status(&peer.net.app("alice"), &Request::dec_keys("zoe", &[key.id])).await,
        400,
        "a dead key was not refused"
    );
}

#[tokio::test]
async fn a_key_is_delivered_once_however_often_it_is_sent() {
    let mut peer = Awkward::start(false, "").await;
    let versions =
        peer.send_as(&peer.credentials("border"), 0, &Request::get("/kmapi/versions")).await.unwrap();
    assert_eq!(versions.json::<Value>().unwrap()["versions"], json!(["v1"]));

    let keys = Vec::from_iter((0..200).map(|n| random_key([1024, 16, 32, 32, 32, 32][n % 6])));
    let call = sending(&keys);
    let outcomes = tokio::join!(peer.outcome(KEYS, &call), peer.outcome(KEYS, &call));
    assert_eq!(outcomes, ("relayed".into(), "relayed".into()));
    let other_bytes = Key { id: keys[2].id, ..random_key(32) };
    assert_eq!(peer.insist_at(0, KEYS, &sending([&other_bytes])).await.status, 400);

    let alice = peer.net.app("alice");
    let batch = Request::dec_keys("zoe", &Vec::from_iter(keys[1..129].iter().map(|key| key.id)));
    let got = once_recovered(async || alice.send(&batch).await?.keys()).await.unwrap();
    assert!(got.keys == keys[1..129] && got.extension.gateway && got.extension.single_path);
    alice.collect("zoe", &keys[0]).await;
    peer.net.restart("border");
    assert_eq!(peer.outcome(KEYS, &call).await, "relayed");
    assert_gone(&peer, &keys[0]).await;
    assert_gone(&peer, &random_key(32)).await;
}

#[tokio::test]
async fn a_void_succeeds_only_if_the_slave_never_gets_the_key() {
    let mut peer = Awkward::start(false, "").await;
    let [taken, waiting, late, last] = [32; 4].map(random_key);
    assert_eq!(peer.outcome(KEYS, &sending([&taken, &waiting])).await, "relayed");
    peer.net.app("alice").collect("zoe", &taken).await;
    assert_eq!(peer.outcome(VOID, &voiding(&waiting)).await, "voided");
    assert_eq!(peer.outcome(VOID, &voiding(&late)).await, "key not present");

    peer.net.kill("city");
    assert_eq!(peer.post(VOID, &voiding(&taken)).await.status, 503);
    peer.net.restart("city");
    peer.net.restart("border");
    assert_eq!(peer.outcome(VOID, &voiding(&taken)).await, "failed to void");
    assert_eq!(peer.outcome(KEYS, &sending([&taken])).await, "relayed");
    assert_eq!(peer.outcome(KEYS, &sending([&waiting, &late])).await, "failed");

    assert_eq!(peer.outcome(KEYS, &sending([&last])).await, "relayed");
    let all = with(voiding(&last), json!({ "key_ids": [] }));
    assert_eq!(peer.post(VOID, &all).await.status, 400);
    assert_eq!(peer.outcome(VOID, &with(all, json!({ "all_confirmation": true }))).await, "voided");
    for key in [&waiting, &late, &last] {
        assert_gone(&peer, key).await;
    }
    replace_disk(&mut peer.net, "city");
    assert_eq!(peer.outcome(VOID, &voiding(&taken)).await, "failed to void");
}

#[tokio::test]
async fn results_go_to_the_callback() {
    let (peer, key) = (Awkward::start(false, "").await, random_key(32));
    for (path, call, status) in [(KEYS, sending([&key]), "relayed"), (VOID, voiding(&key), "voided")] {
        assert_eq!(
            peer.insist_at(0, path, &with(call, json!({ "ack_callback_url": peer.callback }))).await.status,
            202
        );
        let acks = json!([{ "key_id_container": [{ "key_id": key.id }], "ack_status": status, "initiator_sae_id": "zoe", "target_sae_ids": ["alice"] }]);
        until(status, async || peer.heard(ACK).contains(&acks)).await;
    }
}

#[tokio::test]
async fn a_relayed_key_outlives_either_disk_and_follows_its_slave() {
    let mut peer = Awkward::start(false, "").await;
    let faults: [fn(&mut crate::harness::Net); 6] = [
        |net| replace_disk(net, "city"),
        |net| drop(net.run("admin move alice --node north").succeeds()),
        |net| replace_disk(net, "border"),
        |net| ["north", "border"].into_iter().for_each(|node| net.restart(node)),
        |net| drop(net.run("admin move alice --node border").succeeds()),
        |net| replace_disk(net, "border"),
    ];
    for fault in faults {
        let key = random_key(32);
        assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
        fault(&mut peer.net);
        peer.net.app("alice").collect("zoe", &key).await;
    }
}

#[tokio::test]
async fn a_key_that_both_machines_of_a_gateway_took_in_is_marked_as_a_possible_repeat() {
    let peer = Awkward::start(true, "").await;
    let key = eventually(async || {
        let key = random_key(32);
        let call = sending([&key]);
        let replies = tokio::join!(peer.insist_at(0, KEYS, &call), peer.insist_at(1, KEYS, &call));
        for reply in <[_; 2]>::from(replies) {
            assert_eq!(reply.json::<Value>().unwrap()[0]["ack_status"], "relayed");
        }
        let dir = peer.net.dir().to_str().unwrap();
        let trail = keybraid(&["audit", "query", "--dir", dir, "--events", "imported"]).stdout;
        let lines = trail.lines().filter(|line| line.contains(&key.id.to_string()));
        let words = lines.flat_map(|line| line.split(|it: char| !it.is_ascii_hexdigit() && it != '-'));
        let pads = words.filter_map(|word| word.parse().ok()).filter(|id| *id != key.id);
        (HashSet::<uuid::Uuid>::from_iter(pads).len() >= 2).then_some(key).ok_or(trail)
    })
    .await;
    let alice = &at_each_machine(&peer.net, "alice")[1];
    let got = once_recovered(async || alice.dec_keys("zoe", &key).await).await.unwrap();
    assert!(got.keys == [key] && got.extension.possible_repeat);
}

#[tokio::test]
async fn a_void_outlives_an_old_disk_at_the_slaves_node() {
    let (mut peer, [key, taken, kept]) = (Awkward::start(false, "").await, [32; 3].map(random_key));
    let (data, copy) = (peer.net.layout().node("city").data(), peer.net.dir().join("copy"));
    assert_eq!(peer.outcome(KEYS, &sending([&key, &taken, &kept])).await, "relayed");
    let city = peer.net.id("city");
    peer.net.cluster.pause(city).unwrap();
    copy_folder(&data, &copy);
    peer.net.cluster.resume(city).unwrap();
    peer.net.app("alice").collect("zoe", &taken).await;
    assert_eq!(peer.outcome(VOID, &voiding(&key)).await, "voided");
    peer.net.kill("city");
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(copy, data)).unwrap();
    peer.net.restart("city");
    assert_gone(&peer, &key).await;
    assert_eq!(peer.outcome(VOID, &voiding(&taken)).await, "failed to void");
    peer.net.restart("border");
    peer.net.app("alice").collect("zoe", &kept).await;
}

#[tokio::test]
async fn a_peer_speaks_only_for_its_own_applications() {
    let (peer, key) = (Awkward::start(false, "").await, random_key(32));
    for (members, status) in [
        (json!({ "initiator_sae_id": "third" }), 401),
        (json!({ "initiator_sae_id": "unnamed" }), 401),
        (json!({ "initiator_sae_id": "nobody" }), 401),
        (json!({ "target_sae_ids": ["unnamed"] }), 401),
        (json!({ "target_sae_ids": ["wary"] }), 401),
        (json!({ "target_sae_ids": ["shy"] }), 401),
        (json!({ "ack_callback_url": peer.callback.replace("/kmapi", "/other/kmapi") }), 401),
        (json!({ "ack_callback_url": peer.callback.replace("127.0.0.1", "localhost") }), 401),
        (json!({ "target_sae_ids": ["alice", "wary"] }), 503),
        (json!({ "target_sae_ids": [] }), 400),
    ] {
        for (path, call) in [(KEYS, sending([&key])), (VOID, voiding(&key))] {
            let reply = peer.post(path, &with(call, members.clone())).await;
            let problem: Value = serde_json::from_slice(reply.body()).unwrap();
            assert!(reply.status == status && problem["status"] == status, "{members} at {path}: {problem}");
        }
    }
    for (members, status) in [
        (json!({ "initiator_sae_id": "alice", "target_sae_ids": ["zoe"] }), 401),
        (json!({ "extension_mandatory": { "E1_x": 1 } }), 503),
        (sending([&random_key(15)]), 400),
        (sending([&key, &key]), 400),
        (sending(&[1024; 200].map(random_key)), 400),
    ] {
        assert_eq!(
            peer.post(KEYS, &with(sending([&key]), members.clone())).await.status,
            status,
            "{members}"
        );
    }
    let ack = json!([{ "key_id_container": [], "ack_status": "relayed", "initiator_sae_id": "alice", "target_sae_ids": ["third"] }]);
    assert_eq!(peer.post(ACK, &ack).await.status, 401);

    let request = Request::post(KEYS, sending([&key]).to_string());
    assert_eq!(peer.send_as(&peer.credentials("city"), 0, &request).await.unwrap().status, 401);
    let namesake = peer.net.layout().node("border").identity().read().unwrap().credentials().unwrap();
    assert!(peer.send_as(&namesake, 0, &request).await.is_err(), "another CA vouched for the peer");
    let dir = peer.net.dir();
    let authority = Authority::load(&dir.join("authority.pem"), &dir.join("authority.key")).unwrap();
    let zoe = authority.issue(Role::Application, "zoe", &[]).unwrap().credentials().unwrap();
    let border = &peer.net.cluster.operator().unwrap().map.nodes[peer.net.id("border").index()];
    let zoe = crate::harness::App::calling(&border.url, peer.net.layout(), zoe);
    assert_eq!(final_status(&zoe, &Request::enc_keys("alice", 1, 256)).await, 401);
    assert_gone(&peer, &key).await;
    assert!(peer.heard(ACK).is_empty());

    // Nor may a node of our own that is not the pair's gateway void its keys.
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    let relay = peer.net.layout().node("north").identity().read().unwrap().credentials().unwrap();
    let relay =
        crate::harness::App::calling(&peer.net.app("alice").endpoint.to_string(), peer.net.layout(), relay);
    let void = json!({ "Void": { "ids": [key.id], "keep_s": 60 } });
    let errand =
        json!({ "pair": { "master": "zoe", "slave": "alice" }, "task": { "Book": void } }).to_string();
    let report: Value =
        eventually(async || relay.send(&Request::post("/gateway/v1/errand", &*errand)).await?.json()).await;
    assert!(report["Err"]["Forbidden"].is_string(), "{report}");
    peer.net.app("alice").collect("zoe", &key).await;
}

#[tokio::test]
async fn a_peer_is_held_to_its_rate() {
    let peer = Awkward::start(false, "max_keys_per_s = 1").await;
    let keys = [32; 100].map(random_key);
    peer.post(
        VOID,
        &with(voiding(&keys[0]), json!({ "key_ids": Vec::from_iter(keys.iter().map(|key| key.id)) })),
    )
    .await;
    let key = random_key(32);
    assert_eq!(peer.post(VOID, &voiding(&key)).await.status, 503);
    // No void takes the half of the rate that is kept for keys.
    assert_eq!(peer.outcome(KEYS, &sending(&[32; 100].map(random_key))).await, "relayed");
    for (path, call) in [(KEYS, sending([&key])), (VOID, voiding(&key))] {
        let reply = peer.post(path, &call).await;
        assert!(
            reply.status == 503
                && String::from_utf8_lossy(reply.body()).contains("faster than it is allowed")
        );
    }
}

#[tokio::test]
async fn a_peer_spends_no_more_key_than_its_application_may() {
    let peer = Awkward::start(false, "").await;
    assert_eq!(peer.outcome(KEYS, &sending([&random_key(32)])).await, "relayed");
    peer.net.run("admin cap zoe 256").succeeds();
    let (began, mut relayed) = (std::time::Instant::now(), 0);
    for _ in 0..100 {
        relayed += u64::from(peer.post(KEYS, &sending([&random_key(32)])).await.status == 200);
    }
    assert!(relayed <= 3 + began.elapsed().as_secs(), "{relayed} keys in {:?}", began.elapsed());
}

#[tokio::test]
async fn a_void_and_a_collection_never_both_win() {
    let peer = Awkward::start(true, "").await;
    let (keys, machines) = ([32; 60].map(random_key), at_each_machine(&peer.net, "alice"));
    assert_eq!(peer.outcome(KEYS, &sending(&keys)).await, "relayed");
    for (index, key) in keys.iter().enumerate() {
        let collecting = async {
            tokio::time::sleep(std::time::Duration::from_micros(200 * index as u64)).await;
            final_status(&machines[index % 2], &Request::dec_keys("zoe", &[key.id])).await
        };
        let (void, status) = tokio::join!(async { peer.outcome(VOID, &voiding(key)).await }, collecting);
        assert!(
            matches!((&*void, status), ("voided", 400) | ("failed to void", 200 | 400)),
            "{void}, {status}"
        );
    }
}
