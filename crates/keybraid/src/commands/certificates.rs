//! The `admin` commands about certificates and CAs.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use keybraid_cluster::{Deployment, Renewal};
use keybraid_tls::{Role, date};

use super::setup::OwnAuthority;

#[derive(clap::Subcommand)]
pub enum Change {
    /// Issue new certificates and keys: all of them, unless some are named
    ///
    /// With an outside CA it writes signing requests, and nothing changes until `install-cert`.
    Renew {
        /// A node to renew; repeat for each
        #[arg(long = "node", value_name = "NAME")]
        nodes: Vec<String>,
        /// An application to renew; repeat for each
        #[arg(long = "app", value_name = "NAME")]
        applications: Vec<String>,
        /// An auditor to renew; repeat for each
        #[arg(long = "auditor", value_name = "NAME")]
        auditors: Vec<String>,
        /// Renew the operator's certificate
        #[arg(long)]
        operator: bool,
        /// How long they last, at most as long as the CA [default: as when the network was made]
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
        days: Option<u32>,
    },
    /// Take certificates back from a CA. Each is checked, and goes to the holder that it names
    InstallCert {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Its private key or pkcs11: URI, if that was made by hand and this directory is to hold it
        #[arg(long, value_name = "FILE")]
        key: Option<PathBuf>,
        /// Go ahead although it may cut someone off
        #[arg(long)]
        yes: bool,
    },
    /// Certify a key that its holder made, with this directory's CA
    Sign {
        /// From `keybraid request` or `openssl req`
        request: PathBuf,
        /// The role that the request must be for
        #[arg(long, default_value = "application", value_parser = parse_role)]
        role: Role,
        /// Where to write the certificate
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Make a folder with which someone can see status and the audit trail, and change nothing
    AddAuditor { name: String },
    /// Have nodes refuse a certificate's key. A CA's takes with it all that the CA has signed
    RevokeCert { file: PathBuf },
    /// Trust a further CA, and take certificates from it from now on
    AddCa(OwnAuthority),
    /// Accept applications' certificates from a further CA, and obey any CRL in its file
    ///
    /// Of a chain, only the lowest CA is trusted. Run it again for a renewed CA, a newer CRL or other roles.
    TrustCa {
        file: PathBuf,
        /// A further role that it may certify: auditor, device, node or operator; repeat for each
        ///
        /// Whoever can have it certify an operator or a node controls the network. `--role application`
        /// takes the others away again.
        #[arg(long = "role", value_name = "ROLE", value_parser = parse_role)]
        roles: Vec<Role>,
        /// An SAE ID that it may certify, if it is constrained by directory name; repeat for each
        ///
        /// They take the place of those that it had. Such a CA needs them, since a bare word fits under any subject.
        #[arg(long = "id", value_name = "ID")]
        ids: Vec<String>,
        /// Go ahead although it may cut someone off
        #[arg(long)]
        yes: bool,
    },
    /// Stop trusting the CAs that no longer issue. Those from `trust-ca` stay
    DropOldCas {
        /// Go ahead although it may cut someone off
        #[arg(long)]
        yes: bool,
    },
}

impl Change {
    /// Whether it could shut the operator out of a node that has missed a step in a change of CA.
    pub fn needs_every_node(&self, deployment: &Deployment) -> bool {
        match self {
            Self::Renew { .. } | Self::InstallCert { .. } => deployment.is_changing_authority(),
            _ => matches!(self, Self::DropOldCas { .. }),
        }
    }

    pub fn may_cut_off(&self) -> bool {
        matches!(
            self,
            Self::InstallCert { .. }
                | Self::Sign { role: Role::Node, .. }
                | Self::TrustCa { .. }
                | Self::DropOldCas { .. }
        )
    }

    /// Returns what to tell the operator once the change is saved. `signed` gets a certificate to write then.
    pub fn make(
        self,
        deployment: &mut Deployment,
        signed: &mut Option<(PathBuf, String)>,
        force: bool,
    ) -> Result<Vec<String>> {
        let is_sure = matches!(
            self,
            Self::InstallCert { yes: true, .. }
                | Self::TrustCa { yes: true, .. }
                | Self::DropOldCas { yes: true }
                | Self::AddCa(_)
        );
        let notes = match self {
            Self::Renew { nodes, applications, auditors, operator, days } => {
                days.map_or(Ok(()), |days| deployment.set_valid_days(days))?;
                let all = nodes.is_empty() && applications.is_empty() && auditors.is_empty() && !operator;
                let named = Renewal::Only { nodes, applications, auditors, operator };
                deployment.renew(if all { Renewal::All } else { named })?;
                Vec::new()
            }
            Self::InstallCert { files, key, .. } => {
                let holders = deployment.install_certificates(&files, key.as_deref(), force)?;
                holders.iter().map(|holder| format!("Installed the certificate of {holder}.")).collect()
            }
            Self::Sign { request, role, out } => {
                ensure!(!out.exists(), "{} is already there", out.display());
                let path = std::path::absolute(&out)?;
                ensure!(path.with_file_name("").is_dir(), "{} is in no folder that exists", out.display());
                *signed = Some((path, deployment.sign_request(&request, role)?));
                vec![format!("Certificate: {}", out.display())]
            }
            Self::AddAuditor { name } => {
                deployment.add_auditor(&name)?;
                vec![format!("Auditor's folder: {}", deployment.layout().of_auditor(&name).root().display())]
            }
            Self::RevokeCert { file } => deployment.revoke_certificate(&file)?,
            Self::AddCa(authority) => {
                let note = "The last CA's key is kept as authority.key.old1, or the next free number. Delete it once \
                            no certificate of that CA's is trusted.";
                Vec::from_iter(deployment.change_authority(&authority.issuer()?)?.then(|| note.into()))
            }
            Self::TrustCa { file, roles, ids, .. } => {
                let named = deployment.trust_authority(&file, &roles, &ids)?;
                named
                    .iter()
                    .map(|(ca, roles)| format!("Trusting {ca} to certify: {}.", Role::list(roles)))
                    .collect()
            }
            Self::DropOldCas { .. } => deployment
                .drop_old_authorities()?
                .iter()
                .map(|ca| format!("No longer trusting {ca}."))
                .collect(),
        };
        if is_sure { Ok(notes) } else { deployment.check_nobody_is_cut_off().map(|()| notes) }
    }
}

/// Exits with 1 if any needs attention.
pub fn list(dir: &Path, json: bool) -> Result<ExitCode> {
    let standings = Deployment::open(dir)?.standings()?;
    if json {
        println!("{}", serde_json::to_string(&standings)?);
    } else {
        for standing in &standings {
            let expires = standing.expires_unix_s.map_or("not yet issued".into(), date);
            let warning = standing.warning.as_ref().map_or(String::new(), |why| format!("  WARNING: {why}"));
            println!("{expires:20}  {}{warning}", standing.holder);
        }
    }
    Ok(ExitCode::from(u8::from(standings.iter().any(|standing| standing.warning.is_some()))))
}

/// Says what to do next, if signing requests wait for a CA.
pub fn mention_requests(deployment: &Deployment) {
    if let Some((folder, count)) = deployment.signing_requests() {
        println!(
            "{count} signing requests wait in {}. Have your CA sign them, and give the certificates to \
             `keybraid admin install-cert`.",
            folder.display()
        );
    }
}

pub fn parse_role(text: &str) -> Result<Role> {
    Ok(serde_json::from_value(text.into())?)
}
