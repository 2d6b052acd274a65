//! A machine that finds one of a release before a finalised 0.5.0 writes nothing until `admin finalise`.

use keybraid_core::Refusal;

use super::*;

fn contents(released: &Released) -> Vec<(PathBuf, Vec<u8>)> {
    let files = BTreeSet::from_iter(files_under(released.scratch.path()));
    let kept = files.into_iter().filter(|path| path.extension() != Some("log".as_ref()));
    kept.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

#[tokio::test]
async fn machines_that_start_among_an_older_releases_write_nothing_until_it_is_finalised() {
    start_among_older_machines(Released::signed("format-5", "127.0.45.1").await).await;
    start_among_older_machines(Released::signed("format-6", "127.0.46.1").await).await;
    start_among_older_machines(Released::of_0_4_0().await).await;
}

async fn start_among_older_machines(released: Released) {
    let (before, operator) = (contents(&released), Operator::open(&released.path("operator")).unwrap());
    let start = async |name: &str| {
        let (daemon, machine) = (released.start("node", name), operator.map.machine_named(name).unwrap());
        let waits = async || {
            operator.machine_status(machine).await.is_err_and(|it| format!("{it:#}").contains("finalise"))
        };
        until("it waits", waits).await;
        daemon
    };
    // Like an older release, `south` takes a connection and ends it.
    let south = tokio::net::TcpListener::bind(&operator.map.nodes[2].address).await.unwrap();
    let hang_up = async move {
        loop {
            drop(south.accept().await);
        }
    };
    let mut running =
        tokio::select! { first = start("east.standby") => vec![first], never = hang_up => never };
    for name in ["west", "north", "east"] {
        running.push(start(name).await);
    }
    let refusal = released.app(&"alice".into()).send(&Request::enc_keys("bob", 1, 256)).await.unwrap();
    assert_eq!(refusal.success().unwrap_err().reason, Some(Refusal::CatchingUp));
    let order = Request::post(keybraid_config::admin_api::RELEASE_PATH, Vec::new());
    assert_eq!(released.app(&"alice".into()).send(&order).await.unwrap().status, 503);
    released.run("admin finalise").fails(2, "\"south\"");
    assert!(contents(&released) == before);
    let log = std::fs::read_to_string(released.path("machines/east.standby/node.log")).unwrap();
    assert!(log.contains("\"south\" runs an earlier release"), "{log}");

    released.run("admin finalise --force").fails(1, "south");
    running.extend([released.start("node", "south"), released.start("links", "links")]);
    until("the last one joins by itself", async || operator.status(NodeId(2)).await.is_ok()).await;
    until("it is in force", async || released.run("admin finalise").code == Some(0)).await;
    assert!(!Operator::open(&released.path("operator")).unwrap().map.is_upgrading);
    for key in &released.json("waiting.jsonl") {
        released.assert_is_collected(key).await;
    }
}

/// A370: after a power cut, the machines that have yet to boot may have the last release.
#[tokio::test]
async fn a_machine_converts_unasked_only_once_its_partner_and_most_others_answer() {
    let released = Released::signed("format-5", "127.0.45.1").await;
    let (before, operator) = (contents(&released), Operator::open(&released.path("operator")).unwrap());
    let status = async |name| operator.machine_status(operator.map.machine_named(name).unwrap()).await;
    let waits = async |name| status(name).await.is_err_and(|it| format!("{it:#}").contains("finalise"));
    let several_looks = || tokio::time::sleep(std::time::Duration::from_secs(1));

    let _two_of_five = ["east.standby", "west"].map(|name| released.start("node", name));
    until("both wait", async || waits("east.standby").await && waits("west").await).await;
    several_looks().await;
    assert!(contents(&released) == before);

    let _third = released.start("node", "north");
    until("most convert", async || status("west").await.is_ok() && status("north").await.is_ok()).await;
    several_looks().await;
    assert!(waits("east.standby").await);

    let _partner = released.start("node", "east");
    until("the standby converts", async || status("east.standby").await.is_ok()).await;
}

/// W682
#[tokio::test]
async fn a_directory_that_has_missed_a_change_converts_no_machine() {
    let released = Released::signed("format-5", "127.0.45.1").await;
    let operator = Operator::open(&released.path("operator")).unwrap();
    let what = vec!["a change that the directory lacks".into()];
    let signer = operator.layout.operator().read().unwrap().credentials().unwrap();
    let held =
        [keybraid_config::Edition::sign(&signer, &[], what, &Default::default(), Default::default())
            .unwrap()];
    std::fs::write(released.path("machines/west/aside.json"), serde_json::to_vec(&held).unwrap()).unwrap();
    // Like 0.2.0, `south` takes a connection and ends it, so all the rest wait.
    let south = tokio::net::TcpListener::bind(&operator.map.nodes[2].address).await.unwrap();
    let hang_up = async move {
        loop {
            drop(south.accept().await);
        }
    };
    let start = async |name: &str| {
        let (daemon, machine) = (released.start("node", name), operator.map.machine_named(name).unwrap());
        let waits = async || {
            operator.machine_status(machine).await.is_err_and(|it| format!("{it:#}").contains("finalise"))
        };
        until("it waits", waits).await;
        daemon
    };
    let mut running =
        tokio::select! { first = start("east.standby") => vec![first], never = hang_up => never };
    for name in ["west", "north", "east", "south"] {
        running.push(start(name).await);
    }
    let before = contents(&released);
    released.run("admin finalise").fails(2, "this directory has missed");
    assert!(contents(&released) == before);
}
