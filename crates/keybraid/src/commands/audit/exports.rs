//! Reads and checks the files that `audit export` writes.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_cluster::Operator;
use keybraid_store::audit::{Block, Finding, Signatures, Signed};
use keybraid_tls::Trust;

/// Far above any block that a node writes.
const MAX_LINE_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct Signers {
    /// The network's ca.pem. Each export must then be signed by a node that it vouches for
    ///
    /// Unlike --dir, it takes a machine that has since been revoked. Use it for an export that you kept safe from then.
    #[arg(long, value_name = "FILE")]
    pub ca: Option<PathBuf>,
    /// Pass exports whose author is not proved: any, if no CA is given, and those from release 0.1.0, which signed nothing
    #[arg(long)]
    pub allow_unsigned: bool,
}

/// Who may have signed.
pub struct Policy {
    trust: Option<Trust>,
    allow_unsigned: bool,
}

impl Signers {
    /// Under a directory, a revoked signer is refused whatever date it gives, since it chose the date.
    pub fn policy(&self, operator: Option<&Operator>) -> Result<Policy> {
        let trust = match (&self.ca, operator) {
            (Some(ca), _) => Some(Trust::load([ca])?),
            (None, Some(own)) => Some(Trust::load([own.layout.ca()])?.refusing(&own.map.revoked_certs)?),
            (None, None) => None,
        };
        Ok(Policy { allow_unsigned: self.allow_unsigned, trust })
    }
}

impl Policy {
    pub fn signatures(&self) -> Signatures<'_> {
        Signatures::new(self.trust.as_ref(), self.allow_unsigned || self.trust.is_none())
    }

    pub fn has_ca(&self) -> bool {
        self.trust.is_some()
    }

    /// Whether any export can pass. With no CA, anyone could have written it.
    pub fn can_pass(&self) -> bool {
        let can_pass = self.has_ca() || self.allow_unsigned;
        if !can_pass {
            eprintln!(
                "not verified: nothing shows who wrote these exports. Give --ca or --dir, or else --allow-unsigned"
            );
        }
        can_pass
    }

    /// Once `signatures` has had every line of the export `name`.
    pub fn vouch(&self, name: &str, signatures: &mut Signatures) -> Vouched {
        let doubt = if std::mem::take(&mut signatures.has_unsigned) {
            Some(format!("{name} is not signed, so it may have been rewritten whole or cut short"))
        } else {
            let is_unchecked = self.trust.is_none() && !signatures.signed.is_empty();
            is_unchecked
                .then(|| format!("anyone could have made the certificate that signed {name}: give --ca"))
        };
        Vouched { signed: std::mem::take(&mut signatures.signed), doubt }
    }
}

pub struct Export<'a> {
    pub path: &'a Path,
    file: File,
}

/// The last lines of files that a crash has cut short, each with why it cannot be read. The next run writes it again.
#[derive(Default)]
pub struct Torn(Vec<(Vec<u8>, anyhow::Error)>);

impl Torn {
    /// After the last file.
    pub fn finish(self) -> Result<()> {
        self.0.into_iter().next().map_or(Ok(()), |(_, cause)| Err(cause))
    }
}

/// What a file's signatures show.
pub struct Vouched {
    pub signed: Vec<Signed>,
    /// What they leave unproved.
    pub doubt: Option<String>,
}

impl<'a> Export<'a> {
    pub fn open(path: &'a Path) -> Result<Self> {
        Ok(Self { path, file: File::open(path).with_context(|| format!("cannot read {}", path.display()))? })
    }

    pub fn rewind(&mut self) -> Result<()> {
        self.file
            .rewind()
            .with_context(|| format!("cannot read {} twice: save it first", self.path.display()))
    }

    /// `visit` also gets the block's place in the file.
    pub fn for_each(
        &self,
        unmended: &mut Torn,
        mut visit: impl FnMut(Block, &str) -> Result<()>,
    ) -> Result<()> {
        let (mut file, mut is_empty) = (BufReader::new(&self.file), true);
        let mut torn = None;
        for number in 1.. {
            let (place, mut line) = (format!("{}, line {number}", self.path.display()), Vec::new());
            match file.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line).context(place.clone())? {
                0 => break,
                length => ensure!((length as u64) < MAX_LINE_BYTES, "{place} is over 16 MiB"),
            }
            let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line).trim_ascii();
            match serde_json::from_slice(line) {
                _ if line.is_empty() => {}
                // A crash of the export cuts a line short, and a power cut leaves zeros. The next run writes it again,
                // and signatures show if it did not.
                Err(cause) if cause.is_eof() || line.contains(&0) => {
                    let begun = line.split(|byte| *byte == 0).next().unwrap_or_default();
                    torn = Some((begun.to_vec(), anyhow::Error::from(cause).context(place)));
                }
                block => {
                    let block: Block = block.context(place.clone())?;
                    if block.node.is_some() {
                        torn = None;
                        unmended.0.retain(|(begun, _)| !line.starts_with(begun));
                    }
                    torn.take().map_or(Ok(()), |(_, cause)| Err(cause))?;
                    visit(block, &place)?;
                    is_empty = false;
                }
            }
        }
        ensure!(!is_empty || torn.is_some(), "{} is empty", self.path.display());
        unmended.0.extend(torn);
        Ok(())
    }

    /// Reports what `check_chain` finds in each block, and whatever is wrong with the signatures.
    pub fn check(
        &self,
        policy: &Policy,
        (signatures, torn): (&mut Signatures, &mut Torn),
        mut check_chain: impl FnMut(&Block) -> Vec<Finding>,
        mut report: impl FnMut(Finding, &str) -> Result<()>,
    ) -> Result<Vouched> {
        self.for_each(torn, |block, place| {
            let findings = check_chain(&block).into_iter().chain(signatures.check(&block));
            findings.into_iter().try_for_each(|finding| report(finding, place))
        })?;
        let name = self.path.display().to_string();
        signatures.end_file();
        Ok(policy.vouch(&name, signatures))
    }
}
