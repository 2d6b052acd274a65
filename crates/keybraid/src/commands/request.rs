use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use keybraid_cluster::Begun;
use keybraid_config::{NetworkMap, NodeSettings};
use keybraid_tls::{Credentials, KeyKind, Role, SigningRequest, next_key_path, read_pem, replace_file};

use super::certificates::parse_role;

/// Make a private key that stays on this machine, and print a request for a CA to certify it
///
/// Give the certificate that comes back to `keybraid admin install-cert`.
#[derive(clap::Args)]
pub struct Args {
    /// For the node with this node.toml. It keeps its present key until the certificate comes
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "role", "key"])]
    config: Option<PathBuf>,

    /// An SAE ID, or a person's name
    #[arg(required_unless_present = "config", requires = "key")]
    name: Option<String>,

    /// application, operator or auditor
    #[arg(long, default_value = "application", value_parser = parse_role)]
    role: Role,

    /// The private key. It is made if the file is not there
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,

    /// Make an RSA key of 3,072 bits, not a P-256 one
    #[arg(long)]
    rsa: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let kind = if args.rsa { KeyKind::Rsa3072 } else { KeyKind::P256 };
    let request = match (args.config, args.name, args.key) {
        (Some(config), ..) => for_node(&std::path::absolute(config)?, kind)?,
        (None, Some(name), Some(key)) => request(&std::path::absolute(key)?, kind, args.role, &name, &[])?,
        _ => unreachable!("clap requires one or the other"),
    };
    print!("{request}");
    Ok(ExitCode::SUCCESS)
}

fn for_node(config: &Path, kind: KeyKind) -> Result<String> {
    let beside = |path: &Path| config.with_file_name("").join(path);
    let settings = parse(config, NodeSettings::parse)?;
    let map = parse(&beside(&settings.map), NetworkMap::parse)?;
    let machine = map.machine_named(&settings.name)?;
    let own = &map.nodes[machine.node.index()];
    let addresses = own.url_of(machine.side).into_iter().chain(own.address_of(machine.side));
    let mut hosts = Vec::from_iter(addresses.map(|address| host_of(address.trim_start_matches("https://"))));
    hosts.extend(own.balancer_host.as_deref());
    hosts.dedup();

    let (key, next) = (beside(&settings.key), next_key_path(&beside(&settings.key)));
    // The last request has been answered, so its key is now the node's own.
    let cert = beside(&settings.cert);
    if Credentials::load(&cert, &next).is_ok() {
        ensure!(cert != key, "{} holds both certificate and key; give each a file first", key.display());
        let renamed =
            std::fs::rename(&next, &key).and_then(|()| File::open(key.with_file_name(""))?.sync_all());
        renamed.with_context(|| key.display().to_string())?;
        return request(&next, kind, Role::Node, &settings.name, &hosts).context(Begun);
    }
    request(&next, kind, Role::Node, &settings.name, &hosts)
}

fn request(key: &Path, kind: KeyKind, role: Role, name: &str, hosts: &[&str]) -> Result<String> {
    let is_new = !key.exists();
    let pem = if is_new { kind.generate()? } else { read_pem(key)? };
    let request =
        SigningRequest::write(&pem, role, name, hosts).with_context(|| key.display().to_string())?;
    if is_new {
        replace_file(key, &pem)?;
        // Under sudo, the node's own user must still be able to read it.
        let folder = key.with_file_name("").metadata()?;
        if role == Role::Node && key.metadata()?.uid() == 0 {
            std::os::unix::fs::chown(key, Some(folder.uid()), Some(folder.gid())).context(Begun)?;
        }
    }
    Ok(request)
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']'])
}

fn parse<T>(path: &Path, parse: fn(&str) -> Result<T>) -> Result<T> {
    let text = std::fs::read_to_string(path).map_err(Into::into);
    text.and_then(|text| parse(&text)).with_context(|| path.display().to_string())
}
