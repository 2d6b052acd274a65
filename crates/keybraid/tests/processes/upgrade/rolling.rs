//! What releases 0.4.0 and 0.5.0 left, whose maps name their formats. A network of 0.5.0 is upgraded while it runs.

use keybraid_cluster::Deployment;
use keybraid_config::admin_api::RELEASE_PATH;
use keybraid_config::{Formats, NetworkMap};

use super::tokens::assert_is_retried;
use super::*;

#[tokio::test]
async fn a_folder_keeps_its_format_until_its_first_start_after_finalise() {
    let released = Released::of_0_5_0().await;
    let start = || Vec::from_iter(released.machines.iter().map(|machine| released.start("node", machine)));
    let formats = || {
        let folders = released.machines.iter().map(|it| released.path(&format!("machines/{it}/data")));
        BTreeSet::from_iter(folders.map(|folder| Store::format_of(&folder).unwrap()))
    };
    let (_links, first) = (released.start("links", "links"), start());
    until("every node takes the thaw", async || released.run("admin thaw").code == Some(0)).await;
    until("it is in force", async || released.run("admin finalise").code == Some(0)).await;
    assert_eq!(formats(), [7].into());

    drop(first);
    let _nodes = start();
    until("each is migrated", async || formats() == [keybraid_store::FORMAT].into()).await;
    let waiting = released.json("waiting.jsonl");
    let moved = Vec::from_iter(waiting.iter().filter(|key| key["master"] == "mia").cloned());
    assert_is_retried(&released.app(&"mia".into()), "moved", 256, &moved).await;
    for key in &waiting {
        released.assert_is_collected(key).await;
    }
}

#[tokio::test]
async fn the_history_has_the_counts_and_events_that_the_release_found() {
    compare_reports(Released::of_0_4_0().await).await;
    compare_reports(Released::of_0_5_0().await).await;
}

async fn compare_reports(released: Released) {
    let dir = released.path("operator");
    for &machine in &released.machines {
        let _alone = released.start_alone(machine).await;
        let query = ["report", "--since", "2020-01-01T00:00:00Z", "--json", "--dir", dir.to_str().unwrap()];
        let (then, now) = (released.json(&format!("found/{machine}-report.json")), keybraid(&query));
        let (then, now) = (&then[0], &values(&now.stdout)[0]);
        let fields = |report: &Value, table: &str, names: &[&str]| {
            let rows = report[table].as_array().unwrap().iter();
            BTreeSet::from_iter(rows.map(|row| Vec::from_iter(names.iter().map(|it| row[it].to_string()))))
        };
        let counts = ["master", "slave", "keys", "bits", "collected", "refused"];
        assert_eq!(fields(now, "pairs", &counts), fields(then, "pairs", &counts), "{machine}");
        assert!(machine != "west" || !fields(then, "pairs", &counts).is_empty());
        // The release's last start was on a copy of the folder.
        let [then, now] =
            [then, now].map(|report| fields(report, "events", &["from", "node", "kind", "detail"]));
        assert_eq!(then.first(), now.first(), "{machine}");
    }
}

/// K2871. One of the steps is to enrol `bob`, who has called by SKIP, with `refuse_single_path`.
#[tokio::test]
async fn the_formats_rise_only_with_the_steps_of_this_releases_finalise() {
    let released = Released::of_0_4_0().await;
    let (dir, map) = (released.path("operator"), released.path("operator/map.json"));
    let _running = (released.start("links", "links"), released.start_together(&released.machines).await);
    until("every node takes the thaw", async || released.run("admin thaw").code == Some(0)).await;
    let in_force = || {
        let text = std::fs::read_to_string(released.path("machines/west/map.json")).unwrap();
        NetworkMap::parse(&text).unwrap().formats
    };
    let (before, newest) = (in_force(), Formats::OF_THIS_RELEASE);

    // An earlier release's `finalise` begins with this question.
    let operator = Operator::open(&dir).unwrap();
    let asked = operator.call_machine(NodeId(0).into(), &Request::get(RELEASE_PATH)).await;
    assert!(format!("{:#}", asked.err().unwrap()).contains("with the new release's command"));

    let text = std::fs::read_to_string(&map).unwrap();
    std::fs::write(&map, NetworkMap { formats: newest, ..NetworkMap::parse(&text).unwrap() }.to_text())
        .unwrap();
    released.run("admin sync").fails(2, "only `keybraid admin finalise` may raise");

    // An earlier release's `sync` signs that.
    Deployment::open(&dir).unwrap().save().unwrap();
    released.run("admin sync").fails(1, "without the steps of an upgrade");
    assert_eq!(in_force(), before);

    until("it is in force", async || released.run("admin finalise").code == Some(0)).await;
    assert_eq!(in_force(), newest);
    let applications = released.json("operator/applications.jsonl");
    assert!(applications.iter().any(|it| it["name"] == "bob" && it["refuse_single_path"] == true));
}
