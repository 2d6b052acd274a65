//! Keybraid reads PEM. This says what a file is instead, and how to convert it.

use std::path::Path;

use pem::{EncodeConfig, LineEnding};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::prelude::{FromDer, X509Certificate, X509CertificationRequest};
use zeroize::Zeroizing;

use crate::Error;

/// The text of a file of certificates, keys or both.
pub fn read_pem(path: &Path) -> Result<Zeroizing<String>, Error> {
    let bytes = Zeroizing::new(std::fs::read(path).map_err(|cause| Error::file(path, cause))?);
    pem_text(&bytes).map_err(|cause| Error::file(path, cause))
}

/// The same, from the file's bytes.
pub fn pem_text(bytes: &[u8]) -> Result<Zeroizing<String>, Error> {
    if let Some((kind, command)) = other_format(bytes) {
        return Err(convert(kind, command));
    }
    // What tools write between the blocks, such as a name from a PKCS#12 file, is in any encoding.
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    Ok(String::from_utf8_lossy(bytes).into_owned().into())
}

fn other_format(bytes: &[u8]) -> Option<(&'static str, &'static str)> {
    Some(match bytes {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => ("text in UTF-16", "iconv -f UTF-16 -t UTF-8 FILE > NEW.pem"),
        [0x30, length, rest @ ..] if *length >= 0x80 || usize::from(*length) == rest.len() => {
            let length_bytes = usize::from(length.saturating_sub(0x80));
            match rest.get(length_bytes..)? {
                [0x02, 1, 3, ..] => ("a PKCS#12 file", "openssl pkcs12 -in FILE -noenc -out NEW.pem"),
                [0x06, ..] => {
                    ("PKCS#7 in DER", "openssl pkcs7 -inform DER -in FILE -print_certs -out NEW.pem")
                }
                _ if X509Certificate::from_der(bytes).is_ok() => {
                    ("a certificate in DER", "openssl x509 -inform DER -in FILE -out NEW.pem")
                }
                _ if X509CertificationRequest::from_der(bytes).is_ok() => {
                    ("a signing request in DER", "openssl req -inform DER -in FILE -out NEW.pem")
                }
                _ if x509_parser::parse_x509_crl(bytes).is_ok() => {
                    ("a CRL in DER", "openssl crl -inform DER -in FILE -out NEW.pem")
                }
                _ => ("DER, most likely a private key", "openssl pkey -inform DER -in FILE -out NEW.pem"),
            }
        }
        _ => return None,
    })
}

pub(crate) fn private_key(pem: &str) -> Result<PrivateKeyDer<'static>, Error> {
    PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| {
        if pem.contains("BEGIN ENCRYPTED PRIVATE KEY") || pem.contains("Proc-Type: 4,ENCRYPTED") {
            let command = "openssl pkey -in FILE -out NEW.key";
            Error::invalid(format!("the private key is encrypted. Take its password off with `{command}`"))
        } else {
            Error::invalid("no PEM private key found")
        }
    })
}

pub(crate) fn unusable_key<E>(_cause: E) -> Error {
    Error::invalid(
        "the private key is damaged, or is not RSA of 2,048 to 8,192 bits, Ed25519, ML-DSA, or on P-256, P-384 or \
         P-521 by name. Make one with `openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256`",
    )
}

pub(crate) fn no_certificate(pem: &str) -> Error {
    if pem.contains("BEGIN PKCS7") {
        convert("PKCS#7", "openssl pkcs7 -in FILE -print_certs -out NEW.pem")
    } else if pem.contains("BEGIN TRUSTED CERTIFICATE") {
        convert("a certificate with OpenSSL's trust settings", "openssl x509 -in FILE -out NEW.pem")
    } else if pem.contains("BEGIN X509 CRL") {
        Error::invalid("this is a CRL alone. Put it in one file with its CA, and give that to `trust-ca`")
    } else if pem.contains("CERTIFICATE REQUEST") {
        Error::invalid("this is a signing request, not the certificate that a CA makes from it")
    } else {
        Error::invalid("no PEM certificate found")
    }
}

/// Takes no cause, since the library's may quote a line of the file, which may be a key's.
pub(crate) fn damaged<E>(_cause: E) -> Error {
    Error::invalid("a PEM block is cut short or damaged")
}

fn convert(kind: &str, command: &str) -> Error {
    Error::invalid(format!("this is {kind}, and PEM is needed. Convert it with `{command}`"))
}

pub(crate) fn encode(label: &str, der: &[u8]) -> String {
    pem::encode_config(&pem::Pem::new(label, der), EncodeConfig::new().set_line_ending(LineEnding::LF))
}
