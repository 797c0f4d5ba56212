//! Creates and drops views. Several of them race, each from what its gateway last heard.

use std::time::Duration;

use freshet_protocol::gateway::{BuildChange, BuildChanges, PoolSettings, Sealed, TeamRules, Verdict};
use freshet_protocol::{TeamId, ViewId};
use freshet_store::Block;
use freshet_uplink::Uplink;
use tokio::time::{sleep, timeout};

use crate::model::{Catalog, EVENTS, KEYED, RECENT, Runaway, View, encode};
use crate::world::{Dice, World};

const VIEWS_MAX: usize = 5;
/// Of the new views, in a scenario that has runaways.
const RUNAWAY_SHARE: f64 = 0.3;

/// Returns once the storm is over and the tables exist.
pub async fn administer(world: &World, ids: impl Iterator<Item = ViewId>, mut dice: Dice) {
    for id in ids {
        let has_tables = world.recorder.history().catalogs.keys().any(|version| version.0 > 0);
        if has_tables && !world.is_stormy() {
            return;
        }
        let uplink = world.uplink(&mut dice);
        let change = |catalog: &mut Catalog, newest| drop_or_create(world, &mut catalog.views, newest, id, &mut dice);
        timeout(Duration::from_secs(5), alter(world, &uplink, change)).await.ok();
        sleep(dice.span(if has_tables { world.scenario.admin_pause } else { Duration::from_secs(1) })).await;
    }
}

/// A build that ends in all pools together stands for a replan. One that a pool has stopped never ends, so a real gateway
/// cancels it.
pub async fn cancel_stopped_replan(world: &World) -> Option<()> {
    let status = world.status()?;
    let version = status.build.as_ref()?.version;
    status.teams.iter().flat_map(|pool| &pool.view_stops).find(|stop| stop.view == ViewId::of_replan(version))?;
    let uplink = world.uplinks().into_iter().find(|uplink| uplink.cluster().has_leader())?;
    let cancel = |catalog: &mut Catalog, _| catalog.views.retain(|view| view.created != version);
    timeout(Duration::from_secs(5), alter(world, &uplink, cancel)).await.ok()?
}

/// Builds a view on all events that there ever were, which reads every segment and page that had to be kept.
pub async fn audit(world: &World, dice: Dice) {
    insist_on_view(world, false, 1, dice).await;
}

/// Makes a view that no epoch fits in memory with.
pub async fn explode(world: &World, dice: Dice) {
    insist_on_view(world, true, 1, dice).await;
}

/// Makes a view in the second pool, which is then not closed while its workers are away.
pub async fn occupy_second_pool(world: &World, dice: Dice) {
    insist_on_view(world, false, 0b10, dice).await;
}

async fn insist_on_view(world: &World, greedy: bool, pools: u8, mut dice: Dice) {
    let id = ViewId(0);
    while !world.recorder.history().catalogs.values().flat_map(|catalog| &catalog.views).any(|view| view.id == id) {
        let create = |catalog: &mut Catalog, newest: Sealed| {
            let created = newest.catalog.version.next();
            catalog.views.push(View { id, table: EVENTS, stages: 1, created, greedy, runaway: None, pools });
        };
        alter(world, &world.uplink(&mut dice), create).await;
        sleep(Duration::from_secs(1)).await;
    }
}

fn drop_or_create(world: &World, views: &mut Vec<View>, newest: Sealed, id: ViewId, dice: &mut Dice) {
    if dice.within(0..VIEWS_MAX) < views.len() {
        views.remove(dice.within(0..views.len()));
    } else {
        let (table, stages) = (dice.pick(&[EVENTS, RECENT, KEYED]), dice.within(1..=3));
        views.push(View {
            id,
            table,
            stages,
            created: newest.catalog.version.next(),
            greedy: dice.chance(world.scenario.greedy_share),
            runaway: (world.scenario.runaways && dice.chance(RUNAWAY_SHARE))
                .then(|| dice.pick(&[Runaway::Spins, Runaway::Hangs, Runaway::Kills])),
            pools: if world.scenario.pools.len() > 1 { dice.within(1..1 << world.scenario.pools.len()) } else { 1 },
        });
    }
}

pub(super) async fn alter(world: &World, uplink: &Uplink, change: impl FnOnce(&mut Catalog, Sealed)) -> Option<()> {
    let newest = uplink.cluster().newest()?;
    let (base, version) = (newest.catalog.version, newest.catalog.version.next());
    let mut catalog = world.recorder.history().catalogs.get(&base)?.clone();
    catalog.fragile = catalog.fragile.or(world.scenario.runaways.then(Default::default));
    change(&mut catalog, newest.clone());
    let build_change = |(pool, (name, _)): (usize, &(TeamId, PoolSettings))| {
        let made_in = |version| catalog.views.iter().find(|view| view.is_in(pool) && view.created == version);
        let change = match made_in(version) {
            Some(view) => {
                let (scan, replay) = [view.table].into_iter().partition(|&table| table == KEYED);
                BuildChange::Start { replay, scan, whole: Vec::new(), resumed: Default::default() }
            }
            None if newest.building.get(name).is_some_and(|build| made_in(*build).is_none()) => BuildChange::Cancel,
            None => BuildChange::Keep,
        };
        (name.clone(), change)
    };
    let by_team = world.scenario.pools.iter().enumerate().map(build_change).collect();
    let build = BuildChanges { by_team, end_together: version.0 % 4 == 0 };
    let rules = |(pool, (name, settings)): (usize, &(TeamId, PoolSettings))| {
        let views = || catalog.views.iter().filter(|view| view.is_in(pool));
        TeamRules {
            name: name.clone(),
            settings: *settings,
            views: views().map(|view| view.id).collect(),
            versions: views().map(|view| view.created).collect(),
            ignored: Default::default(),
            starting_share: None,
            may_skip: false,
            owed_to_sinks: Default::default(),
            for_events: Default::default(),
            outlasting: Default::default(),
            replicates: views().any(|view| view.pools.count_ones() > 1),
            forgetful: Vec::new(),
        }
    };
    let pools = world.scenario.pools.iter().enumerate().map(rules).collect();
    let verdict =
        uplink.alter(base, Block::pack(&encode(&catalog)), catalog.tables(), build.clone(), pools, None).await;
    tracing::debug!(%version, ?catalog, ?build, ?verdict);
    matches!(verdict, Ok(Verdict::Applied(_))).then(|| world.recorder.history().saw_catalog(version, &catalog))
}
