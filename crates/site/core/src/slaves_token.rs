//! The token of a collection, which a retry shares whichever of the keys it names, in whatever order.
//!
//! Its first half stands for the caller's name for the call. Tokens stored before protocol 5 cover the list of IDs too, so
//! its second half is the start of such a token.

use crate::RetryToken;

const HALF: usize = size_of::<RetryToken>() / 2;

pub fn slaves_token(of_name: RetryToken, of_these_ids: RetryToken) -> RetryToken {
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
    fn a_retry_is_known_by_a_token_that_an_earlier_release_stored() {
        let token = |name, ids| slaves_token([name; 16], [ids; 16]);
        let (earlier, present) = ([2; 16], token(1, 2));
        assert!(is_same_call(&earlier, &present) && is_same_call(&present, &earlier));
        assert!(is_same_call(&present, &token(1, 3)));
        assert!(!is_same_call(&present, &token(4, 5)) && !is_same_call(&earlier, &token(4, 5)));
    }
}
