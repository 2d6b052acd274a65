//! The sizes at which the register is checked, and the misuses that must be caught.

use super::{Allowance, CAN_LEAD, Flaw, NO_FORK, ONE_SUCCESSOR, Register};
use crate::explore::{breaks, holds};

const ONE_COPY: Allowance = Allowance { ballots: 2, restarts: 0, copies: 1 };
const TWO_COPIES: Allowance = Allowance { copies: 2, ..ONE_COPY };
const RESTARTS: Allowance = Allowance { ballots: 2, restarts: 2, copies: 0 };

const LONE: Register = Register {
    machines: 1,
    lists: &[&[1, 2, 3]],
    may_be_down: &[1, 2, 3],
    spares_site: false,
    most_bad: 1,
    allowance: ONE_COPY,
    flaw: None,
};
const PAIRED: Register = Register { machines: 2, may_be_down: &[], spares_site: true, ..LONE };
const SOLE_WITNESS: Register = Register { lists: &[&[1]], may_be_down: &[], ..LONE };
const REPLACED_WITNESS: Register = Register { lists: &[&[1], &[2]], ..SOLE_WITNESS };
const PAST_THE_BUDGET: Register = Register { most_bad: 2, allowance: TWO_COPIES, ..SOLE_WITNESS };

#[test]
fn one_machine_and_three_witnesses() {
    holds(LONE);
}

#[test]
fn two_machines_and_three_witnesses() {
    holds(PAIRED);
}

#[test]
fn most_witnesses_restart() {
    holds(Register { allowance: RESTARTS, spares_site: true, ..LONE });
}

#[test]
fn two_witnesses_of_which_the_first_breaks_a_tie() {
    holds(Register { lists: &[&[1, 2]], may_be_down: &[2], ..LONE });
}

#[test]
fn a_second_machine_goes_bad_once_the_first_is_mended() {
    holds(Register { allowance: TWO_COPIES, ..SOLE_WITNESS });
}

#[test]
fn a_sole_witness_is_replaced() {
    holds(REPLACED_WITNESS);
}

#[test]
fn three_witnesses_give_way_to_another() {
    holds(Register { lists: &[&[1, 2, 3], &[4]], may_be_down: &[], ..LONE });
}

#[test]
fn no_lineage_forks_although_every_voter_is_bad() {
    holds(PAST_THE_BUDGET);
}

#[test]
fn no_lineage_forks_at_a_site_with_no_witnesses() {
    holds(Register { machines: 2, lists: &[&[]], allowance: ONE_COPY, ..PAST_THE_BUDGET });
}

#[test]
fn trusting_disks_is_caught() {
    breaks(Register { flaw: Some(Flaw::TrustDisks), ..PAIRED }, ONE_SUCCESSOR);
}

#[test]
fn recovery_by_name_is_caught() {
    breaks(Register { flaw: Some(Flaw::RecoverByName), ..PAIRED }, ONE_SUCCESSOR);
}

#[test]
fn a_wide_quorum_that_keeps_its_lineage_is_caught() {
    breaks(Register { flaw: Some(Flaw::KeepLineage), ..PAST_THE_BUDGET }, NO_FORK);
}

#[test]
fn a_machine_that_votes_with_no_note_is_caught() {
    breaks(Register { flaw: Some(Flaw::NoOwnNote), ..PAIRED }, ONE_SUCCESSOR);
}

#[test]
fn a_ballot_that_is_used_twice_is_caught() {
    let allowance = Allowance { ballots: 3, restarts: 0, copies: 0 };
    breaks(
        Register { flaw: Some(Flaw::ForgetBallot), allowance, machines: 2, ..SOLE_WITNESS },
        ONE_SUCCESSOR,
    );
}

#[test]
fn an_empty_disk_that_trusts_its_settings_is_caught() {
    breaks(Register { flaw: Some(Flaw::TrustSettings), ..REPLACED_WITNESS }, ONE_SUCCESSOR);
}

#[test]
fn waiting_for_named_runs_for_ever_is_caught() {
    breaks(Register { flaw: Some(Flaw::NeverWide), allowance: RESTARTS, may_be_down: &[], ..LONE }, CAN_LEAD);
}
