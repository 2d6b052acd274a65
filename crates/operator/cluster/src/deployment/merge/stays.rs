//! Merges where one application has lived on the two sides of a race.

use keybraid_config::Application;

use crate::deployment::moves::{begin_stay, end_stay, pass_through, refuge_of};

/// Every member is listed, so that a new one cannot be overlooked.
pub(super) fn nodes_named_by(app: &mut Application) -> impl Iterator<Item = &mut String> {
    let Application {
        node,
        recovery,
        evacuated_from,
        moved_from,
        name: _,
        behind: _,
        version_4_ids: _,
        was_foreign: _,
        recovery_since: _,
        priority: _,
        shielded: _,
        refuse_single_path: _,
        accept_single_path: _,
        short_keys: _,
        max_bits_per_s: _,
        peers: _,
        crosses_to: _,
        revoked: _,
        only_certs: _,
        revoked_before: _,
    } = app;
    moved_from.iter_mut().map(|stay| &mut stay.node).chain([node]).chain(recovery).chain(evacuated_from)
}

/// Every node that may have served the application on either side becomes a stay, so that its IDs go on rising
/// and its keys are found. It ends where the loser put it only if the winner has not moved it, or cannot serve it.
pub(super) fn merged(
    mut ours: Application,
    theirs: Application,
    was_in_force: bool,
    stamp: u64,
    is_in_service: impl Fn(&str) -> bool,
) -> Application {
    let (our_homes, their_homes) = (homes(&ours), homes(&theirs));
    let shared = common(&our_homes, &their_homes);
    let is_outdated = theirs.times_revoked() < ours.times_revoked();
    let is_enrolled_again = was_in_force && ours.revoked && !theirs.revoked && !is_outdated;
    let follows = was_in_force && shared == our_homes.len() && !is_outdated;
    let goes = (follows || is_enrolled_again || !is_in_service(&ours.node)) && is_in_service(&theirs.node);
    let home =
        if goes && (is_enrolled_again || shared < their_homes.len()) { &theirs.node } else { &ours.node }
            .clone();

    // The loser's last stay may have ended in a recovery. That still holds only if the winner has the very same stay.
    let is_same_stay = our_homes == their_homes
        && (&ours.recovery, ours.recovery_since) == (&theirs.recovery, theirs.recovery_since);
    let refuge = refuge_of(&theirs).filter(|_| !is_same_stay).map(String::from);
    let their_way = Vec::from_iter(their_homes.iter().cloned().chain(refuge).filter(|_| was_in_force));
    let news = their_way.iter().zip(0_usize..).skip(common(&our_homes, &their_way));
    let news = news.map(|(node, place)| {
        let left = place.checked_sub(1).and_then(|before| theirs.moved_from.get(before));
        let is_in_place = left.is_some_and(|stay| stay.node == *node);
        (node.clone(), is_outdated || left.is_some_and(|stay| stay.revoked), is_in_place)
    });
    for (node, leaves_revoked_stay, is_in_place) in news.chain([(home, is_outdated, false)]) {
        let visited = ours.moved_from.len();
        if visited >= our_homes.len() {
            pass_through(&mut ours, [node]);
            ours.moved_from[visited..].iter_mut().for_each(|stay| stay.revoked = leaves_revoked_stay);
        } else if node != ours.node || is_in_place {
            let recovery = ours.recovery.clone();
            begin_stay(&mut ours, node, recovery, stamp);
        }
        // Nodes know a stay by its place in the history.
        if is_in_place && ours.moved_from.len() == visited {
            end_stay(&mut ours);
        }
    }
    if was_in_force {
        // A stay that both sides have, and that ended in the same way, has the ceiling that either found.
        let same = if follows { common(&homes(&ours), &their_homes) } else { shared }.saturating_sub(1);
        for (stay, other) in ours.moved_from.iter_mut().zip(&theirs.moved_from).take(same) {
            (stay.ceiling, stay.revoked) = (stay.ceiling.max(other.ceiling), stay.revoked || other.revoked);
            stay.debt = stay.debt.max(other.debt);
            stay.recorders = stay.recorders.take().max(other.recorders.clone());
        }
    }
    if ours.recovery.is_none() {
        ours.recovery_since = ours.recovery_since.max(theirs.recovery_since);
    }
    ours.was_foreign |= theirs.was_foreign;
    if !is_enrolled_again {
        return ours;
    }
    // Only the stays of the name's new holder are its own.
    let is_new_holders = |node: &str| {
        theirs.moved_from.iter().any(|stay| stay.node == node && !stay.revoked)
            || refuge_of(&theirs).is_some_and(|refuge| [refuge, &theirs.node].contains(&node))
    };
    ours.moved_from.iter_mut().for_each(|stay| stay.revoked |= !is_new_holders(&stay.node));
    let recovery_since = if theirs.recovery.is_some() { stamp } else { ours.recovery_since };
    Application {
        node: ours.node,
        moved_from: ours.moved_from,
        recovery_since,
        was_foreign: ours.was_foreign,
        ..theirs
    }
}

/// Oldest first.
fn homes(app: &Application) -> Vec<String> {
    app.moved_from.iter().map(|stay| &stay.node).chain([&app.node]).cloned().collect()
}

fn common(a: &[String], b: &[String]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}
