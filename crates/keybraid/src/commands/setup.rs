//! The options that `up` and `bundle` share.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use keybraid_cluster::{IdentityFiles, Issuer, Options};
use keybraid_model::{Network, Scenario};

use super::scenario::load_scenario;

#[derive(clap::Args)]
pub struct Setup {
    /// A network file, or `tidewater`
    #[arg(required_unless_present = "scenario")]
    network: Option<PathBuf>,

    /// The network's directory, for its certificates, configuration and each process's folder
    #[arg(long)]
    pub dir: PathBuf,

    /// Take the network from a scenario instead, and enrol its pairs for `keybraid load`
    #[arg(long, conflicts_with = "network")]
    scenario: Option<PathBuf>,

    /// Give a second machine to every node that is not relay_only
    #[arg(long)]
    standbys: bool,
    /// Enrol the scenario's pairs with refuse_single_path, so that `load --skip` can play them
    #[arg(long, requires = "scenario")]
    skip: bool,

    #[command(flatten)]
    authority: OwnAuthority,

    /// How long certificates last
    #[arg(long, default_value_t = keybraid_tls::DEFAULT_VALID_DAYS, value_parser = clap::value_parser!(u32).range(1..))]
    days: u32,

    /// Make signing requests for RSA keys of 3,072 bits, not P-256 ones
    #[arg(long, requires = "ca_cert", conflicts_with = "ca_key")]
    rsa: bool,
}

#[derive(clap::Args)]
pub struct OwnAuthority {
    /// Use your own CA, not a new one: its certificate, then any above it, which are not trusted
    #[arg(long, value_name = "FILE")]
    ca_cert: Option<PathBuf>,

    /// Your CA's private key or pkcs11: URI. Without it, signing requests are written for the CA to sign
    ///
    /// With a URI and no --ca-cert, a new CA is made, and so is that key if the token lacks it.
    #[arg(long, value_name = "FILE")]
    ca_key: Option<PathBuf>,
}

impl Setup {
    pub fn load(&self) -> Result<(Network, Options)> {
        let (mut network, options) = match &self.scenario {
            Some(scenario) => {
                let scenario = load_scenario(scenario)?;
                let mut options = Options::for_scenario(&scenario);
                if self.skip {
                    options.enrol_pairs_for_skip();
                }
                (scenario.network, options)
            }
            None => (load_network(&self.network.clone().unwrap_or_default())?, Options::default()),
        };
        if self.standbys {
            network.add_standbys();
        }
        Ok((
            network,
            Options {
                issuer: self.authority.issuer()?,
                rsa_requests: self.rsa,
                valid_days: self.days,
                ..options
            },
        ))
    }
}

fn load_network(path: &Path) -> Result<Network> {
    Network::load(path).map_err(|mistake| match Scenario::load(path) {
        Ok(_) => anyhow!("{} is a scenario, not a network: give it with --scenario", path.display()),
        Err(_) => mistake.into(),
    })
}

impl OwnAuthority {
    pub fn issuer(&self) -> Result<Issuer> {
        Ok(match (self.ca_cert.clone(), self.ca_key.clone()) {
            (Some(cert), Some(key)) => Issuer::Own(IdentityFiles { cert, key }),
            (Some(cert), None) => Issuer::Outside(cert),
            (None, Some(key)) => Issuer::NewIn(
                keybraid_tls::uri_in(&key)
                    .ok_or_else(|| anyhow!("a --ca-key in a file needs --ca-cert"))?
                    .into(),
            ),
            (None, None) => Issuer::New,
        })
    }
}
