//! `keybraid up` and `keybraid fault`, as outside scripts use them.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use keybraid_cluster::{ClusterFile, Operator};
use keybraid_core::AlarmKind;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::*;

fn pids(file: &ClusterFile) -> Vec<u32> {
    file.nodes.values().map(|node| node.pid).chain(file.links.as_ref().map(|links| links.pid)).collect()
}

/// An orphan that nothing has reaped yet counts as gone.
fn is_running(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

fn curl(file: &ClusterFile, app: &str, call: &str) -> Value {
    let app = &file.apps[app];
    let mut curl = Command::new("curl");
    curl.args(["-sS", "--noproxy", "localhost", "--cacert"]).arg(&file.ca);
    curl.arg("--cert").arg(&app.cert).arg("--key").arg(&app.key);
    let output = curl.arg(format!("{}/api/v1/keys/{call}", file.nodes[&app.node].url)).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

#[tokio::test]
#[ignore = "needs curl"]
async fn curl_gets_the_same_key_at_both_ends_as_soon_as_the_cluster_is_up() {
    let scratch = Scratch::new();
    let Up { file, process: _running, .. } = Up::start(scratch.path(), SMALL).await;
    let issued = curl(&file, "alice", "bob/enc_keys");
    let id = issued["keys"][0]["key_ID"].as_str().unwrap_or_else(|| panic!("{issued}"));
    let collect = format!("alice/dec_keys?key_ID={id}");
    assert_eq!(curl(&file, "bob", &collect)["keys"], issued["keys"]);
}

#[tokio::test]
async fn it_stops_its_children_and_resumes_on_the_same_ports() {
    let scratch = Scratch::new();
    let first = Up::start(scratch.path(), SMALL).await;
    let mut pair = Pair::enrolled(&first.dir, "alice", "bob");
    let (waiting, _) = pair.issue().await;
    run_in(&first.dir, &format!("up {}", scratch.path().join("network.toml").display()))
        .fails(2, "already up");
    assert_eq!(ClusterFile::read(&first.dir).unwrap(), first.file);

    signal(first.file.nodes["north"].pid, Signal::STOP);
    assert!(first.process.end(Signal::TERM).await.success());
    assert!(!pids(&first.file).into_iter().any(is_running));
    assert!(!first.dir.join("cluster.json").exists());

    let second = Up::start(scratch.path(), SMALL).await;
    pair.collect(&waiting).await;
    pair.rekey().await;
    assert!(second.process.end(Signal::INT).await.success());
    assert!(!pids(&second.file).into_iter().any(is_running));
}

#[tokio::test]
async fn no_child_outlives_a_killed_parent() {
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), SMALL).await;
    assert!(pids(&up.file).into_iter().all(is_running));
    signal(up.file.nodes["north"].pid, Signal::STOP);
    up.process.end(Signal::KILL).await;
    until("every child is gone", async || !pids(&up.file).into_iter().any(is_running)).await;
}

#[tokio::test]
async fn a_dead_node_stays_dead_until_its_start_command_is_run() {
    let scratch = Scratch::new();
    let mut up = Up::start(scratch.path(), SMALL).await;
    let (east, mut pair) = (&up.file.nodes["east"], Pair::enrolled(&up.dir, "alice", "bob"));
    let (waiting, _) = pair.issue().await;
    signal(east.pid, Signal::KILL);
    until("it is reaped", async || !Path::new(&format!("/proc/{}", east.pid)).exists()).await;
    // A change to the network must not bring it back either.
    run_in(&up.dir, "admin drain north").fails(1, "east");
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(pair.slave.enc_keys_status("alice").await, None);
    assert!(!up.process.has_ended());

    let _east = Daemon::start(&east.start, &east.log);
    pair.collect(&waiting).await;
}

#[tokio::test]
async fn any_name_works_and_stays_inside_the_directory() {
    let network = r#"
        node = [
          { name = "../Zürich", apps = ["CN=Álice, O=a/b"] },
          { name = "..", apps = ["../../bob", "authority"] },
        ]
        link = [{ ends = ["../Zürich", ".."], kbps = 20 }]
    "#;
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), network).await;
    Pair::enrolled(&up.dir, "CN=Álice, O=a/b", "../../bob").rekey().await;

    assert_eq!(
        std::fs::read_dir(scratch.path()).unwrap().count(),
        3,
        "only the network, the log and the directory"
    );
    let keys: Vec<_> =
        files_under(&up.dir).into_iter().filter(|file| file.extension() == Some("key".as_ref())).collect();
    assert_eq!(
        keys.len(),
        12,
        "the CA's, the operator's, the simulator's, 3 applications' and 3 for each node"
    );
    for key in keys {
        assert_eq!(key.metadata().unwrap().permissions().mode() & 0o077, 0, "others can read {key:?}");
    }
}

#[tokio::test]
async fn each_link_fault_reaches_the_link() {
    let net = Net::start(SMALL).await;
    let faults = [
        ("link-cut west north", AlarmKind::NoKey),
        ("link-eavesdrop east north --for 600", AlarmKind::Eavesdropping),
        ("link-diverge south west", AlarmKind::Divergence),
    ];
    for (fault, _) in faults {
        net.run(&format!("fault {fault}")).succeeds();
    }
    net.run("fault link-slow south east --factor 0.25").succeeds();
    let operator = Operator::open(net.dir()).unwrap();
    let links = operator.simulators().next().unwrap().report().await.unwrap();
    assert_eq!(links[3].faults, [keybraid_model::LinkFault::Slow(0.25)]);
    for (fault, kind) in faults {
        until(fault, async || {
            let mut alarms = Vec::new();
            for node in operator.node_ids() {
                alarms.extend(operator.status(node).await.unwrap().status.alarms);
            }
            alarms.iter().any(|alarm| alarm.kind == kind)
        })
        .await;
    }
}

#[test]
fn a_fault_that_cannot_be_made_is_explained() {
    let net = Net::prepare(SMALL, Default::default());
    for (fault, explanation) in [
        ("link-corrupt west north", "keybraid drill"),
        ("node-kill west north", "cluster.json"),
        ("link-melt west north", "link-diverge"),
        ("link-slow west north", "needs --factor"),
        ("link-slow west north --factor -1", "0 or more"),
        ("link-cut west north --factor 2", "only link-slow"),
        ("link-cut west north --for 0", "above 0"),
        ("link-cut west nowhere", "no node named \"nowhere\""),
        ("link-cut west east", "have no link"),
        ("link-cut west north", "the link simulator at"),
    ] {
        net.run(&format!("fault {fault}")).fails(2, explanation);
    }
    run_in(&net.dir().join("elsewhere"), "fault link-cut a b").fails(2, "not a directory made by");
}
