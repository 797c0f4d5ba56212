//! Compares the digests that twins keep of their views.
//!
//! The feed compares only the changes of watched views, and not those that are too large for one answer. A digest stands for
//! all of a view's rows, so a difference shows here whenever it arose, and whether or not anybody reads the view.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::results::{Question, Reply};
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{Epoch, TeamId, ViewId};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{Shared, disagreement};

/// Each question has every worker of both twins read a little state for each view.
const INTERVAL: Duration = Duration::from_secs(10);
/// A twin that takes longer is behind or has been closed, and is asked again later.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);

pub(crate) async fn compare_twins(shared: &Shared, team: &TeamId) {
    let (twins, mut compared) = (Twin::BOTH.map(|twin| Replica { team: team.clone(), twin }), Epoch(0));
    loop {
        sleep(INTERVAL).await;
        let epoch = {
            let cluster = shared.uplink.cluster();
            let are_open = twins.iter().all(|twin| cluster.computed_by(twin).is_some());
            cluster.sealed_epoch().filter(|epoch| are_open && *epoch > compared)
        };
        let Some(epoch) = epoch else { continue };
        let ask = async |twin: &Replica| {
            let answers = shared.uplink.only(twin.clone()).ask(Question::Digests { epoch }).await.answers;
            add_up(answers.into_iter().map(|answer| answer.reply))
        };
        let Ok(digests) = timeout(ANSWER_WAIT_MAX, join_all(twins.iter().map(ask))).await else { continue };
        for view in differing(&digests[0], &digests[1]) {
            shared.note_disagreement(disagreement::of_twins(shared, view, team, epoch));
        }
        compared = epoch;
    }
}

/// The digests of the views of which every member has given its share.
fn add_up(replies: impl ExactSizeIterator<Item = Reply>) -> BTreeMap<ViewId, u64> {
    let (members, mut sums) = (replies.len(), BTreeMap::<ViewId, (usize, u64)>::new());
    for reply in replies {
        let Reply::Digests(shares) = reply else { continue };
        for (view, share) in shares {
            let (count, sum) = sums.entry(view).or_default();
            (*count, *sum) = (*count + 1, sum.wrapping_add(share));
        }
    }
    sums.into_iter().filter(|(_, (count, _))| *count == members).map(|(view, (_, sum))| (view, sum)).collect()
}

fn differing(first: &BTreeMap<ViewId, u64>, second: &BTreeMap<ViewId, u64>) -> Vec<ViewId> {
    let differs = |view: &ViewId| second.get(view).is_some_and(|digest| *digest != first[view]);
    first.keys().copied().filter(differs).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(shares: &[(u32, u64)]) -> Reply {
        Reply::Digests(shares.iter().map(|(view, share)| (ViewId(*view), *share)).collect())
    }

    #[test]
    fn only_a_view_that_all_members_of_both_twins_have_answered_for_can_differ() {
        let first = add_up([shares(&[(1, 5), (2, 5), (3, 5), (4, 5)])].into_iter());
        let members = [shares(&[(1, 6), (2, 6), (3, 6)]), shares(&[(1, u64::MAX), (2, 0)])];
        assert_eq!(differing(&first, &add_up(members.into_iter())), [ViewId(2)]);
        assert_eq!(differing(&first, &add_up([shares(&[(1, 6)]), Reply::TooOld].into_iter())), []);
    }
}
