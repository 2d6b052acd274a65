//! The two files that name other files in the operator's directory, and so could reach beyond it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Component, Path, PathBuf};

use keybraid_cluster::{Deployment, adopt_edition};
use keybraid_config::{Edition, SharedFile};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::cluster::{copy_into, files_under};
use crate::editions::{first_edition, operator, shared_files, text};
use crate::{Target, texts};

/// Whatever another operator signs as `records.json`, a pull loses no key and stays in the directory.
pub const RECORDS: Target = Target {
    name: "records",
    run: |input| str::from_utf8(input).is_ok_and(|records| pull(network(), records)),
    examples: || {
        let other = text("nodes/b/node.pem");
        let few = json!({"nodes/a/node.pem": other, "nodes/a/node.key": other, "nodes/b/storage.key": other});
        vec![text("nodes/a/records.json").into(), few.to_string().into()]
    },
    test_inputs: 300,
};

/// The plan of a change that was cut short. Finishing it touches nothing outside the directory.
pub const PLAN: Target = Target {
    name: "plan",
    run: finish,
    examples: || {
        texts(&[r#"[{"path":"notes.txt","remove":false},{"path":"load/a","remove":false},
{"path":"load","remove":true},{"path":"./gone","remove":true}]"#])
    },
    test_inputs: 1000,
};

const INSIDE: &str = "network";
const OUTSIDE: &str = "outside";

/// A network's directory, and a file beside it.
fn network() -> TempDir {
    let dir = tempfile::tempdir().expect("a temporary folder");
    copy_into(&dir.path().join(INSIDE), "");
    fs::write(dir.path().join(OUTSIDE), OUTSIDE).expect("room for a file");
    dir
}

/// Even if the code under test is wrong, it must not leave the temporary folder.
fn is_harmless(path: &str) -> bool {
    let path = Path::new(path);
    path.is_relative() && path.components().filter(|part| *part == Component::ParentDir).count() <= 1
}

fn assert_outside_is_untouched(dir: &TempDir) {
    let mut outside = files_under(dir.path(), Path::new(""));
    outside.retain(|(path, _)| !path.starts_with(INSIDE));
    assert_eq!(outside, [(PathBuf::from(OUTSIDE), OUTSIDE.into())]);
}

fn pull(dir: TempDir, records: &str) -> bool {
    let Ok(named) = serde_json::from_str::<BTreeMap<String, Value>>(records) else { return false };
    if !named.keys().all(|path| is_harmless(path)) {
        return false;
    }
    let (root, mut files) = (dir.path().join(INSIDE), shared_files());
    files.insert(SharedFile::Records, records.into());
    let edition = Edition::sign(&operator(), &[first_edition()], Vec::new(), &files, Default::default());
    let before = files_under(&root, Path::new(""));
    let deployment = Deployment::open(&root).expect("the network");
    let pulled = adopt_edition(deployment, &edition.expect("an edition"), &files);

    let after = files_under(&root, Path::new(""));
    let is_key = |(path, bytes): &&(PathBuf, Vec<u8>)| {
        path.ends_with("storage.key") || String::from_utf8_lossy(bytes).contains("PRIVATE KEY")
    };
    for (path, key) in before.iter().filter(is_key) {
        assert!(after.iter().any(|(_, bytes)| bytes == key), "{} is lost", path.display());
    }
    assert_outside_is_untouched(&dir);
    pulled.is_ok()
}

fn finish(plan: &[u8]) -> bool {
    let Ok(steps) = serde_json::from_slice::<Vec<BTreeMap<String, Value>>>(plan) else { return false };
    if !steps.iter().filter_map(|step| step.get("path")?.as_str()).all(is_harmless) {
        return false;
    }
    let dir = network();
    let (root, committed) = (dir.path().join(INSIDE), dir.path().join(INSIDE).join("committed.tmp"));
    fs::create_dir(&committed).expect("room for the change");
    for (name, bytes) in [("plan.json", plan), ("0", b"new"), ("1", b"new")] {
        fs::write(committed.join(name), bytes).expect("room for the change");
    }
    let is_opened = Deployment::open(&root).is_ok();
    assert!(!is_opened || !committed.exists(), "the change is left half made");
    assert_outside_is_untouched(&dir);
    is_opened
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pull_keeps_a_key_that_shares_its_file_with_the_certificate() {
        let dir = network();
        let (folder, both) =
            (dir.path().join("network/nodes/a"), text("operator.pem") + &text("operator.key"));
        fs::write(folder.join("device.pem"), both).unwrap();
        assert!(pull(dir, &json!({"nodes/a/device.pem": text("nodes/b/node.pem")}).to_string()));
    }

    #[test]
    fn neither_file_can_name_one_outside_the_directory() {
        assert!(!pull(network(), r#"{"../outside": ""}"#));
        assert!(!finish(br#"[{"path": "../outside", "remove": false}]"#));
    }
}
