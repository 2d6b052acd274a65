//! Certificates and private keys as PEM files, and ready for use.

use std::fmt;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::sign::CertifiedKey;
use zeroize::Zeroizing;

use crate::{Error, Identity, config};

/// A certificate, followed by any intermediate CAs, and its private key.
#[derive(Clone)]
pub struct Pem {
    pub cert: String,
    pub key: Zeroizing<String>,
}

impl Pem {
    pub fn read(cert: &Path, key: &Path) -> Result<Self, Error> {
        Ok(Self { cert: read_text(cert)?, key: read_text(key)?.into() })
    }

    /// Replaces each file atomically. Only the owner can read them.
    pub fn write(&self, cert: &Path, key: &Path) -> Result<(), Error> {
        replace_file(key, &self.key)?;
        replace_file(cert, &self.cert)
    }

    pub fn credentials(&self) -> Result<Credentials, Error> {
        let identity = Identity::from_pem(&self.cert)?;
        let chain = identity.chain.clone();
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())
            .map_err(|_| Error::invalid("no unencrypted PEM private key found"))?;
        let certified = CertifiedKey::new(chain, config::API_CRYPTO.key_provider.load_private_key(key)?);
        if let Err(rustls::Error::InconsistentKeys(_)) = certified.keys_match() {
            return Err(Error::invalid("the private key does not belong to the certificate"));
        }
        Ok(Credentials { identity, certified: Arc::new(certified) })
    }
}

impl fmt::Debug for Pem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pem").field("cert", &self.cert).finish_non_exhaustive()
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

/// The CAs whose certificates are accepted. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Trust {
    pub(crate) roots: Arc<RootCertStore>,
    pub(crate) certificates: Arc<[CertificateDer<'static>]>,
}

impl Trust {
    /// Each file holds one CA or several.
    pub fn load(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> Result<Self, Error> {
        let mut all = Vec::new();
        for path in paths {
            let path = path.as_ref();
            all.extend(certificates(&read_text(path)?).map_err(|cause| Error::file(path, cause))?);
        }
        Self::new(all)
    }

    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        Self::new(certificates(pem)?)
    }

    /// Whether a handshake with this client would succeed now. Use it on open connections after a
    /// change of CAs, and on a new certificate before installing it.
    pub fn accepts(&self, client: &Identity) -> bool {
        let verifier =
            WebPkiClientVerifier::builder_with_provider(self.roots.clone(), config::API_CRYPTO.clone());
        let (certificate, intermediates) = (&client.chain[0], &client.chain[1..]);
        verifier.build().is_ok_and(|verifier| {
            verifier.verify_client_cert(certificate, intermediates, UnixTime::now()).is_ok()
        })
    }

    fn new(certificates: Vec<CertificateDer<'static>>) -> Result<Self, Error> {
        let mut roots = RootCertStore::empty();
        for certificate in &certificates {
            roots.add(certificate.clone())?;
        }
        Ok(Self { roots: Arc::new(roots), certificates: certificates.into() })
    }
}

/// Never empty.
pub(crate) fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>, Error> {
    let all: Vec<_> =
        CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().map_err(Error::invalid)?;
    if all.is_empty() { Err(Error::invalid("no PEM certificate found")) } else { Ok(all) }
}

fn read_text(path: &Path) -> Result<String, Error> {
    let mut text = std::fs::read_to_string(path).map_err(|cause| Error::file(path, cause))?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Writes a file atomically, so that only its owner can read it.
pub fn replace_file(path: &Path, text: &str) -> Result<(), Error> {
    let replace = || -> std::io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
        file.write_all(text.as_bytes())?;
        file.persist(path)?;
        Ok(())
    };
    replace().map_err(|cause| Error::file(path, cause))
}
