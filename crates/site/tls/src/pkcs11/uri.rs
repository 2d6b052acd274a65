//! PKCS#11 URIs (RFC 7512). One that holds a PIN is refused, so any other may be printed and saved.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use cryptoki::object::{Attribute, ObjectClass};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use super::pin::PinSource;
use crate::Error;

const SCHEME: &str = "pkcs11:";
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const OF_TOKENS: [&str; 10] = [
    "token",
    "manufacturer",
    "model",
    "serial",
    "slot-id",
    "slot-description",
    "slot-manufacturer",
    "library-manufacturer",
    "library-description",
    "library-version",
];

/// How to reach a token.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct TokenName {
    pub module: PathBuf,
    pub pin: Option<PinSource>,
    /// Some of [`OF_TOKENS`].
    pub attributes: BTreeMap<&'static str, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Uri {
    pub token: TokenName,
    pub label: Option<String>,
    pub id: Option<Vec<u8>>,
}

impl Uri {
    /// No error quotes a value.
    pub fn parse(text: &str) -> Result<Self, Error> {
        let wrong = |what: &str| Error::invalid(format!("the pkcs11: URI {what}"));
        let rest = after_scheme(text).ok_or_else(|| wrong("does not begin with `pkcs11:`"))?.trim_end();
        refuse_pin(text)?;
        if rest.contains(char::is_control) {
            return Err(wrong("must be one line, with nothing after it"));
        }
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let mut given = BTreeMap::new();
        for part in path.split(';').chain(query.split('&')).filter(|part| !part.is_empty()) {
            let (name, value) = part.split_once('=').ok_or_else(|| wrong("has a part with no `=`"))?;
            if given.insert(name.to_ascii_lowercase(), Vec::from_iter(percent_decode_str(value))).is_some() {
                return Err(wrong(&format!("has `{name}` twice")));
            }
        }
        let id = given.remove("id");
        let mut take = |name: &str| {
            let text = given.remove(name).map(String::from_utf8).transpose();
            text.map_err(|_| wrong(&format!("has a `{name}` that is not UTF-8")))
        };
        let module = take("module-path")?.map(PathBuf::from).filter(|path| path.is_absolute());
        let pin = take("pin-source")?.as_deref().map(PinSource::parse).transpose()?;
        // Each use knows what type it needs.
        let (label, _, mut attributes) = (take("object")?, take("type")?, BTreeMap::new());
        for name in OF_TOKENS {
            attributes.extend(take(name)?.map(|value| (name, value)));
        }
        let module =
            module.ok_or_else(|| wrong("needs `?module-path=`, with the full path of the HSM's library"))?;
        if let Some(name) = given.keys().next() {
            return Err(wrong(&format!("has `{name}`, which Keybraid does not know")));
        }
        if label.is_none() && id.is_none() {
            return Err(wrong("needs `object=`, with the key's label, or `id=`"));
        }
        Ok(Self { token: TokenName { module, pin, attributes }, label, id })
    }

    /// What finds the object.
    pub fn template(&self, class: ObjectClass) -> Vec<Attribute> {
        let label = self.label.clone().map(|label| Attribute::Label(label.into()));
        [Attribute::Class(class)].into_iter().chain(label).chain(self.id.clone().map(Attribute::Id)).collect()
    }

    pub fn error(&self, cause: impl fmt::Display) -> Error {
        let id = || format!("with ID {}", hex::encode(self.id.as_deref().unwrap_or_default()));
        let object = self.label.as_ref().map_or_else(id, |label| format!("{label:?}"));
        let token =
            self.token.attributes.get("token").map_or("the token".into(), |it| format!("token {it:?}"));
        Error::Token(format!("key {object} in {token}: {cause}"))
    }
}

fn after_scheme(text: &str) -> Option<&str> {
    let (scheme, rest) = text.trim_start_matches('\u{feff}').trim_start().split_at_checked(SCHEME.len())?;
    scheme.eq_ignore_ascii_case(SCHEME).then_some(rest)
}

pub fn is_uri(text: &str) -> bool {
    after_scheme(text).is_some()
}

/// The URI, if one was given in place of a file's path.
pub fn uri_in(path: &Path) -> Option<&str> {
    path.to_str().filter(|text| is_uri(text))
}

/// A key's path from this folder, unless it is a URI.
pub fn beside(folder: &Path, key: &Path) -> PathBuf {
    if uri_in(key).is_some() { key.into() } else { folder.join(key) }
}

/// A URI for a further key in the same token, whose label is this one's with a new ending.
pub fn successor(text: &str) -> Result<String, Error> {
    let (label, mut ending) = (Uri::parse(text)?.label.unwrap_or("keybraid".into()), [0; 4]);
    aws_lc_rs::rand::fill(&mut ending).map_err(Error::invalid)?;
    let stem = utf8_percent_encode(label.rsplit_once('~').map_or(&label, |(stem, _)| stem), RESERVED);
    let (path, query) =
        after_scheme(text).and_then(|rest| rest.trim_end().split_once('?')).unwrap_or_default();
    let is_kept =
        |part: &&str| !["object=", "id="].iter().any(|it| part.to_ascii_lowercase().starts_with(it));
    let kept = String::from_iter(path.split_terminator(';').filter(is_kept).map(|part| format!("{part};")));
    Ok(format!("{SCHEME}{kept}object={stem}~{}?{query}", hex::encode(ending)))
}

/// For an argument of a command, or the text of a file, before any message can quote it. A misspelt `pin-value` counts.
pub fn refuse_pin(text: &str) -> Result<(), Error> {
    let text = text.to_ascii_lowercase();
    let uris =
        text.lines().filter_map(|line| line.split_once(SCHEME)).filter(|(before, _)| !before.contains('#'));
    let parts = uris.flat_map(|(_, uri)| uri.split([';', '?', '&']));
    let mut names = parts.filter_map(|part| Some(part.split_once('=')?.0));
    if names.any(|name| name.contains("pin") && name != "pin-source") {
        return Err(Error::invalid(
            "a pkcs11: URI may not hold the HSM's PIN. Put that in a file, and name the file with `pin-source=`",
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    const PLAIN: &str =
        "pkcs11:token=My%20bank;object=west;id=%01%ff?module-path=/lib/hsm.so&pin-source=/pin";

    #[test]
    fn a_uri_reads_the_same_however_it_was_saved() {
        let uri = Uri::parse(PLAIN).unwrap();
        assert_eq!((&*uri.token.attributes["token"], uri.id.as_deref()), ("My bank", Some(&[1, 0xff][..])));
        for text in [
            format!("\u{feff}{PLAIN}\r\n"),
            PLAIN.replace("pkcs11:", "PKCS11:type=private;"),
            PLAIN.replace("=/pin", "=file:/pin"),
            PLAIN.replace("=/pin", "=file:///pin"),
        ] {
            assert_eq!(Uri::parse(&text).unwrap(), uri, "{text}");
        }
    }

    #[test]
    fn a_successor_is_in_the_same_token_and_its_label_does_not_grow() {
        let second = successor(&PLAIN.replace("west", "a%3Bb")).unwrap();
        let [second, third] = [&second, &successor(&second).unwrap()].map(|it| Uri::parse(it).unwrap());
        assert_eq!((&third.token, &third.id), (&Uri::parse(PLAIN).unwrap().token, &None));
        let [second, third] = [second, third].map(|it| it.label.unwrap());
        assert!(second != third && second.len() == third.len() && third.starts_with("a;b~"), "{third}");
    }

    #[test]
    fn each_mistake_is_named() {
        for (from, to, words) in [
            ("module-path=/lib/", "module-path=", "full path"),
            ("module-path", "module-name", "module-path"),
            ("object=west;id=%01%ff", "", "object="),
            ("object=", "objet=", "`objet`"),
            ("id=", "object=", "twice"),
            ("pin-source", "pin-value", "may not hold"),
            ("=/pin", "=../pin", "pin-source"),
            ("/pin", "/pin\n-----BEGIN CERTIFICATE-----", "one line"),
        ] {
            let cause = Uri::parse(&PLAIN.replace(from, to)).unwrap_err().to_string();
            assert!(cause.contains(words), "{to}: {cause}");
        }
    }

    #[test]
    fn no_text_makes_it_panic_or_quote_a_pin() {
        let pins = ["&pin-value=918273", ";PIN=918273", "?x-pin=918273"];
        let mut pieces = Vec::from_iter(PLAIN.split_inclusive([';', '?', '&', '=', '%']));
        pieces.extend(["%", "%ff", "é", "\u{feff}", "#", "\n", "=", "&", "?"].iter().chain(&pins));
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for _ in 0..50_000 {
            let rest = (0..random.random_range(0..12)).map(|_| *pieces.choose(&mut random).unwrap());
            let text = String::from_iter([SCHEME].into_iter().chain(rest));
            let outcome = Uri::parse(&text);
            assert!(!format!("{outcome:?}").contains("918273"), "{text}: {outcome:?}");
        }
    }
}
