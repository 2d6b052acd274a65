//! Earlier releases' tokens and wraps, at their home and at its recovery node.

use super::*;

/// Retries the call that got these lines of `waiting.jsonl`.
pub async fn assert_is_retried(master: &App, token: &str, bits: u32, keys: &[Value]) {
    let request = Request::enc_keys(keys[0]["slave"].as_str().unwrap(), keys.len() as u32, bits);
    let request = request.with_idempotency_key(token);
    let again = once_recovered(async || master.send(&request).await?.keys()).await.unwrap().keys;
    let again = again.iter().map(|key| [key.id.to_string(), BASE64_STANDARD.encode(key.bytes.expose())]);
    let then = keys.iter().map(|key| ["key_ID", "key"].map(|field| key[field].as_str().unwrap().to_owned()));
    assert_eq!(Vec::from_iter(again), Vec::from_iter(then));
}

fn at_east(released: &Released, name: &str) -> App {
    let dir = released.path("operator");
    let (east, layout) = (&Operator::open(&dir).unwrap().map.nodes[3].url, Layout::new(&dir).unwrap());
    let [cert, key] = ["pem", "key"].map(|extension| dir.join(format!("apps/{name}.{extension}")));
    App::calling(east, &layout, IdentityFiles { cert, key }.read().unwrap().credentials().unwrap())
}

/// Then only its recorder and keepers have them.
#[tokio::test]
async fn they_outlive_a_disk_that_is_lost_before_its_first_start() {
    lose_a_disk(Released::signed("format-6", "127.0.46.1").await).await;
    lose_a_disk(Released::of_0_4_0().await).await;
    lose_a_disk(Released::of_0_5_0().await).await;
}

async fn lose_a_disk(released: Released) {
    std::fs::remove_dir_all(released.path("machines/west/data")).unwrap();
    let _links = released.start("links", "links");
    let _nodes = released.start_together(&released.machines).await;

    let waiting = released.json("waiting.jsonl");
    assert_is_retried(&released.app(&"alice".into()), "waiting", 512, &waiting[3..5]).await;
    for key in &waiting {
        released.assert_is_collected(key).await;
    }
}

/// `west` never returns, and the upgrade is not finalised.
#[tokio::test]
async fn a_recovery_node_still_answers_for_its_lost_site() {
    ask_the_recovery_node(Released::signed("format-6-recovered", "127.0.46.3").await).await;
    ask_the_recovery_node(Released::signed("0.4.0-recovered", "127.0.140.3").await).await;
    ask_the_recovery_node(Released::signed("0.5.0-recovered", "127.0.150.3").await).await;
}

async fn ask_the_recovery_node(released: Released) {
    let _links = released.start("links", "links");
    let _nodes = released.start_together(&released.machines[1..]).await;

    let at_east = |name: &Value| at_east(&released, name.as_str().unwrap());
    let (waiting, carol) = (released.json("waiting.jsonl"), at_east(&"carol".into()));
    assert_is_retried(&carol, "to-bob", 256, &waiting[..2]).await;
    assert_is_retried(&carol, "to-anna", 256, &waiting[2..4]).await;
    assert_is_retried(&carol, "recovered", 256, &released.json("recovered.jsonl")).await;
    for key in &waiting {
        assert_collects(&at_east(&key["slave"]), key).await;
    }
}

/// W906. Only deeds tell of these batches, and release 0.3.0 has kept none of the keys that were collected.
#[tokio::test]
async fn a_batch_that_it_saw_half_collected_gets_no_new_keys_after_finalise() {
    retry_half_collected(Released::signed("format-6-half-collected", "127.0.46.9").await).await;
    retry_half_collected(Released::signed("0.5.0-half-collected", "127.0.150.9").await).await;
}

async fn retry_half_collected(released: Released) {
    std::fs::remove_dir_all(released.path("machines/west/data")).unwrap();
    let _links = released.start("links", "links");
    let mut nodes = Vec::from_iter(released.machines.iter().map(|machine| released.start("node", machine)));
    until("it is in force", async || released.run("admin finalise").code == Some(0)).await;

    // On a host that stalls, `west` may have been recovered already.
    let sites = [released.app(&"carol".into()), at_east(&released, "carol")];
    let is_served = async |slave: &str, token: &str| {
        let request = Request::enc_keys(slave, 2, 256).with_idempotency_key(token);
        let is_ok = async |site: &App| site.send(&request).await.is_ok_and(|reply| reply.status == 200);
        is_ok(&sites[0]).await || is_ok(&sites[1]).await
    };
    for fresh in ["at home", "recovered"] {
        for slave in ["bob", "anna"] {
            until("it takes a token for new", async || is_served(slave, fresh).await).await;
        }
        // The first calls fetch what is left of each batch.
        for slave in ["bob", "anna"].repeat(10) {
            assert!(
                !is_served(slave, &format!("to-{slave}")).await,
                "{fresh}, a retry for {slave} got new keys"
            );
        }
        if nodes.len() == released.machines.len() {
            nodes.remove(0);
        }
    }
}

/// K733. Release 0.3.0 derived each `mask.key` from the CA's key and the node's number alone.
#[tokio::test]
async fn finalise_gives_its_nodes_second_masks_which_a_lost_disk_and_a_backup_keep() {
    let released = Released::signed("format-6", "127.0.46.1").await;
    let _links = released.start("links", "links");
    let mut nodes = released.start_together(&released.machines).await;
    let (dir, other) = (released.path("operator"), released.path("other"));
    until("it is in force", async || released.run("admin finalise").code == Some(0)).await;
    let second = |folder: &str, machine: &str| {
        std::fs::read_to_string(released.path(folder).join(machine).join("second-mask.key")).unwrap()
    };
    assert_eq!(BTreeSet::from_iter(NODES.map(|node| second("machines", node))).len(), NODES.len());
    assert_eq!(second("machines", "east"), second("machines", "east.standby"));

    let (alice, mut pair) = (released.app(&"alice".into()), Pair::enrolled(&dir, "alice", "carol"));
    eventually(async || alice.enc_keys("carol").await).await;
    let (later, _) = pair.issue().await;
    drop(nodes.remove(0));
    std::fs::remove_dir_all(released.path("machines/west/data")).unwrap();
    std::fs::remove_file(released.path("machines/west/second-mask.key")).unwrap();
    let _west = released.start("node", "west");
    assert!(released.status("west").await["alarms"].to_string().contains("no-mask"));

    released.run(&format!("admin backup {}", released.path("later.tar").display())).succeeds();
    run_in(&other, &format!("admin restore {}", released.path("later.tar").display())).succeeds();
    until("it is sent its own", async || run_in(&other, "admin sync").code == Some(0)).await;
    assert_eq!(second("machines", "west"), second("operator/nodes", "west"));
    pair.collect(&later).await;
    for key in &released.json("waiting.jsonl") {
        released.assert_is_collected(key).await;
    }
}
