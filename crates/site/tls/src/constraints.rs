//! A CA's limits on the names beneath it (RFC 5280, section 4.2.1.10), read as OpenSSL reads them.
//!
//! webpki applies those on DNS names and IP addresses. It looks at no subject, where an SAE ID is, and
//! refuses whatever a constraint of another kind touches.

use std::collections::BTreeSet;

use x509_parser::extensions::{GeneralSubtree, NameConstraints};
use x509_parser::prelude::{AttributeTypeAndValue, GeneralName, X509Certificate, X509Name};

/// The first of the certificate's names that the constraints rule out.
pub(crate) fn name_outside(
    constraints: &NameConstraints,
    certificate: &X509Certificate,
    is_holder: bool,
) -> Option<String> {
    let subject = certificate.subject();
    let mut names = alternative_names(certificate).to_vec();
    if is_holder && !names.iter().any(|name| matches!(name, GeneralName::DNSName(_))) {
        let common = subject.iter_common_name().flat_map(|name| name.as_str());
        names.extend(common.filter(|name| looks_like_host(name)).map(GeneralName::DNSName));
    }
    names.extend(subject.iter_email().map(|name| GeneralName::RFC822Name(name.as_str().unwrap_or(""))));
    names.extend(subject.iter().next().map(|_| GeneralName::DirectoryName(subject.clone())));

    let is_outside = |name: &&GeneralName| {
        let verdicts = |subtrees: &Option<Vec<GeneralSubtree>>| -> Vec<Option<bool>> {
            let bases = subtrees.iter().flatten().map(|subtree| &subtree.base);
            let of_its_kind =
                bases.filter(|base| std::mem::discriminant(*base) == std::mem::discriminant(name));
            of_its_kind.map(|base| is_within(name, base)).collect()
        };
        let permitted = verdicts(&constraints.permitted_subtrees);
        !(permitted.is_empty() || permitted.contains(&Some(true)))
            || verdicts(&constraints.excluded_subtrees).iter().any(|verdict| *verdict != Some(false))
            || constraints
                .excluded_subtrees
                .iter()
                .flatten()
                .any(|subtree| is_wildcard_for(name, &subtree.base))
    };
    names.iter().find(is_outside).map(ToString::to_string)
}

/// Whether a holder may go by this name. An SAE ID is plain text, and may come from any field of a certificate. So its text
/// says what kind of name it is, and a CA that is permitted some names is permitted none of another kind.
///
/// A bare word, such as `alice`, is a host's name to a CA that is kept to some hosts. To one that is kept to some subjects,
/// it is part of the subject, and only its list of [`Ids`](crate::Ids) limits it.
///
/// A CA that `is_in_control` of the network is held only to the constraints that an ID could lie within.
pub(crate) fn allow_id(constraints: &NameConstraints, id: &str, is_in_control: bool) -> bool {
    use GeneralName::{DNSName, DirectoryName, RFC822Name, URI};
    let name = match id {
        _ if id.contains("://") => URI(id),
        _ if id.contains('@') => RFC822Name(id),
        _ => DNSName(id),
    };
    let [permitted, excluded] = [&constraints.permitted_subtrees, &constraints.excluded_subtrees]
        .map(|subtrees| Vec::from_iter(subtrees.iter().flatten().map(|subtree| &subtree.base)));
    let is_its_kind = |base: &GeneralName| std::mem::discriminant(base) == std::mem::discriminant(&name);
    let is_in_subject = is_bare(id) && permitted.iter().any(|base| matches!(base, DirectoryName(_)));
    let limits = |base: &&GeneralName| {
        is_its_kind(base)
            || !is_in_subject && (!is_in_control || matches!(base, DNSName(_) | RFC822Name(_) | URI(_)))
    };
    (!permitted.iter().any(limits) || permitted.iter().any(|base| is_within(&name, base) == Some(true)))
        && excluded.iter().all(|base| !is_its_kind(base) || is_within(&name, base) == Some(false))
}

/// Whether they let any bare word pass as a part of the subject.
pub(crate) fn are_of_subjects(constraints: &NameConstraints) -> bool {
    let permitted = || constraints.permitted_subtrees.iter().flatten().map(|subtree| &subtree.base);
    permitted().any(|base| matches!(base, GeneralName::DirectoryName(_)))
        && !permitted().any(|base| matches!(base, GeneralName::DNSName(_)))
}

pub(crate) fn is_bare(id: &str) -> bool {
    !id.contains(['.', '@', ':'])
}

/// Whether webpki can apply them all.
pub(crate) fn are_of_hosts(constraints: &NameConstraints) -> bool {
    let mut all =
        [&constraints.permitted_subtrees, &constraints.excluded_subtrees].into_iter().flatten().flatten();
    all.all(|subtree| is_host(&subtree.base))
}

pub(crate) fn is_host(name: &GeneralName) -> bool {
    matches!(name, GeneralName::DNSName(_) | GeneralName::IPAddress(_))
}

pub(crate) fn alternative_names<'a>(certificate: &'a X509Certificate) -> &'a [GeneralName<'a>] {
    certificate.subject_alternative_name().ok().flatten().map_or(&[], |names| &names.value.general_names)
}

fn looks_like_host(name: &str) -> bool {
    let is_label = |label: &str| {
        let is_plain = label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        is_plain && !label.is_empty() && !label.starts_with('-') && !label.ends_with('-')
    };
    name.contains('.') && name.trim_end_matches('\0').split('.').all(is_label)
}

/// `None` if that cannot be told, which counts against the name.
fn is_within(name: &GeneralName, base: &GeneralName) -> Option<bool> {
    use GeneralName::{DNSName, DirectoryName, IPAddress, RFC822Name, URI};
    Some(match (name, base) {
        (DNSName(name), DNSName(base)) => {
            base.is_empty() || is_at(name, base) || is_at(name, &format!(".{base}"))
        }
        (RFC822Name(name), RFC822Name(base)) => {
            let ((mailbox, host), (wanted, base)) =
                (name.rsplit_once('@')?, base.rsplit_once('@').unwrap_or(("", base)));
            (wanted.is_empty() || wanted == mailbox) && is_at(host, base)
        }
        (URI(name), URI(base)) => {
            let host = name.split_once("://")?.1.split([':', '/']).next()?;
            (!host.is_empty() && !host.contains(['@', '?', '#'])).then(|| is_at(host, base))?
        }
        (IPAddress(address), IPAddress(base)) => {
            let (network, mask) = base.split_at(base.len() / 2);
            address.len() == network.len()
                && address
                    .iter()
                    .zip(network)
                    .zip(mask)
                    .all(|((own, wanted), mask)| (own ^ wanted) & mask == 0)
        }
        (DirectoryName(name), DirectoryName(base)) => {
            comparable_name(name)?.starts_with(&comparable_name(base)?)
        }
        _ => return None,
    })
}

/// `*.example.com` is not within `vault.example.com`, yet is taken for it. OpenSSL lets that pass.
fn is_wildcard_for(name: &GeneralName, host: &GeneralName) -> bool {
    let (GeneralName::DNSName(name), GeneralName::DNSName(host)) = (name, host) else { return false };
    name.strip_prefix("*.")
        .zip(host.split_once('.'))
        .is_some_and(|(own, (_, parent))| own.eq_ignore_ascii_case(parent))
}

pub(crate) fn is_same_name(a: &X509Name, b: &X509Name) -> bool {
    a.as_raw() == b.as_raw() || comparable_name(a).is_some_and(|a| Some(a) == comparable_name(b))
}

/// A base that begins with a dot stands for the hosts beneath it, and any other for itself.
fn is_at(host: &str, base: &str) -> bool {
    let [host, base] = [host, base].map(str::to_ascii_lowercase);
    if base.starts_with('.') { host.ends_with(&base) } else { host == base }
}

/// Case, spacing and the type of string make no difference.
fn comparable_name(name: &X509Name) -> Option<Vec<BTreeSet<(String, String)>>> {
    let comparable = |attribute: &AttributeTypeAndValue| {
        let words: Vec<_> = attribute.as_str().ok()?.split_ascii_whitespace().collect();
        Some((attribute.attr_type().to_id_string(), words.join(" ").to_ascii_lowercase()))
    };
    name.iter().map(|part| part.iter().map(comparable).collect()).collect()
}
