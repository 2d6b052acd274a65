//! Which packets an IPsec child takes, by its settings or by what strongSwan says of a live one.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use ipnet::IpNet;

use super::rules::subnet;
use super::vici::Section;

type Span = RangeInclusive<IpAddr>;

pub struct Selectors {
    near: Vec<Span>,
    far: Vec<Span>,
    /// Each is 0 if it is not set, and `None` if strongSwan draws one for every session.
    mark: Option<u32>,
    interface_id: Option<u32>,
    has_interface: bool,
}

impl Selectors {
    pub fn of_settings(connection: &Section, child: &Section) -> Self {
        let number = |section: &Section, name: &str| {
            let text = section.text(name).unwrap_or("0").split('/').next()?;
            text.strip_prefix("0x").map_or(text.parse(), |digits| u32::from_str_radix(digits, 16)).ok()
        };
        let owner = if number(child, "if_id_out") == Some(0) { connection } else { child };
        Self {
            near: child.list("local_ts").filter_map(span).collect(),
            far: child.list("remote_ts").filter_map(span).collect(),
            mark: number(child, "mark_out"),
            interface_id: number(owner, "if_id_out"),
            has_interface: child.get("interface").is_some(),
        }
    }

    pub fn of_live(child: &Section) -> Self {
        let number = |name: &str| u32::from_str_radix(child.text(name).unwrap_or("0"), 16).ok();
        Self {
            near: child.list("local-ts").filter_map(span).collect(),
            far: child.list("remote-ts").filter_map(span).collect(),
            mark: number("mark-out"),
            interface_id: number("if-id-out"),
            has_interface: false,
        }
    }

    pub fn has_interface_id(&self) -> bool {
        self.interface_id != Some(0)
    }

    /// Then it takes only what the operator steers to it, whatever its subnets.
    pub fn is_steered(&self) -> bool {
        self.has_interface_id() || self.mark != Some(0) || self.has_interface
    }

    /// Whether a live child can take packets that are meant for this one, and not for a subnet in `except`.
    pub fn loses_to(&self, live: &Self, except: &[IpNet]) -> bool {
        let is_lost = |far: &Span, shared: Span| {
            let own_inside = self.near.iter().filter(|near| *near != far && holds(far, near)).cloned();
            !own_inside.chain(except.iter().map(span_of)).any(|spared| holds(&spared, &shared))
        };
        (self.mark, self.interface_id, self.has_interface)
            == (live.mark, live.interface_id, live.has_interface)
            && self.near.iter().any(|near| shared(near, &live.near).next().is_some())
            && self.far.iter().any(|far| shared(far, &live.far).any(|shared| is_lost(far, shared)))
    }
}

/// The addresses of a subnet or a range, whatever ports follow.
fn span(text: &str) -> Option<Span> {
    let text = text.split('[').next()?.trim();
    match text.split_once("..").or(text.split_once('-')) {
        Some((first, last)) => Some(first.parse().ok()?..=last.parse().ok()?),
        None => subnet(text).ok().as_ref().map(span_of),
    }
}

fn span_of(subnet: &IpNet) -> Span {
    subnet.network()..=subnet.broadcast()
}

fn holds(outer: &Span, inner: &Span) -> bool {
    outer.contains(inner.start()) && outer.contains(inner.end())
}

fn shared(one: &Span, others: &[Span]) -> impl Iterator<Item = Span> {
    let parts = others.iter().map(|other| *one.start().max(other.start())..=*one.end().min(other.end()));
    parts.filter(|part| !part.is_empty())
}

#[cfg(test)]
mod tests {
    use super::super::vici::Value;
    use super::*;

    fn child(names: [&str; 2], words: &str) -> Section {
        let mut words = words.split(' ');
        let lists = names.map(|name| (name.into(), Value::List(vec![words.next().unwrap().into()])));
        let settings = words.map(|word| word.split_once('=').unwrap());
        settings.fold(Section(lists.into()), |child, (name, value)| child.with(name, value))
    }

    /// K740
    #[test]
    fn a_child_loses_only_to_one_that_can_take_its_packets() {
        for (ours, live, loses) in [
            ("10.1.0.0/16 10.2.0.0/16", "10.1.0.0/16 10.2.0.0/16", true),
            ("10.1.0.0/16 10.2.0.0/16", "0.0.0.0/0 0.0.0.0/0", true),
            ("10.1.0.0/16 10.2.0.0/16", "10.1.0.1/32[tcp/http] 10.1.255.9..10.2.0.0", true),
            ("10.1.0.0/16 10.2.0.0/16", "10.1.0.0/16 10.3.0.0/16", false),
            ("10.1.0.0/16 10.2.0.0/16", "10.3.0.0/16 10.2.0.0/16", false),
            ("10.1.0.0/16 10.2.0.0/16", "::/0 ::/0", false),
            ("10.1.0.0/16 10.2.0.0/16", "0.0.0.0/0 0.0.0.0/0 if-id-out=00000007", false),
            ("10.1.0.0/16 10.2.0.0/16", "0.0.0.0/0 0.0.0.0/0 mark-out=00000007", false),
            ("10.1.0.0/16 0.0.0.0/0", "10.1.0.0/16 10.1.9.9/32", false),
            ("10.1.0.0/16 0.0.0.0/0", "10.1.0.0/16 10.9.1.0/24", false),
            ("10.1.0.0/16 0.0.0.0/0", "10.1.0.0/16 10.8.0.0/15", true),
            ("::/0 ::/0 if_id_out=26", "::/0 ::/0 if-id-out=0000001a", true),
            ("::/0 ::/0 mark_out=0x1a/0xff", "::/0 ::/0 mark-out=0000001a", true),
            ("::/0 ::/0 if_id_out=26", "::/0 ::/0 if-id-out=00000026", false),
            ("::/0 ::/0 if_id_out=%unique", "::/0 ::/0", false),
        ] {
            let settings =
                Selectors::of_settings(&Section::default(), &child(["local_ts", "remote_ts"], ours));
            let other = Selectors::of_live(&child(["local-ts", "remote-ts"], live));
            assert_eq!(settings.loses_to(&other, &[subnet("10.9.0.0/16").unwrap()]), loses, "{ours}; {live}");
        }
    }
}
