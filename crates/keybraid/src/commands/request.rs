use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use keybraid_cluster::Begun;
use keybraid_config::{NetworkMap, NodeSettings};
use keybraid_core::wire::AFTER_0_4;
use keybraid_tls::{
    Credentials, KeyKind, Role, SigningRequest, file_to_replace, is_linked_elsewhere, is_uri, next_key_path,
    read_key, replace_file, successor, uri_in,
};

use super::certificates::parse_role;

/// Make a private key that stays on this machine, and print a request for a CA to certify it
///
/// Give the certificate that comes back to `keybraid admin install-cert`.
#[derive(clap::Args)]
pub struct Args {
    /// For the node with this node.toml. It keeps its present key until the certificate comes
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "role"])]
    config: Option<PathBuf>,

    /// An SAE ID, or a person's name
    #[arg(required_unless_present = "config", requires = "key")]
    name: Option<String>,

    /// application, operator or auditor
    #[arg(long, default_value = "application", value_parser = parse_role)]
    role: Role,

    /// The private key's file, or its pkcs11: URI. It is made if it is not there
    ///
    /// With --config it must be a URI, and moves the node's key into that token. Later keys are made there too.
    #[arg(long, value_name = "FILE|URI")]
    key: Option<PathBuf>,

    /// Make an RSA key of 3,072 bits, not a P-256 one
    // It gains only the consent of a CA or device that takes nothing else, so turn it on for those. It is off since a
    // handshake then takes 1.1 to 1.8 ms, in place of 0.3. See journal/decisions/keys-in-an-hsm.md.
    #[arg(long)]
    rsa: bool,

    /// Make a post-quantum ML-DSA-65 key, in a file
    // A quantum computer cannot forge its signatures. It is off since every caller then needs TLS 1.3 with ML-DSA, and
    // no token can hold it. Turn it on once all callers have that, under a CA with such a key. Its cost was not
    // measured. See journal/reviews/last-check-scripts-0.5.0.md.
    #[arg(long, conflicts_with = "rsa")]
    ml_dsa: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let kind = match (args.rsa, args.ml_dsa) {
        (true, _) => KeyKind::Rsa3072,
        (_, true) => KeyKind::MlDsa65,
        _ => KeyKind::P256,
    };
    let request = match (args.config, args.name, args.key) {
        (Some(config), _, key) => for_node(&std::path::absolute(config)?, key.as_deref(), kind)?,
        (None, Some(name), Some(key)) => {
            let key = keybraid_tls::beside(&std::env::current_dir()?, &key);
            request(&key, None, kind, args.role, &name, &[])?
        }
        _ => unreachable!("clap requires one or the other"),
    };
    print!("{request}");
    Ok(ExitCode::SUCCESS)
}

fn for_node(config: &Path, wanted: Option<&Path>, kind: KeyKind) -> Result<String> {
    let beside = |path: &Path| config.with_file_name("").join(path);
    let settings = parse(config, NodeSettings::parse)?;
    let map = parse(&beside(&settings.map), NetworkMap::parse)?;
    let machine = map.machine_named(&settings.name)?;
    let own = &map.nodes[machine.node.index()];
    let addresses = own.url_of(machine.side).into_iter().chain(own.address_of(machine.side));
    let mut hosts = Vec::from_iter(addresses.map(|address| host_of(address.trim_start_matches("https://"))));
    hosts.extend(own.balancer_host.as_deref());
    hosts.dedup();

    let wanted =
        wanted.map(|it| uri_in(it).context("with --config, --key must be a pkcs11: URI")).transpose()?;
    ensure!(
        wanted.is_none() || map.formats.allows(AFTER_0_4),
        "release 0.4.0 cannot use a key in a token, so run `keybraid admin finalise` first"
    );
    let for_key = |key: &Path, uri| request(key, uri, kind, Role::Node, &settings.name, &hosts);
    if let Some(own) = uri_in(&settings.key) {
        ensure!(wanted.is_none_or(|it| it == own), "{} names another key, so change that", config.display());
        return for_key(&settings.key, None);
    }

    let (key, next) = (beside(&settings.key), next_key_path(&beside(&settings.key)));
    // The next key would wait beside the link, and then take its place.
    ensure!(
        !is_linked_elsewhere(&key) || wanted.is_some() || read_key(&key).is_ok_and(|text| is_uri(&text)),
        "{} is a link to another folder or device, so name that place as `key` in node.toml first",
        key.display()
    );
    // The last request has been answered, so its key is now the node's own.
    let cert = beside(&settings.cert);
    let is_answered = Credentials::load(&cert, &next).is_ok();
    if is_answered {
        ensure!(cert != key, "{} holds both certificate and key; give each a file first", key.display());
        let renamed =
            std::fs::rename(&next, &key).and_then(|()| File::open(key.with_file_name(""))?.sync_all());
        renamed.with_context(|| key.display().to_string())?;
    }
    let own = read_key(&key).ok().filter(|text| is_uri(text));
    let written = match (wanted, own) {
        // Nothing is written, so this suits a read-only bundle.
        (Some(uri), Some(own)) if uri.trim() == own.trim() => for_key(uri.as_ref(), None),
        (None, Some(own)) if !next.exists() => for_key(&next, Some(successor(&own)?)),
        (uri, _) => for_key(&next, uri.map(Into::into)),
    };
    if is_answered { written.context(Begun) } else { written }
}

/// `uri` is what the file `key` is to hold.
fn request(
    key: &Path,
    uri: Option<String>,
    kind: KeyKind,
    role: Role,
    name: &str,
    hosts: &[&str],
) -> Result<String> {
    let is_new = uri_in(key).is_none() && (uri.is_some() || !key.exists());
    let text = match uri {
        Some(uri) => read_key(uri.as_ref())?,
        None if is_new => kind.generate()?,
        None => read_key(key)?,
    };
    if is_uri(&text) {
        kind.generate_in(&text)?;
    }
    let request =
        SigningRequest::write(&text, role, name, hosts).with_context(|| key.display().to_string())?;
    if is_new {
        let target = file_to_replace(key).with_context(|| format!("cannot write {}", key.display()))?;
        replace_file(&target, &text)?;
        if role == Role::Node {
            give_to_folders_owner(key).context(Begun)?;
        }
    }
    Ok(request)
}

/// Under sudo, the node's own user must still be able to read it.
pub(super) fn give_to_folders_owner(file: &Path) -> std::io::Result<()> {
    let folder = file.with_file_name("").metadata()?;
    match file.metadata()?.uid() {
        0 => std::os::unix::fs::chown(file, Some(folder.uid()), Some(folder.gid())),
        _ => Ok(()),
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']'])
}

fn parse<T>(path: &Path, parse: fn(&str) -> Result<T>) -> Result<T> {
    let text = std::fs::read_to_string(path).map_err(Into::into);
    text.and_then(|text| parse(&text)).with_context(|| path.display().to_string())
}
