//! A peer's keys after a move, a lost or old disk, or a second copy of a machine.

use keybraid_etsi::Request;

use super::awkward::{Awkward, KEYS, VOID, random_key, sending, voiding};
use super::inward::assert_gone;
use super::replace_disk;
use crate::harness::{
    App, Daemon, KEYBRAID, Net, PATIENCE, claim_ports, copy_folder, once_listening, once_recovered,
};

const BOOK: [&str; 3] = ["crossings.db", "crossings.db-wal", "crossings.db-shm"];

/// The stores are kept, since nothing says at once when they have restored each other's pads.
pub fn lose_books<const N: usize>(net: &mut Net, nodes: [&str; N]) {
    nodes.into_iter().for_each(|node| net.kill(node));
    for node in nodes {
        for file in BOOK {
            _ = std::fs::remove_file(net.layout().node(node).data().join(file));
        }
        net.restart(node);
    }
}

/// L360.
#[tokio::test]
async fn a_relayed_key_outlives_a_move_and_then_the_gateways_disk() {
    let (mut peer, [key, later]) = (Awkward::start(false, "").await, [32; 2].map(random_key));
    assert_eq!(peer.outcome(KEYS, &sending([&key, &later])).await, "relayed");
    // They push those two off the first page.
    assert_eq!(peer.outcome(KEYS, &sending(&[16; 300].map(random_key))).await, "relayed");
    peer.net.run("admin move alice --node north").succeeds();
    replace_disk(&mut peer.net, "border");
    peer.net.app("alice").collect("zoe", &key).await;
    peer.settle().await;
    lose_books(&mut peer.net, ["city", "north"]);
    peer.net.app("alice").collect("zoe", &later).await;
}

/// W450.
#[tokio::test]
async fn a_repeat_does_not_make_a_collected_key_voidable() {
    let (mut peer, [first, second]) = (Awkward::start(false, "").await, [32; 2].map(random_key));
    for key in [&first, &second] {
        assert_eq!(peer.outcome(KEYS, &sending([key])).await, "relayed");
        peer.net.app("alice").collect("zoe", key).await;
        match *key == first {
            true => replace_disk(&mut peer.net, "city"),
            false => drop(peer.net.run("admin move alice --node north").succeeds()),
        }
        assert_eq!(peer.outcome(KEYS, &sending([key])).await, "relayed");
        assert_eq!(peer.outcome(VOID, &voiding(key)).await, "failed to void");
    }
}

/// W451.
#[tokio::test]
async fn a_void_outlives_a_move_and_an_old_disk_at_the_gateway() {
    let (mut peer, key) = (Awkward::start(false, "").await, random_key(32));
    let (data, copy) = (peer.net.layout().node("border").data(), peer.net.dir().join("copy"));
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    let border = peer.net.id("border");
    peer.net.cluster.pause(border).unwrap();
    copy_folder(&data, &copy);
    peer.net.cluster.resume(border).unwrap();
    assert_eq!(peer.outcome(VOID, &voiding(&key)).await, "voided");
    peer.net.run("admin move alice --node north").succeeds();
    peer.net.kill("border");
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(copy, data)).unwrap();
    peer.net.restart("border");
    assert_gone(&peer, &key).await;
}

/// W452.
#[tokio::test]
async fn a_key_that_only_a_silent_machine_remembers_is_neither_denied_nor_repeated_unmarked() {
    let (mut peer, [taken, waiting]) = (Awkward::start(false, "").await, [32; 2].map(random_key));
    assert_eq!(peer.outcome(KEYS, &sending([&taken, &waiting])).await, "relayed");
    peer.net.app("alice").collect("zoe", &taken).await;
    peer.net.run("admin move alice --node north").succeeds();
    peer.net.kill("city");
    lose_books(&mut peer.net, ["north", "border"]);
    let (alice, request) = (peer.net.app("alice"), Request::dec_keys("zoe", &[waiting.id]));
    assert_eq!(once_listening(async || alice.send(&request).await).await.unwrap().status, 503);
    peer.net.restart("city");
    peer.settle().await;
    // Its print is lost. So only its pad can tell its bytes from others, if the kill came before that had ended.
    let other_bytes = keybraid_etsi::Key { id: taken.id, ..random_key(32) };
    match peer.first_status(KEYS, &sending([&other_bytes])).await.as_u16() {
        400 => assert_eq!(peer.outcome(KEYS, &sending([&taken])).await, "relayed"),
        503 => assert_eq!(peer.first_status(KEYS, &sending([&taken])).await, 503),
        status => panic!("other bytes under its ID got {status}"),
    }
    if let Ok(again) = once_recovered(async || alice.dec_keys("zoe", &taken).await).await {
        assert!(again.extension.possible_repeat, "it came twice with no mark");
    }
    alice.collect("zoe", &waiting).await;
}

/// W530.
#[tokio::test]
async fn a_key_that_a_second_copy_gave_out_is_not_called_voided() {
    let (mut peer, keys) = (Awkward::start(false, "").await, [32; 4].map(random_key));
    assert_eq!(peer.outcome(KEYS, &sending(&keys)).await, "relayed");
    let (city, bundle, ports) = (peer.net.id("city"), peer.net.layout().node("city"), claim_ports());
    let (config, port) = (bundle.config().with_file_name("copy.toml"), ports.local_addr().unwrap().port());
    let settings = std::fs::read_to_string(bundle.config()).unwrap();
    let kept = settings.lines().filter(|line| !line.contains("_listen") && !line.starts_with("data "));
    let moved = format!("api_listen = '127.0.0.1:{port}'\npeer_listen = '127.0.0.1:0'\ndata = 'copy'\n");
    std::fs::write(&config, moved + &Vec::from_iter(kept).join("\n")).unwrap();
    peer.net.cluster.pause(city).unwrap();
    copy_folder(&bundle.data(), &config.with_file_name("copy"));

    let copy = Daemon::start(
        &[KEYBRAID, "node", "--config", config.to_str().unwrap()],
        &peer.net.dir().join("copy.log"),
    );
    let own = peer.net.layout().application("alice").read().unwrap().credentials().unwrap();
    let alice = App::calling(&format!("https://127.0.0.1:{port}"), peer.net.layout(), own);
    for key in &keys {
        alice.collect("zoe", key).await;
    }
    drop(copy);
    peer.net.cluster.resume(city).unwrap();
    for key in &keys {
        assert_eq!(peer.outcome(VOID, &voiding(key)).await, "failed to void");
    }
}

/// W530.
#[tokio::test]
async fn a_gateway_gives_its_own_slave_a_key_only_once_another_book_knows() {
    let (mut peer, key) = (Awkward::start(false, "").await, random_key(32));
    peer.net.run("admin move alice --node border").succeeds();
    peer.settle().await;
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    for keeper in ["north", "south"] {
        peer.net.kill(keeper);
        for file in BOOK {
            std::fs::write(peer.net.layout().node(keeper).data().join(file), "damaged".repeat(1000)).unwrap();
        }
        peer.net.restart(keeper);
        peer.net.cluster.wait_ready(PATIENCE).await.unwrap();
    }
    let (alice, request) = (peer.net.app("alice"), Request::dec_keys("zoe", &[key.id]));
    assert_eq!(alice.send(&request).await.unwrap().status, 503);
    lose_books(&mut peer.net, ["north", "south"]);
    alice.collect("zoe", &key).await;
}

/// S911.
#[tokio::test]
async fn a_machine_that_reaches_no_other_book_sends_its_slave_elsewhere() {
    let mut peer = Awkward::start(false, "").await;
    peer.net.kill("border");
    let reply = peer.net.app("alice").send(&Request::dec_keys("zoe", &[random_key(32).id])).await.unwrap();
    assert_eq!(reply.success().unwrap_err().reason, Some(keybraid_core::Refusal::CatchingUp));
}
