//! The keys that an earlier release's gateway took in, for a slave at its own node and one elsewhere.

use super::*;

const RECORDED: [(&str, &str); 3] = [
    ("format-6-crossings", "127.0.46.5"),
    ("0.4.0-crossings", "127.0.140.5"),
    ("0.5.0-crossings", "127.0.150.5"),
];

async fn assert_only_waiting_keys_are_collected(released: Released) {
    let _links = released.start("links", "links");
    let _nodes = released.start_together(&released.machines).await;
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
    for (name, host) in RECORDED {
        assert_only_waiting_keys_are_collected(Released::signed(name, host).await).await;
    }
}

#[tokio::test]
async fn they_outlive_a_book_that_is_lost_before_the_upgrade() {
    for (name, host) in RECORDED {
        let released = Released::signed(name, host).await;
        for file in ["crossings.db", "crossings.db-wal", "crossings.db-shm"] {
            _ = std::fs::remove_file(released.path("machines/west/data").join(file));
        }
        assert_only_waiting_keys_are_collected(released).await;
    }
}
