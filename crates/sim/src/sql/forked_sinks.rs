//! Replaces, stops and resumes sinks' views while they and their replacements are forked off and merged back.
//!
//! A destination must be right at every epoch that it is sent. Only a view that has been stopped may have a gap, and not
//! at an epoch that its team had saved by then, or that a query has shown. A view that turns costly just as it is replaced is
//! stopped too, since no fork is made for a view that the newest catalog lacks.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use freshet_plan::{Catalog, Relation, Replica};
use freshet_protocol::results::Failure;
use freshet_protocol::status::Status;
use freshet_protocol::{Epoch, Timestamp, ViewId};
use freshet_sharing::{Organizer, adopt_forks, unadopted_forks};
use futures::future::{join, join_all};
use tokio::time::Instant;

use super::forks::{ORGANIZER_STEP, end_due_moves};
use super::{Client, TABLES, VIEWS, View, sinks};
use crate::world::{Dice, World};

/// The view that is stopped and resumed. `by_zone` and its reader are replaced.
const STOPPED: &str = "astray";
const REPLACED: [&str; 2] = ["by_zone", "busiest"];
/// The leader has forked a view off so long after a worker has found it costly.
const FORKING_TIME: Duration = Duration::from_secs(1);

/// By their former views.
type Swaps = BTreeMap<[ViewId; 2], Swap>;

struct Swap {
    /// When it was last asked for, and the first epoch of the catalog at that time.
    asked: Instant,
    before: Epoch,
    /// Every team had saved this epoch when it was first asked for.
    saved: Epoch,
}

/// Returns once the storm is over, all forks are closed, and every sink has caught up.
pub async fn change_forked_views(world: &World, mut dice: Dice) {
    let mut client = Client::new(world, dice.fork());
    client.define(TABLES).await;
    for View { name, query, .. } in &VIEWS {
        client.write().await;
        let sink = format!("CREATE SINK {name} FROM {name} WITH (parquet_path = '/unused')");
        client.define(&format!("CREATE MATERIALIZED VIEW {name} AS {query}; {sink}")).await;
    }
    let (sinks, last) = (client.catalog.sinks.by_name.clone(), Cell::new(None));
    let sent = BTreeMap::from_iter(sinks.keys().map(|name| (&**name, Cell::new(Epoch(0)))));
    let (mut saved, mut swaps) = (Vec::new(), Swaps::new());
    let change = async {
        let (mut organizer, mut clock) = (Organizer::new(1000), Timestamp(0));
        while world.is_stormy() || client.has_forks_to_merge(&mut BTreeMap::new(), true) || client.has_stop() {
            client.write().await;
            client.pause().await;
            let (status, is_eager) = (world.status().unwrap_or_default(), world.is_stormy());
            clock = clock + 100 * ORGANIZER_STEP;
            world.recorder.history().costly.take_if(|_| !is_eager);
            client.follow_swaps().await;
            saved.extend(client.saved_epoch(&status));
            let view = &VIEWS[client.dice.within(0..VIEWS.len())];
            match client.dice.within(0..20) {
                0..10 if !unadopted_forks(&client.catalog, &status).is_empty() => {
                    client.try_change(&status, |catalog| adopt_forks(catalog, &status)).await;
                }
                0..2 if is_eager && !(view.name == STOPPED && client.has_stop()) => client.find_costly(view),
                2 if is_eager => world.recorder.history().costly = client.staged().pop().map(|(id, it)| (it.team, id)),
                3..6 => client.replace_or_swap(&status, is_eager, &mut swaps).await,
                6 | 7 => {
                    let stopped = VIEWS.iter().find(|view| view.name == STOPPED).expect("it is one of them");
                    if !client.has_stop() && client.is_built(stopped) {
                        saved.extend(client.show(stopped).await);
                    }
                    client.stop_or_resume(&status, is_eager).await;
                }
                8 | 9 => client.release_forks(&status, &sent).await,
                10..15 => {
                    let uplink = world.uplink(&mut client.dice);
                    let sealed = |epoch| uplink.cluster().at_or_before(epoch);
                    client.try_change(&status, |catalog| end_due_moves(catalog, &status, sealed)).await;
                }
                _ => {
                    if let Some(regrouping) = organizer.review(clock, &client.catalog, &status) {
                        client.try_change(&status, |catalog| regrouping.apply(catalog)).await;
                    }
                }
            }
            client.follow_swaps().await;
        }
        last.set(Some(client.acknowledged));
    };
    let read = |view: &View| sinks::read(world, dice.fork(), &sinks[view.name], &last, &sent[view.name]);
    let ((), mut all) = join(change, join_all(VIEWS.iter().map(read))).await;
    client.follow_swaps().await;
    for (view, received) in VIEWS.iter().zip(&mut all) {
        if REPLACED.contains(&view.name) {
            received.hurried_swaps = client.hurried_swaps(&swaps);
        }
        sinks::judge(view, received, &client.timeline, view.name == STOPPED);
        let netted = saved.iter().find(|epoch| view.name == STOPPED && received.lacks(**epoch));
        assert_eq!(netted, None, "an epoch that was saved or shown of {STOPPED} has not been sent");
    }
}

impl Client<'_> {
    fn has_stop(&self) -> bool {
        !self.catalog.left_stopped.is_empty()
    }

    /// The checkpoint of the team that serves the view [`STOPPED`], if it is certain to have that view.
    fn saved_epoch(&mut self, status: &Status) -> Option<Epoch> {
        let Relation::View(id) = self.catalog.find(STOPPED)? else { return None };
        let [Replica { team, since, .. }] = &self.catalog.replicas(id).into_owned()[..] else { return None };
        let checkpoint = status.teams.iter().find(|it| it.name == *team)?.checkpoint_epoch;
        let uplink = self.world.uplink(&mut self.dice);
        let at = uplink.cluster().at_or_after(checkpoint)?;
        let before = uplink.cluster().at_or_before(Epoch(checkpoint.0.checked_sub(1)?))?;
        let runs = !self.has_stop() && unadopted_forks(&self.catalog, status).is_empty();
        (runs && *since <= before.ready_in(team) && at.catalog.version <= self.catalog.version).then_some(checkpoint)
    }

    fn staged(&self) -> Vec<(ViewId, Replica)> {
        let views = self.catalog.views.keys().filter(|view| self.catalog.is_staged(Relation::View(**view)));
        views.flat_map(|id| self.catalog.replicas(*id).into_owned().into_iter().map(|it| (*id, it))).collect()
    }

    /// Follows the catalog. A swap may have taken effect before the last batches did, so it corrects the timeline.
    async fn follow_swaps(&mut self) {
        let was_pending = !self.catalog.pending.is_empty();
        self.follow_catalog().await;
        if was_pending && self.catalog.pending.is_empty() {
            let at = self.timeline.partition_point(|(epoch, _)| *epoch < self.catalog_since);
            self.timeline.insert(at, (self.catalog_since, self.timeline[at - 1].1.clone()));
            let later = self.timeline[at..].iter_mut().map(|(_, tables)| tables);
            later.chain([&mut self.tables]).for_each(|tables| tables.shows_least ^= true);
        }
    }

    async fn replace_or_swap(&mut self, status: &Status, may_replace: bool, swaps: &mut Swaps) {
        let uplink = self.world.uplink(&mut self.dice);
        let is_built = |(_, replica): &(ViewId, Replica)| {
            let cluster = uplink.cluster();
            let computed = cluster.computed_epoch(&replica.team).and_then(|epoch| cluster.at_or_before(epoch));
            computed.is_some_and(|computed| replica.since <= computed.ready_in(&replica.team))
        };
        if self.catalog.pending.is_empty() {
            let query = VIEWS[0].query.replace("max", if self.tables.shows_least { "max" } else { "min" });
            if may_replace {
                self.try_request(status, &format!("CREATE OR REPLACE MATERIALIZED VIEW by_zone AS {query}")).await;
            }
        } else if self.staged().iter().all(is_built) {
            let former = REPLACED.map(|name| match self.catalog.find(name) {
                Some(Relation::View(id)) => id,
                _ => panic!("there is no view {name}"),
            });
            let saved_by_all = status.teams.iter().map(|team| team.checkpoint_epoch).min().unwrap_or_default();
            let saved = swaps.get(&former).map_or(saved_by_all, |swap| swap.saved);
            swaps.insert(former, Swap { asked: Instant::now(), before: self.catalog_since, saved });
            self.try_change(status, |catalog| freshet_sql::swap(catalog).is_ok()).await;
        }
    }

    /// The epochs of the swaps whose former views were found costly just before they were asked for, or afterwards.
    fn hurried_swaps(&self, swaps: &Swaps) -> BTreeMap<Epoch, Epoch> {
        let history = self.world.recorder.history();
        let swapped = self.timeline.windows(2).filter(|pair| pair[0].1.shows_least != pair[1].1.shows_least);
        let mut hurried = BTreeMap::new();
        for (former, Swap { asked, before, saved }) in swaps {
            if former.iter().filter_map(|view| history.found_costly.get(view)).any(|at| *at + FORKING_TIME > *asked) {
                let swap = swapped.clone().map(|pair| pair[1].0).find(|epoch| epoch > before);
                hurried.extend(swap.map(|epoch| (epoch, *saved)));
            }
        }
        hurried
    }

    async fn stop_or_resume(&mut self, status: &Status, may_stop: bool) {
        let Some(Relation::View(id)) = self.catalog.find(STOPPED) else { panic!("there is no view {STOPPED}") };
        if self.has_stop() {
            self.try_request(status, &format!("ALTER MATERIALIZED VIEW {STOPPED} RESUME")).await;
        } else if may_stop {
            let stop = |catalog: &mut Catalog| catalog.left_stopped.insert(id, Failure::out_of_memory(id)).is_none();
            self.try_change(status, stop).await;
        }
    }

    async fn try_request(&mut self, status: &Status, sql: &str) {
        let (statements, stops) = (freshet_sql::parse(sql).expect("it parses"), self.stops());
        let define = |it: &mut Catalog| freshet_sql::define_request(it, &statements, &stops);
        self.try_change(status, |catalog| define(catalog).is_ok_and(|it| it.has_changed)).await;
    }
}
