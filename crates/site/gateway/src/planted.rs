//! Fixes that the fault search takes out, to show that it finds their bugs. Only this crate's tests can.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A662: void no revoked key abroad.
    ForgetRevocation,
    /// K664: look an ID up only among its own pair's.
    IdsByPair,
    /// L971: let a void drop a key that its slave has been sent.
    VoidClaimed,
    /// W663: call a key `relayed` whatever has been revoked.
    IgnoreCounts,
    /// W665: claim a key for a call that may yet be refused.
    ClaimFirst,
    /// W678: believe a row whatever its checksum.
    NoChecksum,
    /// K664: hear a register through a machine that has yet to copy it.
    TrustEmptyRegister,
    /// K1093: hear no other gateway's register.
    OwnRegisterOnly,
    /// K1741: copy a register from its present keepers alone.
    ForgetFormerKeepers,
    /// K2140: take keepers that have come together again for ones that never changed.
    KeepersByName,
    /// K1114: take the form of a pair's IDs from the books and the settings.
    FormFromBooks,
    /// P1341: take a pair that this book lacks for one that has had no keys.
    DenyUnknownPair,
    /// W790: believe a row that has no seal.
    TrustUnsealed,
    /// W790: call a repeat `relayed` whose bytes cannot be compared.
    TrustUncompared,
    /// W786: let a token have other keys once its first are finished.
    ForgetToken,
    /// A2449: leave a revoked name's key for its slave's retry abroad.
    SpareClaimed,
    /// W2600: answer a void of all once the latest keys have ended.
    AnswerEarly,
}

#[cfg(test)]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

/// In every gateway that this thread drives.
#[cfg(test)]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

#[cfg(test)]
pub fn has(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

#[cfg(not(test))]
pub fn has(_: Bug) -> bool {
    false
}
