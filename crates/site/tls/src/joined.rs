//! Files that were joined from several. The PEM reader passes over a block that does not begin its line, and whatever is
//! no PEM. So a CA or a CRL could go unnoticed.

use zeroize::Zeroizing;

use crate::{Error, formats};

const BEGIN: &str = "-----BEGIN ";
const END: &str = "-----END ";

/// The text with each block on lines of its own, and no comments. It fails if a part is not text.
pub(crate) fn separated(pem: &str) -> Result<Zeroizing<String>, Error> {
    // This is the tag of an object identifier.
    if pem.contains('\x06') {
        return Err(part_is(
            "DER",
            "openssl crl -inform DER -in PART -out NEW.pem`, or `x509` in place of `crl",
        ));
    }
    if pem.contains("-\0-\0-\0") {
        return Err(part_is("in UTF-16", "iconv -f UTF-16 -t UTF-8 PART > NEW.pem"));
    }
    let lines = pem.split(['\r', '\n', '\u{feff}']).map(str::trim).filter(|line| !line.starts_with('#'));
    let text = Zeroizing::new(Vec::from_iter(lines).join("\n"));
    Ok(text.replace(&format!("-----{BEGIN}"), &format!("-----\n{BEGIN}")).into())
}

/// The same, for a file that names CAs or certificates to a command. It also fails if any block could not be used.
pub(crate) fn whole(pem: &str) -> Result<Zeroizing<String>, Error> {
    let (text, mut is_in_block) = (separated(pem)?, false);
    for line in text.lines() {
        if let Some(label) = line.strip_prefix(BEGIN) {
            let is_known = ["CERTIFICATE-----", "X509 CRL-----"].contains(&label)
                || ["KEY-----", "PARAMETERS-----", "REQUEST-----"].iter().any(|end| label.ends_with(end));
            if is_in_block {
                return Err(formats::damaged(()));
            }
            if !is_known {
                return Err(Error::invalid(format!(
                    "a block cannot be used: {}",
                    formats::no_certificate(line)
                )));
            }
            is_in_block = true;
        } else if line.contains(END) && !std::mem::take(&mut is_in_block) {
            return Err(formats::damaged(()));
        } else if !is_in_block && line.starts_with("MI") && line.len() >= 64 && !line.contains(' ') {
            return Err(Error::invalid("a part of this file is base64 with no BEGIN and END lines"));
        }
    }
    Ok(text)
}

fn part_is(kind: &str, command: &str) -> Error {
    Error::invalid(format!(
        "a part of this file is {kind}. Before joining it, convert it to PEM with `{command}`"
    ))
}
