//! The masks of keys within one node, as machines are replaced.

use keybraid_cluster::Layout;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;

#[tokio::test]
async fn a_key_is_hidden_from_a_sole_neighbour_and_outlives_its_machine_and_bundle() {
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), &chain(2, 20.0)).await;
    for name in ["ada", "anna"] {
        run_in(&up.dir, &format!("admin enrol {name} --node n0")).succeeds();
    }
    let mut pair = Pair::enrolled(&up.dir, "ada", "anna");
    let (waiting, _) = pair.issue().await;
    let trail =
        || keybraid(&["audit", "query", "--json", "--dir", up.dir.to_str().unwrap()]).succeeds().stdout;
    until("the trail has a hybrid key", async || trail().contains(r#""hybrid":true"#)).await;

    kill_process(Pid::from_raw(up.file.nodes["n0"].pid as i32).unwrap(), Signal::KILL).unwrap();
    // Another operator's copy of the directory would not have it.
    std::fs::remove_file(Layout::new(&up.dir).unwrap().node("n0").mask_key()).unwrap();
    run_in(&up.dir, "admin replace n0").succeeds();
    pair.collect(&waiting).await;
}
