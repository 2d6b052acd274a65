//! Certificates and private keys as PEM files, and ready for use.

use std::fmt;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use rustls::sign::{CertifiedKey, SigningKey};
use zeroize::Zeroizing;

use crate::certificate::sha256_hex;
use crate::{Certificate, Error, Identity, config, formats, read_pem};

/// A certificate with any CAs above it, and its private key. One file may hold both.
#[derive(Clone)]
pub struct Pem {
    pub cert: String,
    pub key: Zeroizing<String>,
}

impl Pem {
    pub fn read(cert: &Path, key: &Path) -> Result<Self, Error> {
        Ok(Self { cert: read_pem(cert)?.to_string(), key: read_pem(key)? })
    }

    /// Replaces each file atomically. Only the owner can read them.
    pub fn write(&self, cert: &Path, key: &Path) -> Result<(), Error> {
        if cert == key {
            return replace_file(key, &Zeroizing::new(format!("{}\n{}", *self.key, self.cert)));
        }
        replace_file(key, &self.key)?;
        replace_file(cert, &self.cert)
    }

    pub fn credentials(&self) -> Result<Credentials, Error> {
        let (chain, key) = self.chain_and_key()?;
        let certified = CertifiedKey::new(chain.iter().map(|link| link.der.clone()).collect(), key);
        Ok(Credentials { identity: Identity::from_chain(chain)?, certified: Arc::new(certified) })
    }

    /// The key's own certificate comes first, wherever the file has it.
    pub(crate) fn chain_and_key(&self) -> Result<(Vec<Certificate>, Arc<dyn SigningKey>), Error> {
        let key = signing_key(&self.key)?;
        let (mut chain, own_id) = (Certificate::all_in(&self.cert)?, id_of(&*key)?);
        let own = chain.iter().position(|certificate| certificate.key_id == own_id);
        let own = own.ok_or_else(|| Error::invalid("the private key does not belong to the certificate"))?;
        chain[..=own].rotate_right(1);
        chain[0].require_version_3()?;
        Ok((chain, key))
    }
}

impl fmt::Debug for Pem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pem").finish_non_exhaustive()
    }
}

/// What one party shows to prove who it is.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub identity: Identity,
    pub(crate) certified: Arc<CertifiedKey>,
}

impl Credentials {
    pub fn load(cert: &Path, key: &Path) -> Result<Self, Error> {
        let pem = Pem::read(cert, key)?;
        pem.credentials().map_err(|cause| Error::file(cert, format!("with {}: {cause}", key.display())))
    }
}

/// The [`Certificate::key_id`] of any certificate for this private key.
pub fn key_id(key_pem: &str) -> Result<String, Error> {
    id_of(&*signing_key(key_pem)?)
}

/// Where a node keeps a key that it has made, until its certificate comes.
pub fn next_key_path(key: &Path) -> std::path::PathBuf {
    key.with_added_extension("next")
}

fn signing_key(pem: &str) -> Result<Arc<dyn SigningKey>, Error> {
    config::API_CRYPTO
        .key_provider
        .load_private_key(formats::private_key(pem)?)
        .map_err(formats::unusable_key)
}

fn id_of(key: &dyn SigningKey) -> Result<String, Error> {
    Ok(sha256_hex(&key.public_key().ok_or(()).map_err(formats::unusable_key)?))
}

/// Writes a file atomically and durably, so that only its owner can read it.
pub fn replace_file(path: &Path, text: &str) -> Result<(), Error> {
    let replace = || -> std::io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        std::fs::File::open(path.with_file_name("."))?.sync_all()
    };
    replace().map_err(|cause| Error::file(path, cause))
}
