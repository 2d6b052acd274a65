//! Whether to believe whoever signed an edition or a head.

use keybraid_tls::{Identity, Trust};

use super::introduction::Introduction;
use super::revocations::Revocations;

pub trait Vouched {
    fn signer(&self) -> &Identity;

    /// Those who have signed it besides.
    fn approvers(&self) -> &[Identity];

    fn signers(&self) -> impl Iterator<Item = &Identity> {
        [self.signer()].into_iter().chain(self.approvers())
    }

    /// Whether it does nothing but revoke applications, which needs no approval.
    fn only_revokes_applications(&self) -> bool {
        false
    }

    /// Oldest first.
    fn introductions(&self) -> &[Introduction];

    /// Tells apart networks that one operator runs with one certificate.
    fn network(&self) -> Option<u32> {
        self.introductions().last().map(|last| last.network)
    }

    /// Whether each signer's certificate is in date and from one of these CAs.
    fn is_signed_under(&self, trust: &Trust) -> bool {
        self.signers().all(|signer| trust.accepts(signer))
    }

    /// The same, but as things stood before each certificate expired.
    fn was_signed_under(&self, trust: &Trust) -> bool {
        self.signers().all(|signer| trust.once_accepted(signer))
    }

    /// `trust`, with the CAs that operators whom it accepts have introduced to `network`, and those that theirs have.
    fn leads_on_from(&self, network: Option<u32>, trust: &Trust, revoked: &Revocations) -> Trust {
        let own = self.introductions().iter().filter(|next| network.is_none_or(|own| own == next.network));
        own.fold(trust.clone(), |trust, next| match next.check_signer(&trust) {
            Ok(()) => next.added_to(trust, revoked),
            Err(_) => trust,
        })
    }

    /// `trust`, with every CA that it introduces. Only for one that is believed.
    fn widen(&self, trust: Trust, revoked: &Revocations) -> Trust {
        self.introductions().iter().fold(trust, |trust, next| next.added_to(trust, revoked))
    }

    fn has_signer_in(&self, revoked: &Revocations) -> bool {
        self.signer().is_revoked(&revoked.certs)
    }
}
