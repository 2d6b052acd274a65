//! Certificates and private keys as PEM files, and ready for use.

use std::fmt;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use rustls::sign::{CertifiedKey, SigningKey};
use zeroize::Zeroizing;

use crate::{Certificate, Error, Identity, is_uri, key, pkcs11, read_key, read_pem};

/// A certificate with any CAs above it, and its private key or that key's URI. One file may hold both PEM texts.
#[derive(Clone)]
pub struct Pem {
    pub cert: String,
    pub key: Zeroizing<String>,
}

impl Pem {
    pub fn read(cert: &Path, key: &Path) -> Result<Self, Error> {
        Ok(Self { cert: read_pem(cert)?.to_string(), key: read_key(key)? })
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
        let is_in_token = is_uri(&self.key);
        let is_rsa = key.algorithm() == rustls::SignatureAlgorithm::RSA;
        if is_rsa && key.choose_scheme(&[rustls::SignatureScheme::RSA_PSS_SHA256]).is_none() {
            return Err(Error::invalid("an RSA key for TLS must allow CKM_RSA_PKCS_PSS"));
        }
        let certified = CertifiedKey::new(chain.iter().map(|link| link.der.clone()).collect(), key);
        Ok(Credentials {
            identity: Identity::from_chain(chain)?,
            certified: Arc::new(certified),
            is_in_token,
        })
    }

    /// The key's own certificate comes first, wherever the file has it.
    pub(crate) fn chain_and_key(&self) -> Result<(Vec<Certificate>, Arc<dyn SigningKey>), Error> {
        let (mut key, mut chain) = (key::load(&self.key)?, Certificate::all_in(&self.cert)?);
        let place = |id: String| chain.iter().position(|certificate| certificate.key_id == id);
        let mut own = place(key::id_of(&*key)?);
        if own.is_none() && is_uri(&self.key) {
            key = pkcs11::reload(&self.key).and_then(|()| key::load(&self.key))?;
            own = place(key::id_of(&*key)?);
        }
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
    pub is_in_token: bool,
    pub(crate) certified: Arc<CertifiedKey>,
}

impl Credentials {
    pub fn load(cert: &Path, key: &Path) -> Result<Self, Error> {
        let pem = Pem::read(cert, key)?;
        pem.credentials().map_err(|cause| Error::file(cert, format!("with {}: {cause}", key.display())))
    }

    /// Fails if its token could not sign a handshake now. It blocks.
    pub fn probe(&self) -> Result<(), Error> {
        if self.is_in_token { self.sign("probe", &[]).map(drop) } else { Ok(()) }
    }
}

/// Where a node keeps a key that it has made, until its certificate comes.
pub fn next_key_path(key: &Path) -> std::path::PathBuf {
    key.with_added_extension("next")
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

/// Whether it is a link to another folder or device. A file that is renamed over it would not be there.
pub fn is_linked_elsewhere(path: &Path) -> bool {
    use std::os::unix::fs::MetadataExt;
    let is_beside = |target: std::path::PathBuf| -> std::io::Result<bool> {
        let folder = path.with_file_name(".").canonicalize()?;
        Ok(target.starts_with(&folder) && target.metadata()?.dev() == folder.metadata()?.dev())
    };
    path.is_symlink() && !path.canonicalize().and_then(is_beside).unwrap_or(false)
}

/// Where a path that a user has named leads. A rename would put a file in the place of a link, a pipe or a device.
pub fn file_to_replace(path: &Path) -> std::io::Result<std::path::PathBuf> {
    let target = if path.is_symlink() { path.canonicalize()? } else { path.into() };
    match target.metadata() {
        Ok(found) if !found.is_file() => Err(std::io::Error::other("it is not a regular file")),
        _ => Ok(target),
    }
}
