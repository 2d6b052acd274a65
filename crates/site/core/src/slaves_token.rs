//! The token of a collection, which a retry shares whichever of the keys it names, in whatever order.
//!
//! Its first half stands for the caller's name for the call. Tokens stored before protocol 5 cover the list of IDs too, so
//! its second half is the start of such a token.

use crate::RetryToken;
use crate::topology::Topology;
use crate::wire::WITH_FATES;

const HALF: usize = size_of::<RetryToken>() / 2;

pub fn slaves_token(topology: &Topology, of_name: RetryToken, of_these_ids: RetryToken) -> RetryToken {
    if !topology.allows(WITH_FATES) {
        return of_these_ids;
    }
    let mut token = of_name;
    token[HALF..].copy_from_slice(&of_these_ids[..HALF]);
    token
}

pub(crate) fn is_same_call(one: &RetryToken, other: &RetryToken) -> bool {
    one[..HALF] == other[..HALF] || one[..HALF] == other[HALF..] || one[HALF..] == other[..HALF]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retry_is_known_across_finalise() {
        let under = |protocol, name, ids| {
            let mut topology = Topology::default();
            topology.protocol = Some(protocol);
            slaves_token(&topology, [name; 16], [ids; 16])
        };
        let (earlier, present) = (under(WITH_FATES - 1, 1, 2), under(WITH_FATES, 1, 2));
        assert_eq!(earlier, [2; 16]);
        assert!(is_same_call(&earlier, &present) && is_same_call(&present, &earlier));
        assert!(is_same_call(&present, &under(WITH_FATES, 1, 3)));
        assert!(
            !is_same_call(&present, &under(WITH_FATES, 4, 5))
                && !is_same_call(&earlier, &under(WITH_FATES, 4, 5))
        );
    }
}
