//! The operator's directory: the files that only `keybraid` writes, but that travel and get edited.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use keybraid_cluster::{Deployment, LoadKit, Operator, Options, Placement, backup};
use keybraid_core::NodeId;
use keybraid_model::{App, Link, Network, Node};
use tar::{Archive, Header};
use tempfile::TempDir;

use crate::edit::{Edit, harmless};
use crate::{Target, texts};

const NETWORK: &str = r#"
node = [{ name = "a", host = "a.example", apps = ["alice"] }, { name = "b", host = "2001:db8::2" }]
link = [{ ends = ["a", "b"], kbps = 20 }]
"#;

/// Every file of a network made by `keybraid bundle`. Nothing is ever started from them.
static FILES: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let (dir, monitor_ip) = (scratch(), Ipv4Addr::LOCALHOST.into());
    let options = Options {
        placement: Placement::Hosts { base_port: 14_014, monitor_ip, simulator_hosts: Vec::new() },
        pair_apps: vec![(NodeId(1), App::named("pair"))],
        ..Options::default()
    };
    let network = Network::parse(NETWORK, "network.toml").expect("the example is valid");
    Deployment::create(dir.path(), &network, options).expect("a new network");
    files_under(dir.path(), Path::new(""))
});

fn scratch() -> TempDir {
    tempfile::tempdir().expect("a temporary folder")
}

pub fn files_under(root: &Path, folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let entries = fs::read_dir(root.join(folder)).expect("the folder").flatten();
    let read = |path: PathBuf| match fs::read(root.join(&path)) {
        Ok(bytes) => vec![(path, bytes)],
        Err(_) => files_under(root, &path),
    };
    entries.flat_map(|entry| read(folder.join(entry.file_name()))).collect()
}

pub fn file(name: &str) -> Vec<u8> {
    FILES.iter().find(|(path, _)| path == Path::new(name)).expect("the network has that file").1.clone()
}

/// A new copy of one of the network's folders.
pub fn copy_of(folder: &str) -> TempDir {
    let dir = scratch();
    copy_into(dir.path(), folder);
    dir
}

pub fn copy_into(dir: &Path, folder: &str) {
    for (path, bytes) in FILES.iter() {
        let Ok(path) = path.strip_prefix(folder).map(|path| dir.join(path)) else { continue };
        fs::create_dir_all(path.parent().expect("a file has a folder")).expect("room for the folder");
        fs::write(path, bytes).expect("room for the files");
    }
}

pub const INVENTORY: Target = Target {
    name: "inventory",
    run: |input| edit_network_with("inventory.json", input),
    examples: || vec![file("inventory.json")],
    test_inputs: 300,
};

pub const CLUSTER_FILE: Target = Target {
    name: "cluster_file",
    run: |input| edit_network_with("cluster.json", input),
    examples: || {
        texts(&[
            r#"{"ca": "ca.pem", "apps": {"alice": {"node": "a", "cert": "alice.pem", "key": "alice.key"}},
"nodes": {"a": {"url": "https://a.example:1", "pid": 12, "data": "data", "start": ["keybraid"], "log": "a.log"}},
"links": {"pid": 13, "start": [], "log": "links.log"}}"#,
        ])
    },
    test_inputs: 100,
};

/// A refused edit must leave the directory as it was, and a saved one must leave it fit for use.
fn edit_network_with(name: &str, contents: &[u8]) -> bool {
    // Most inputs are not JSON, and are not worth a directory.
    if serde_json::from_slice::<serde_json::Value>(contents).is_err() {
        return false;
    }
    let dir = copy_of("");
    fs::write(dir.path().join(name), contents).expect("room for the input");
    let edited = Deployment::open(dir.path()).and_then(|mut deployment| {
        let node = Node { name: "c".into(), host: Some("a.example".into()), ..Node::default() };
        deployment.add_node(&node, &[Link::simulated(NodeId(1), NodeId(2), 1.0, 0.0)])?;
        deployment.replace_machine(NodeId(0).into(), None)?;
        deployment.save()
    });
    if edited.is_err() {
        let is_unchanged = |(path, bytes): &(PathBuf, Vec<u8>)| {
            path == Path::new(name) || fs::read(dir.path().join(path)).is_ok_and(|now| now == *bytes)
        };
        assert!(FILES.iter().all(is_unchanged), "{edited:?} left a change behind");
        return false;
    }
    let deployment = Deployment::open(dir.path()).expect("what was saved can be opened");
    let layout = deployment.layout();
    for node in ["a", "b", "c"] {
        keybraid_node::check(&layout.node(node).config(), None).expect("each node would start");
    }
    for line in fs::read_to_string(layout.bundle_list()).expect("the list of bundles").lines() {
        let [_host, command, folder] = line.split('\t').collect::<Vec<_>>()[..] else { panic!("{line:?}") };
        assert!(dir.path().join(folder).join(command).with_extension("toml").exists(), "{line:?}");
    }
    Operator::open(dir.path()).is_ok()
}

pub const LOAD_KIT: Target = Target {
    name: "load_kit",
    run: |input| {
        let dir = copy_of("load");
        fs::write(dir.path().join("pairs.jsonl"), input).expect("room for the input");
        LoadKit::read(dir.path())
            .is_ok_and(|kit| kit.identities.values().all(|pem| pem.credentials().is_ok()))
    },
    examples: || vec![file("load/pairs.jsonl")],
    test_inputs: 1000,
};

/// A restored network can be backed up again, and a refused backup leaves nothing in the way of another.
pub const BACKUP: Target =
    Target { name: "backup", run: restore_edited, examples: harmless, test_inputs: 100 };

static BACKUP_MEMBERS: LazyLock<Vec<(Header, Vec<u8>)>> = LazyLock::new(|| {
    let dir = copy_of("");
    let path = dir.path().join("backup.tar");
    backup::back_up(&Deployment::open(dir.path()).expect("the network"), &path).expect("a backup");
    let mut archive = Archive::new(fs::File::open(path).expect("the backup"));
    let members = archive.entries().expect("an archive").flatten().map(|member| member.header().clone());
    let with_contents = |header: Header| {
        let contents = file(header.path().expect("a name").to_str().expect("a plain name"));
        (header, contents)
    };
    members.map(with_contents).collect()
});

fn restore_edited(input: &[u8]) -> bool {
    let mut members = BACKUP_MEMBERS.clone();
    // One subject in eight is the archive as a whole. A member's edit gets past the checksum.
    let (to_whole, to_members): (Vec<_>, Vec<_>) = Edit::list(input).partition(|edit| edit.subject() >= 224);
    for edit in to_members {
        let (header, contents) = &mut members[edit.subject() % BACKUP_MEMBERS.len()];
        if edit.flag() {
            let mut bytes = header.as_bytes().to_vec();
            edit.apply(&mut bytes);
            bytes.resize(size_of::<Header>(), 0);
            header.as_mut_bytes().copy_from_slice(&bytes);
        } else {
            edit.apply(contents);
            header.set_size(contents.len() as u64);
        }
        header.set_cksum();
    }
    let mut builder = tar::Builder::new(Vec::new());
    members.iter().for_each(|(header, contents)| builder.append(header, &contents[..]).expect("memory"));
    let mut bytes = builder.into_inner().expect("memory");
    to_whole.into_iter().for_each(|edit| edit.apply(&mut bytes));

    let dir = scratch();
    let (path, restored) = (dir.path().join("backup.tar"), dir.path().join("restored"));
    fs::write(&path, bytes).expect("room for the input");
    let Ok(deployment) = backup::restore(&path, &restored) else {
        assert!(fs::read_dir(&restored).into_iter().flatten().next().is_none(), "files were left behind");
        return false;
    };
    backup::back_up(&deployment, &path).expect("nothing is missing");
    true
}
