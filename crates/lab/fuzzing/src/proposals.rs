//! What one operator hands another to approve, and the order that a node is then sent.

use keybraid_cluster::{Deployment, Proposal, Survey};
use keybraid_config::{Act, Edition, NetworkMap, Order, SharedFile, Terms};

use crate::cluster::copy_of;
use crate::editions::{first_edition, operator, shared_files};
use crate::{Target, in_file};

/// An order whose signatures are sound has the terms that were signed.
pub const ORDER: Target = Target {
    name: "order",
    run: |input| {
        let Ok(Ok((read, signers))) = serde_json::from_slice(input).map(|it: Order| it.open()) else {
            return false;
        };
        assert!(signers.is_empty() || format!("{read:?}") == format!("{:?}", terms()));
        true
    },
    examples: || vec![serde_json::to_vec(&order()).expect("plain data")],
    test_inputs: 1000,
};

/// No proposal gains a signer.
pub const PROPOSAL: Target = Target {
    name: "proposal",
    run: |input| {
        let Ok(signers) = in_file(input, Proposal::read).and_then(|it| it.signers()) else { return false };
        assert!(signers.iter().all(|it| it.key_id == operator().identity.key_id));
        true
    },
    examples: || {
        let all = [Proposal::Order(order()), proposing(SharedFile::Directory, "")];
        all.map(|it| serde_json::to_vec(&it).expect("plain data")).into()
    },
    test_inputs: 300,
};

/// The first byte picks a shared file, and the rest is what a proposal has in its place. A change of the map is shown.
pub const PROPOSED_FILE: Target = Target {
    name: "proposed_file",
    run: show,
    examples: || {
        shared_files().into_values().zip(0..).map(|(text, n)| [&[n], text.as_bytes()].concat()).collect()
    },
    test_inputs: 200,
};

fn terms() -> Terms {
    let acts = [("a".into(), (7, Act::TakeOver)), ("b".into(), (8, Act::Thaw { run: 9, discard: false }))];
    Terms { until_unix_s: 1, machines: acts.into() }
}

fn order() -> Order {
    Order::sign(&operator(), &terms()).expect("an order")
}

fn proposing(file: SharedFile, text: &str) -> Proposal {
    let mut files = shared_files();
    files.insert(file, text.into());
    let edition = Edition::sign(&operator(), &[first_edition()], Vec::new(), &files, Default::default());
    Proposal::Change { edition: edition.expect("an edition"), files }
}

fn show(input: &[u8]) -> bool {
    let Some((pick, Ok(text))) = input.split_first().map(|(pick, rest)| (pick, str::from_utf8(rest))) else {
        return false;
    };
    let (file, dir) = (SharedFile::ALL[usize::from(*pick) % SharedFile::ALL.len()], copy_of(""));
    let deployment = Deployment::open(dir.path()).expect("the network");
    let Ok(lines) = proposing(file, text).effects(&deployment, &Survey::default()) else { return false };
    let map = |text: &str| NetworkMap::parse(text).expect("a map").to_text();
    assert!(file != SharedFile::Map || !lines.is_empty() || map(text) == map(&shared_files()[&file]));
    true
}
