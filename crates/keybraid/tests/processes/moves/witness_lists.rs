//! Every machine knows whose word to take that a site has been recovered.

use keybraid_config::Loaded;

use crate::harness::*;
use crate::upgrade::unpack;

#[tokio::test]
async fn the_map_lists_a_guarded_sites_witnesses_and_another_editions_retirement_keeps_them() {
    let net = Net::start(&ring(5, 80.0)).await;
    let read = |node| Loaded::read(&net.layout().node(node).config()).unwrap();
    assert!(read("n3").core.topology.witness_lists.is_empty());
    net.run("admin enrol carol --node n0 --recovery n3").succeeds();
    let before = read("n3");
    let known = before.core.topology.clone();
    assert!(known.witness_lists.get(&net.id("n0")).is_some_and(|it| it.contains(&read("n0").core.witnesses)));

    net.run("admin retire-link n1 n2").succeeds();
    let after = before.with_editions_of(&read("n3")).unwrap().core.topology;
    assert_eq!(after.links().len(), known.links().len() - 1);
    assert_eq!((&after.witness_lists, after.protocol), (&known.witness_lists, known.protocol));
}

#[test]
fn under_an_edition_of_0_3_0_a_machine_has_them_from_the_signed_settings() {
    let scratch = unpack("format-6-recovered");
    let read = |node| Loaded::read(&scratch.path().join(format!("machines/{node}/node.toml"))).unwrap().core;
    let (west, east) = (read("west"), read("east"));
    assert_eq!(east.topology.witness_lists.get(&west.id), Some(&vec![west.witnesses]));
}

/// A787.
#[test]
fn files_that_are_written_by_hand_are_refused_with_a_recovery_node_and_no_lists() {
    let deployed = Deployed::bundle();
    run_in(&deployed.dir, "admin --offline enrol carol --node west --recovery east").succeeds();
    let east = deployed.machine("east");
    copy_folder(&deployed.dir.join("nodes/east"), &east);
    std::fs::remove_file(east.join("edition.json")).unwrap();
    let check = || keybraid(&["node", "--check", "--config", east.join("node.toml").to_str().unwrap()]);
    check().succeeds();
    let mut map =
        keybraid_config::NetworkMap::parse(&std::fs::read_to_string(east.join("map.json")).unwrap()).unwrap();
    map.nodes.iter_mut().for_each(|node| node.witness_lists.clear());
    std::fs::write(east.join("map.json"), serde_json::to_vec(&map).unwrap()).unwrap();
    check().fails(2, "witness_lists");
}
