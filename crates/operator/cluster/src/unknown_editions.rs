//! Asks machines about the editions that they show, and that a directory does not know.

use std::collections::{BTreeMap, HashMap, HashSet};

use futures_util::{StreamExt, stream};

use crate::operator::NODES_AT_ONCE;

/// An edition can be large, so at first only one machine is asked about each. But while changes keep coming, none may hold
/// any more what it has shown. So each round asks eight times as many about those that are still unknown.
///
/// `shown` has each machine's IDs, and `vouched` gives those that an answer makes known.
pub(crate) async fn ask_about<Machine: Copy + Ord, Answer>(
    shown: &[(Machine, &[String])],
    mut known: HashSet<String>,
    ask: impl AsyncFn(Machine) -> Answer,
    vouched: impl Fn(&Answer) -> Vec<String>,
) -> BTreeMap<Machine, Answer> {
    let (mut answers, mut for_each) = (BTreeMap::new(), 1);
    loop {
        let (mut asked, mut times) = (Vec::new(), HashMap::<&String, usize>::new());
        for (machine, ids) in shown.iter().filter(|(machine, _)| !answers.contains_key(machine)) {
            let unknown = || ids.iter().filter(|id| !known.contains(*id));
            if unknown().any(|id| times.get(id).is_none_or(|times| *times < for_each)) {
                asked.push(*machine);
                unknown().for_each(|id| *times.entry(id).or_default() += 1);
            }
        }
        if asked.is_empty() {
            return answers;
        }
        for_each *= 8;
        let calls = stream::iter(asked).map(async |machine| (machine, ask(machine).await));
        for (machine, answer) in calls.buffer_unordered(NODES_AT_ONCE).collect::<Vec<_>>().await {
            known.extend(vouched(&answer));
            answers.insert(machine, answer);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// A thousand machines show `shown`, and answer that they hold `held`. Returns how many were asked, and in how many rounds.
    async fn asked(shown: &str, held: &str) -> (usize, usize) {
        let (ids, open, rounds) = (["own".into(), shown.into()], Cell::new(0), Cell::new(0));
        let ask = async |_| {
            rounds.set(rounds.get() + usize::from(open.replace(open.get() + 1) == 0));
            for _ in 0..NODES_AT_ONCE {
                tokio::task::yield_now().await;
            }
            open.set(open.get() - 1);
        };
        let machines = Vec::from_iter((0..1000).map(|machine| (machine, &ids[..])));
        let answers = ask_about(&machines, ["own".into()].into(), ask, |()| vec![held.into()]).await;
        (answers.len(), rounds.get())
    }

    #[tokio::test]
    async fn an_edition_is_fetched_once_and_a_known_one_never() {
        assert_eq!(asked("new", "new").await, (1, 1));
        assert_eq!(asked("own", "own").await, (0, 0));
    }

    /// S2300.
    #[tokio::test]
    async fn machines_that_have_moved_on_are_asked_together() {
        assert_eq!(asked("new", "newer").await, (1000, 5));
    }
}
