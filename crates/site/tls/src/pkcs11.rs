//! A PKCS#11 URI (RFC 7512) is no file's name, and may hold a PIN. So it is refused before any message can quote it.

use crate::Error;

const SCHEME: &str = "pkcs11:";

pub(crate) fn refusal() -> Error {
    Error::invalid(
        "a pkcs11: URI was given in place of a file. Keybraid cannot use a key in a token or an HSM, so give it a PEM file",
    )
}

/// Whether one of the text's `starts`, or its own start, is that of such a URI.
pub(crate) fn has_uri(text: &str, starts: &[char]) -> bool {
    text.split(starts).any(|part| part.get(..SCHEME.len()).is_some_and(|it| it.eq_ignore_ascii_case(SCHEME)))
}

/// For an argument of a command, or a line of a TOML file.
pub fn refuse_pkcs11(text: &str) -> Result<(), Error> {
    let uncommented = text.split('#').next().unwrap_or_default();
    if has_uri(uncommented, &['=', '"', '\'', ' ']) { Err(refusal()) } else { Ok(()) }
}
