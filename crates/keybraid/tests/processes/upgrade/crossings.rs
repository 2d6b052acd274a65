//! The keys that release 0.3.0's gateway took in, for a slave at its own node and one elsewhere.

use super::*;

async fn assert_only_waiting_keys_are_collected(released: Released) {
    let _links = released.start("links", "links");
    let _nodes = Vec::from_iter(released.machines.iter().map(|machine| released.start("node", machine)));
    for key in &released.json("waiting.jsonl") {
        released.assert_is_collected(key).await;
    }
    for key in &released.json("gone.jsonl") {
        let request = Request::dec_keys("zoe", &[&key["key_ID"]]);
        assert_eq!(final_status(&released.app(&key["slave"]), &request).await, 400, "{key}");
    }
}

#[tokio::test]
async fn they_can_be_collected() {
    assert_only_waiting_keys_are_collected(Released::signed("format-6-crossings", "127.0.46.5").await).await;
}

#[tokio::test]
async fn they_outlive_a_book_that_is_lost_before_the_upgrade() {
    let released = Released::signed("format-6-crossings", "127.0.46.5").await;
    for file in ["crossings.db", "crossings.db-wal", "crossings.db-shm"] {
        _ = std::fs::remove_file(released.path("machines/west/data").join(file));
    }
    assert_only_waiting_keys_are_collected(released).await;
}
