//! The part of a gateway that publishes: it follows every view, epoch by epoch, and now and then reads one whole.
//!
//! It never gives up on a question, so one that the cluster leaves unanswered shows as a gateway that is stale for good.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::{Failure, Question, Reply, Source};
use freshet_protocol::{Epoch, TeamId, ViewId};
use freshet_uplink::{Unread, Uplink};

use crate::history::{Reading, Recorder};
use crate::model::{KEYED, Map, add, decode};
use crate::world::{Dice, Host};

struct Reader {
    /// The names of all pools, and the position of the one that it follows.
    pools: Vec<TeamId>,
    pool: usize,
    /// It asks that pool.
    uplink: Uplink,
    recorder: Recorder,
    /// The views that are followed, each since its snapshot.
    views: BTreeSet<ViewId>,
    failed: BTreeSet<ViewId>,
}

/// Follows each of the pools at its own pace.
pub async fn read(host: Host, uplink: Uplink, pools: Vec<TeamId>, recorder: Recorder, mut dice: Dice) {
    let mut all_dice: Vec<Dice> = (1..pools.len()).map(|_| dice.fork()).collect();
    all_dice.insert(0, dice);
    let readers = all_dice.into_iter().enumerate().map(|(pool, dice)| {
        let (uplink, recorder) = (uplink.among([pools[pool].clone()]), recorder.clone());
        let (views, failed) = Default::default();
        read_pool(host, Reader { pools: pools.clone(), pool, uplink, recorder, views, failed }, dice)
    });
    futures::future::join_all(readers).await;
}

async fn read_pool(host: Host, mut reader: Reader, mut dice: Dice) {
    let mut published = Epoch(0);
    loop {
        let sealed = reader.uplink.until(|cluster| cluster.newest().filter(|sealed| sealed.epoch > published)).await;
        reader.follow(published, sealed.epoch).await;
        published = sealed.epoch;
        reader.recorder.history().published.insert((host, reader.pool), published);

        for view in reader.unfollowed(sealed) {
            if reader.snapshot(Source::View(view), published).await {
                reader.views.insert(view);
            }
        }
        if dice.chance(0.1) {
            let views = reader.views.iter().copied().map(Source::View);
            let source = dice.pick(&views.chain([Source::Table(KEYED)]).collect::<Vec<_>>());
            reader.snapshot(source, published).await;
        }
    }
}

fn merge(into: &mut Map, rows: &[u8]) {
    decode::<Map>(rows).into_iter().for_each(|(key, amount)| add(into, key, amount));
}

pub(super) async fn read_whole(uplink: &Uplink, source: Source, epoch: Epoch) -> Result<Map, Unread> {
    let (mut contents, mut rows) = (uplink.contents(source, epoch), Map::new());
    while let Some(pages) = contents.next().await? {
        pages.iter().for_each(|page| merge(&mut rows, page));
    }
    Ok(rows)
}

impl Reader {
    fn unfollowed(&self, sealed: Sealed) -> Vec<ViewId> {
        let history = self.recorder.history();
        let ready = history.catalogs[&sealed.catalog.version]
            .views
            .iter()
            .filter(|view| view.is_in(self.pool) && view.created <= sealed.ready_in(&self.pools[self.pool]));
        ready.map(|view| view.id).filter(|id| !self.views.contains(id) && !self.failed.contains(id)).collect()
    }

    async fn follow(&mut self, after: Epoch, upto: Epoch) {
        let question =
            Question::Changes { views: self.views.iter().copied().collect(), after, upto, bytes_max: u64::MAX };
        let mut deltas: BTreeMap<(ViewId, Epoch), Map> = BTreeMap::new();
        for answer in self.uplink.ask(question).await.answers {
            let Reply::Changes { changes, failures, .. } = answer.reply else {
                panic!("changes were answered {answer:?}")
            };
            changes
                .iter()
                .for_each(|change| merge(deltas.entry((change.view, change.epoch)).or_default(), &change.rows));
            failures.into_iter().for_each(|failure| self.fail(failure));
        }
        for &view in &self.views {
            let epochs = (after.0 + 1..=upto.0).map(Epoch);
            let change =
                |epoch| Reading::Change { view, epoch, rows: deltas.remove(&(view, epoch)).unwrap_or_default() };
            self.recorder.history().readings.extend(epochs.map(change));
        }
    }

    /// A view is read from whichever of its pools answers first.
    fn among_holders(&self, source: Source) -> Uplink {
        let history = self.recorder.history();
        let mut views = history.catalogs.values().flat_map(|catalog| &catalog.views);
        let Some(view) = views.find(|view| source == Source::View(view.id)) else { return self.uplink.clone() };
        let holders = self.pools.iter().enumerate().filter(|(pool, _)| view.is_in(*pool));
        self.uplink.among(holders.map(|(_, name)| name.clone()))
    }

    /// Whether it could be read to the end.
    async fn snapshot(&mut self, source: Source, epoch: Epoch) -> bool {
        match read_whole(&self.among_holders(source), source, epoch).await {
            Ok(rows) => {
                self.recorder.history().readings.push(Reading::Contents { source, epoch, rows });
                return true;
            }
            Err(Unread::TooOld) => {}
            Err(Unread::InError(error)) => panic!("the model raises no errors, but gave {error:?}"),
            Err(Unread::Failed(failure)) => self.fail(failure),
        }
        false
    }

    fn fail(&mut self, failure: Failure) {
        self.views.remove(&failure.view);
        self.failed.insert(failure.view);
        self.recorder.history().failures.insert(failure.view, failure.code);
    }
}
