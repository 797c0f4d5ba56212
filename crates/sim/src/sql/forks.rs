//! Forks views off at any moment, also in backfills, splits and merges, and merges them back, while batches come to tables
//! with a short retention and a subscriber follows all views.
//!
//! The client never waits for a change of the catalog to take effect. Like a gateway, it only does what is due just now.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_delivery::sink_backlog::Backlogs;
use freshet_plan::{Catalog, Purpose, Relation, Replica};
use freshet_protocol::gateway::Sealed;
use freshet_protocol::status::Status;
use freshet_protocol::{Epoch, TeamId, Timestamp, ViewId};
use freshet_sharing::{Organizer, Unplannable, adopt_forks, unadopted_forks};
use freshet_store::Block;
use futures::future::{join_all, join4};
use tokio::time::{Instant, timeout};

use super::teams::{ACROSS_TEAMS, CALL_VIEWS, RETENTION};
use super::{Client, PATIENCE, TABLES, VIEWS, View, changes, resumer, sinks, subscriber, table_rules};
use crate::world::{Dice, World};

/// The organizer's clock advances by this much with each batch, so that its patience soon ends.
pub(super) const ORGANIZER_STEP: Duration = Duration::from_secs(2);
/// In tiny steps a view can really be costly. A fork may stay if it has not been due for a merge in this long.
const COSTLY_FOR: Duration = Duration::from_secs(45);
/// As the manual says, it is due once its workers have been under a quarter busy for this long.
const CHEAP_FOR: Duration = Duration::from_secs(5);

/// When a fork's workers were first and last seen over a quarter busy, with no break of [`CHEAP_FOR`] in between.
type BusySpells = BTreeMap<TeamId, (Instant, Instant)>;

/// What a run with forks has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Forked {
    pub forks: usize,
    /// The batches whose epochs a fork has skipped.
    pub skipped: usize,
}

/// Returns once the storm is over, all forks that are not costly are merged, and every view is right.
/// With `has_sinks`, most views have a sink, which must get the changes of every epoch.
pub async fn fork_and_merge(world: &World, mut dice: Dice, has_sinks: bool) -> Forked {
    let (mut client, views) = (Client::new(world, dice.fork()), Vec::from_iter(VIEWS.iter().chain(&CALL_VIEWS)));
    client.define(&format!("{TABLES} {RETENTION}; CREATE TABLE calls (port BIGINT, fee BIGINT) {RETENTION}")).await;
    let pools = client.draw_pools();
    let create =
        |view: &View| format!("CREATE MATERIALIZED VIEW {} WITH (pool = '{pools}') AS {};", view.name, view.query);
    client.define(&views.iter().map(|view| create(view)).collect::<String>()).await;
    let sent_views = if has_sinks { &VIEWS[..] } else { &[] };
    for View { name, .. } in sent_views {
        client.write().await;
        client.define(&format!("CREATE SINK {name} FROM {name} WITH (parquet_path = '/unused')")).await;
    }
    let sinks = client.catalog.sinks.by_name.clone();
    let sent = BTreeMap::from_iter(sinks.keys().map(|name| (&**name, Cell::new(Epoch(0)))));
    let (mut organizer, mut clock) = (Organizer::new(client.dice.pick(&[1, 1000])), Timestamp(0));
    let (mut forks, mut skipped, last) = (BTreeSet::new(), 0, Cell::new(None));
    let fork = async {
        let mut busy_spells = BTreeMap::new();
        'merging: loop {
            while world.is_stormy() || forks.is_empty() || client.has_forks_to_merge(&mut busy_spells, has_sinks) {
                client.write().await;
                client.pause().await;
                let (status, is_eager) = (world.status().unwrap_or_default(), world.is_stormy() || forks.is_empty());
                let progress =
                    || status.teams.iter().map(|it| (&it.name, it.state, it.lag_ms, it.load, it.is_building));
                tracing::info!(teams = ?Vec::from_iter(progress()), "STATUS");
                forks.extend(status.teams.iter().map(|team| team.name.clone()).filter(TeamId::is_fork));
                let sealed = world.uplink(&mut client.dice).cluster().at_or_after(client.acknowledged);
                skipped += usize::from(sealed.is_some_and(|sealed| !sealed.skipped_by.forks.is_empty()));
                clock = clock + if is_eager { ORGANIZER_STEP } else { 100 * ORGANIZER_STEP };
                world.recorder.history().costly.take_if(|_| !is_eager);
                client.follow_catalog().await;
                let (view, has_across) = (client.dice.pick(&views), client.catalog.find(ACROSS_TEAMS.name).is_some());
                match client.dice.within(0..20) {
                    0..10 if !unadopted_forks(&client.catalog, &status).is_empty() => {
                        client.try_change(&status, |catalog| adopt_forks(catalog, &status)).await;
                    }
                    0..2 if is_eager => client.find_costly(view),
                    2 if is_eager && has_across => client.find_costly(&ACROSS_TEAMS),
                    3 | 10 if is_eager => {
                        let sql =
                            if has_across { "DROP MATERIALIZED VIEW across".into() } else { create(&ACROSS_TEAMS) };
                        let statements = freshet_sql::parse(&sql).expect("it parses");
                        client.try_change(&status, |catalog| freshet_sql::define(catalog, &statements).is_ok()).await;
                    }
                    4 if client.is_built(view) => _ = client.check(view).await,
                    5 if has_across && client.is_built(&ACROSS_TEAMS) => _ = client.check(&ACROSS_TEAMS).await,
                    15 if has_sinks => client.release_forks(&status, &sent).await,
                    11..15 => {
                        let uplink = has_sinks.then(|| world.uplink(&mut client.dice));
                        let sealed = |epoch| uplink.as_ref()?.cluster().at_or_before(epoch);
                        client.try_change(&status, |catalog| end_due_moves(catalog, &status, sealed)).await;
                    }
                    _ => {
                        if let Some(regrouping) = organizer.review(clock, &client.catalog, &status) {
                            tracing::info!("REGROUP: {regrouping}");
                            client.try_change(&status, |catalog| regrouping.apply(catalog)).await;
                        }
                    }
                }
                assert_eq!(client.stops().views, [].into(), "no view may be stopped");
            }
            for view in &views {
                while !client.check(view).await {
                    client.follow_catalog().await;
                    client.pause().await;
                    // A view that halted just before the storm ended is forked off only now.
                    if !unadopted_forks(&client.catalog, &world.status().unwrap_or_default()).is_empty() {
                        continue 'merging;
                    }
                }
            }
            break;
        }
        last.set(Some(client.acknowledged));
    };
    let read = |view: &View| sinks::read(world, dice.fork(), &sinks[view.name], &last, &sent[view.name]);
    let readers = join_all(sent_views.iter().map(read));
    let resumer = resumer::resume(world, dice.fork(), &views, &last);
    let ((), showings, all, visits) =
        join4(fork, subscriber::follow(world, dice, &views, &last), readers, resumer).await;
    visits.into_iter().for_each(|visit| visit.judge(&client.timeline));
    for (view, received) in sent_views.iter().zip(&all) {
        sinks::judge(view, received, &client.timeline, false);
    }
    changes::judge_rows(&views, &showings, &client.timeline);
    Forked { forks: forks.len(), skipped }
}

pub(super) fn end_due_moves(catalog: &mut Catalog, status: &Status, sealed: impl Fn(Epoch) -> Option<Sealed>) -> bool {
    let epochs = catalog.epochs.clone();
    let has_built = |replica: &Replica| {
        let mut teams = status.teams.iter().filter(|team| team.name == replica.team && !team.is_building);
        let newest = epochs.values().next_back();
        teams.any(|team| Some(&team.computed_epoch) >= newest && team.computed_epoch.0 + 2 >= status.sealed_epoch.0)
    };
    let (mut has_changed, with_backlogs) = (false, Vec::from_iter(catalog.sinks.forks().cloned()));
    for replicas in catalog.pools.replicas.values_mut() {
        let serving = || replicas.iter().filter(|replica| replica.purpose == Purpose::Serving);
        let is_left = |team: &TeamId| replicas.iter().any(|it| it.team == *team && it.purpose == Purpose::Leaving);
        let forks = status.teams.iter().filter(|team| with_backlogs.contains(&team.name) && is_left(&team.name));
        let mut saved = forks.map(|fork| sealed(Epoch(fork.checkpoint_epoch.0.saturating_sub(1))).unwrap_or_default());
        if serving().all(has_built) && saved.all(|saved| serving().all(|it| it.since <= saved.ready_in(&it.team))) {
            has_changed |= replicas.extract_if(.., |replica| replica.purpose == Purpose::Leaving).count() > 0;
        }
    }
    has_changed
}

impl Client<'_> {
    /// A sink's view is merged back however costly it is.
    pub(super) fn has_forks_to_merge(&self, spells: &mut BusySpells, has_sinks: bool) -> bool {
        let Some(status) = self.world.status() else { return true };
        let mut forks = status.teams.iter().filter(|team| team.name.is_fork());
        let now = Instant::now();
        for fork in forks.clone() {
            if !has_sinks && 4.0 * fork.load > fork.workers as f32 {
                spells.entry(fork.name.clone()).or_insert((now, now)).1 = now;
            } else if spells.get(&fork.name).is_some_and(|(_, last)| now - *last >= CHEAP_FOR) {
                spells.remove(&fork.name);
            }
        }
        forks.any(|fork| spells.get(&fork.name).is_none_or(|(first, last)| *last - *first < COSTLY_FOR))
    }

    fn replicas_of(&self, view: &View) -> (ViewId, Vec<Replica>) {
        let Some(Relation::View(id)) = self.catalog.find(view.name) else { panic!("there is no view {}", view.name) };
        (id, self.catalog.replicas(id).into_owned())
    }

    pub(super) fn is_built(&mut self, view: &View) -> bool {
        let sealed = self.world.uplink(&mut self.dice).cluster().at_or_before(self.acknowledged).unwrap_or_default();
        self.replicas_of(view).1.iter().all(|replica| replica.since <= sealed.ready_in(&replica.team))
    }

    /// Has one of the teams that compute the view halt for it.
    pub(super) fn find_costly(&mut self, view: &View) {
        let (id, replicas) = self.replicas_of(view);
        self.world.recorder.history().costly = Some((replicas[self.dice.within(0..replicas.len())].team.clone(), id));
    }

    pub(super) async fn release_forks(&mut self, status: &Status, sent: &BTreeMap<&str, Cell<Epoch>>) {
        let (uplink, mut spent) = (self.world.uplink(&mut self.dice), Vec::new());
        for (name, sink) in &self.catalog.sinks.by_name {
            spent.extend(Backlogs::new(&uplink, sink).spent_forks(sent[&**name].get()).await);
        }
        self.try_change(status, |catalog| catalog.sinks.release_forks(&spent)).await;
    }

    pub(super) async fn follow_catalog(&mut self) {
        let newest = self.world.uplink(&mut self.dice).cluster().newest().unwrap_or_default().catalog;
        if newest.version > self.catalog.version
            && let Some(catalog) = self.read_catalog(newest).await
        {
            tracing::info!(version = %newest.version, since = %newest.since, replicas = ?catalog.pools.replicas, "CATALOG");
            (self.catalog, self.catalog_since) = (catalog, newest.since);
        }
    }

    /// Offers a change of the catalog once, if it changes anything and can be planned.
    pub(super) async fn try_change(&mut self, status: &Status, change: impl FnOnce(&mut Catalog) -> bool) {
        let (uplink, old) = (self.world.uplink(&mut self.dice), self.catalog.clone());
        let mut new = Catalog { version: old.version.next(), ..old.clone() };
        new.epochs.insert(old.version, self.catalog_since);
        let newest = uplink.cluster().newest().unwrap_or_default();
        if newest.catalog.version != old.version || !change(&mut new) {
            return;
        }
        new.note_redefinitions(&old);
        let loans = self.read_kept(status.kept.iter().filter(|kept| kept.lent_until.is_some())).await;
        let is_building = |team: &TeamId| newest.building.contains_key(team);
        let stopped = |team: &TeamId| {
            let is_here = |view: &ViewId| old.replicas(*view).iter().any(|replica| replica.team == *team);
            old.left_stopped.keys().copied().filter(is_here).collect()
        };
        match freshet_sharing::update_teams(&old, &mut new, is_building, stopped, &loans.unwrap_or_default()) {
            Ok((builds, teams)) => {
                let change =
                    uplink.alter(old.version, Block::pack(&new.encode()), table_rules(&new), builds, teams, None);
                timeout(PATIENCE, change).await.ok();
            }
            Err(Unplannable::LacksLoans(lenders)) => lenders.into_iter().for_each(|team| uplink.ask_for_loan(team)),
            Err(reason) => panic!("it can't be planned: {reason:?}"),
        }
    }
}
