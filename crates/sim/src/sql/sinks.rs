//! Reads sinks' backlogs in tiny pages, through any gateway and with long pauses, while their views fail and heal, and are
//! either stopped and resumed, or replaced while teams split and merge. What was read must add up to each view's answer at
//! every single epoch, and no epoch that a query has shown may be netted.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_delivery::sink_backlog::Backlogs;
use freshet_plan::{Relation, Sink, Type, Value};
use freshet_protocol::Epoch;
use freshet_protocol::backlog::{Gap, GapCause};
use freshet_rows::{Changes, Codec};
use futures::FutureExt;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use super::teams::CALL_VIEWS;
use super::{Client, PATIENCE, TABLES, Tables, VIEWS, View};
use crate::world::{Dice, World};

/// A slow destination takes this long for each span, so that later checkpoints overtake it.
const SLOW_SPAN: Duration = Duration::from_secs(15);
/// Destinations keep up from this long after the storm. Forks wait for them, and that is no part of the cluster's time to recover.
const SLOW_AFTER_STORM: Duration = Duration::from_secs(30);

/// It is in error while [`is_in_error`].
const SHARES: View = View {
    name: "shares",
    query: "SELECT id, 12 / zone FROM ports WHERE id < 3",
    answer: |tables| tables.zones.range(..3).map(|(id, zone)| vec![*id, 12 / zone]).collect(),
};

fn is_in_error(view: &View, tables: &Tables) -> bool {
    view.name == SHARES.name && tables.zones.range(..3).any(|(_, zone)| *zone == 0)
}

/// What a sink's destination holds.
#[derive(Default)]
pub(super) struct Received {
    began: Epoch,
    upto: Epoch,
    /// By the last epoch of their span.
    changes: BTreeMap<Epoch, Changes>,
    gaps: BTreeMap<Epoch, Gap>,
    /// The first epoch of each `RESUME`. If a stop has spared all before that, its gap has only the view's backfill.
    resumes: BTreeSet<Epoch>,
    /// The epoch of each swap that came too soon for the replaced view to be forked off, so that it was stopped instead.
    /// With it comes an epoch that had been saved by then, and so can't be in the gap.
    pub(super) hurried_swaps: BTreeMap<Epoch, Epoch>,
}

impl Received {
    pub(super) fn lacks(&self, epoch: Epoch) -> bool {
        self.gaps.values().any(|gap| gap.contains(epoch))
    }
}

/// Returns how many spans were read, once the storm is over and every sink has caught up.
pub async fn send_views(world: &World, mut dice: Dice) -> usize {
    let (mut client, has_stops) = (Client::new(world, dice.fork()), world.scenario.runaways);
    client.expects_stops = has_stops;
    client.define(TABLES).await;
    let views = Vec::from_iter(VIEWS.iter().chain([&SHARES]));
    for View { name, query, .. } in &views {
        let statements = [
            format!("CREATE MATERIALIZED VIEW {name} AS {query}"),
            format!("CREATE SINK {name} FROM {name} WITH (parquet_path = '/unused')"),
        ];
        for request in statements.chunks(dice.within(1..3)) {
            client.write().await;
            client.define(&request.join(";")).await;
        }
    }
    if !has_stops {
        let views = CALL_VIEWS.map(|View { name, query, .. }| format!("CREATE MATERIALIZED VIEW {name} AS {query}"));
        client.define(&format!("CREATE TABLE calls (port BIGINT, fee BIGINT); {}", views.join(";"))).await;
    }
    let (sinks, last, are_read) = (client.catalog.sinks.by_name.clone(), Cell::new(None), Cell::new(false));
    let (mut shown, mut doomed, mut at_risk, mut saved) = (Vec::new(), BTreeSet::new(), Vec::new(), Epoch(0));
    let mut resumes = BTreeSet::new();
    let change = async {
        while world.is_stormy() {
            client.write().await;
            saved = saved.max(world.status().unwrap_or_default().checkpoint_epoch);
            let view = client.dice.pick(&views);
            match (client.dice.within(0..30), client.catalog.find(view.name)) {
                (0, Some(Relation::View(id))) if has_stops => {
                    if !doomed.insert(id) {
                        // It may now hang in the replay after its stop, so that its unsaved epochs can't be computed again.
                        let readers = client.catalog.with_readers(&[id]);
                        let is_reader = |name| readers.iter().any(|id| client.catalog.views[id].name == name);
                        at_risk.extend(shown.extract_if(.., |&mut (name, epoch)| epoch > saved && is_reader(name)));
                    } else if !is_in_error(view, &client.tables) {
                        shown.extend(client.show(view).await.map(|epoch| (view.name, epoch)));
                    }
                    world.recorder.history().doomed = Some((Default::default(), id))
                }
                (1, _) if has_stops => resumes.extend((client.resume().await > 0).then_some(client.catalog_since)),
                (0, _) => _ = client.replace_view().await,
                (1, _) => _ = client.swap_in("TRUNCATE moves", |tables| tables.moves.clear()).await,
                (2, _) if !has_stops => client.rename_twin_to_by_zone().await,
                (3, _) if !has_stops => _ = client.regroup(1).await,
                (4, _) if !has_stops => _ = client.regroup(1000).await,
                _ => {}
            }
        }
        world.recorder.history().doomed = None;
        while is_in_error(&SHARES, &client.tables) {
            client.write().await;
        }
        last.set(Some(client.acknowledged));
        while !are_read.get() {
            resumes.extend((client.resume().await > 0).then_some(client.catalog_since));
            client.pause().await;
        }
    };
    let sent = Cell::default();
    let readers = join_all(views.iter().map(|view| read(world, dice.fork(), &sinks[view.name], &last, &sent)));
    let ((), mut all) = join(change, readers.inspect(|_| are_read.set(true))).await;
    for (view, received) in views.iter().zip(&mut all) {
        received.resumes.clone_from(&resumes);
        judge(view, received, &client.timeline, has_stops);
        let netted = shown.iter().find(|(name, epoch)| *name == view.name && received.lacks(*epoch));
        assert_eq!(netted, None, "an epoch that a query has shown has not been sent");
        for (_, epoch) in at_risk.iter().filter(|(name, _)| *name == view.name) {
            let mut gaps = received.gaps.values().filter(|gap| gap.contains(*epoch));
            let is_named = gaps.all(|gap| matches!(gap.cause, GapCause::Stop | GapCause::Mixed));
            assert!(is_named, "epoch {epoch} was shown, and is neither sent nor part of a stop");
        }
    }
    all.iter().map(|received| received.changes.len()).sum()
}

impl Client<'_> {
    /// The twin has the same rows, in other vnodes.
    async fn rename_twin_to_by_zone(&mut self) {
        let [View { query, .. }, _, View { query: busiest, .. }, _] = VIEWS;
        let query = query.replace("max", if self.tables.shows_least { "min" } else { "max" });
        self.define(&format!("CREATE MATERIALIZED VIEW twin AS {query}")).await;
        self.define("ALTER MATERIALIZED VIEW by_zone RENAME TO former; ALTER MATERIALIZED VIEW twin RENAME TO by_zone")
            .await;
        self.swap_in(&format!("CREATE OR REPLACE MATERIALIZED VIEW busiest AS {busiest}"), |_| ()).await;
        self.define("DROP MATERIALIZED VIEW former").await;
    }
}

/// Returns once `last` is set, and the destination has that epoch. `sent` follows its progress.
pub(super) async fn read(
    world: &World,
    mut dice: Dice,
    sink: &Sink,
    last: &Cell<Option<Epoch>>,
    sent: &Cell<Epoch>,
) -> Received {
    let (mut received, is_slow, mut gave_up) = (Received::default(), dice.chance(0.3), false);
    let mut last_stormy = Instant::now();
    while last.get().is_none_or(|last| received.upto < last) {
        if world.is_stormy() {
            last_stormy = Instant::now();
        }
        let may_dawdle = last_stormy.elapsed() < SLOW_AFTER_STORM;
        let is_slow = is_slow && may_dawdle;
        let longest = if dice.chance(0.1) && may_dawdle { 20_000 } else { 500 };
        sleep(dice.millis(0..=longest)).await;
        let mut backlogs = Backlogs::new(&world.uplink(&mut dice), sink);
        let page_bytes = dice.pick(&[500, 5000, 1 << 20, 1 << 30]);
        // A tiny page of a spilled backlog has one vnode, and 4,096 round trips may take longer than a round has.
        if !gave_up {
            backlogs.page_bytes = page_bytes;
        }
        let upto = received.upto;
        let (delay, epochs) = if is_slow { (SLOW_SPAN, 1 << 32) } else { (Duration::ZERO, dice.within(1..1000)) };
        let round = async {
            let outstanding = backlogs.survey(upto, upto).await.expect("the backlog is whole");
            let (span, mut changes) =
                (outstanding.span(upto.next().max(outstanding.survey.began), epochs)?, BTreeMap::new());
            sleep(delay).await;
            let mut reader = backlogs.read(0, &outstanding, span);
            while let Some(piece) = reader.next().await.expect("the backlog is whole") {
                let of_span: &mut Changes = changes.entry(piece.span.upto).or_default();
                of_span.extend(piece.vnodes.iter().flat_map(|(_, rows)| Changes::read(rows)));
            }
            let (mut reader, mut merged) = (backlogs.read(0, &outstanding, span).merged(), Changes::default());
            while let Some(piece) = reader.next().await.expect("the backlog is whole") {
                merged.extend(piece.vnodes.iter().flat_map(|(_, rows)| Changes::read(rows)));
            }
            for changes in changes.values().chain([&merged]) {
                assert_eq!(changes.consolidate().iter().count(), changes.iter().count(), "{span:?} is not netted");
            }
            assert!(
                merged.consolidate() == Changes::net(changes.values().flat_map(Changes::iter)),
                "{span:?} differs when merged"
            );
            Some((span.upto, changes, outstanding.survey))
        };
        // A long span takes many round trips with any pages, and must not be given up again and again.
        let patience = if gave_up && !world.is_stormy() { Duration::MAX } else { PATIENCE + delay };
        let outcome = timeout(patience, round).await;
        gave_up = outcome.is_err();
        tracing::info!(sink = sink.views[0].name, %upto, backlogs.page_bytes, is_slow, gave_up, "READ");
        if let Ok(Some((upto, changes, survey))) = outcome {
            (received.began, received.upto) = (survey.began, upto);
            sent.set(upto);
            received.changes.extend(changes);
            received.gaps.extend(survey.gaps.into_iter().filter(|gap| gap.start <= upto).map(|gap| (gap.start, gap)));
        }
    }
    received
}

pub(super) fn judge(view: &View, received: &Received, timeline: &[(Epoch, Tables)], has_stops: bool) {
    let (mut held, mut has_begun, name) = (Changes::default(), false, view.name);
    for epoch in (received.began.0..=received.upto.0).map(Epoch) {
        let tables = &timeline.iter().rfind(|(since, _)| *since <= epoch).expect("a batch came first").1;
        if received.lacks(epoch) {
            assert!(!received.changes.contains_key(&epoch), "{name} was sent at epoch {epoch}, which is in a gap");
            let mut stops = received.gaps.values().filter(|gap| gap.contains(epoch) && gap.cause == GapCause::Stop);
            let saved_before_swap = |gap: &Gap| received.hurried_swaps.get(&gap.end?).copied();
            let may_be_stopped =
                has_stops || stops.any(|gap| saved_before_swap(gap).is_some_and(|saved| saved < epoch));
            assert!(
                may_be_stopped || !has_begun || is_in_error(view, tables),
                "{name} has a needless gap at epoch {epoch}: {:?}, with hurried swaps at {:?}",
                received.gaps,
                received.hurried_swaps
            );
            // A sink goes by the cause to name a gap, and to wait before it.
            let causes = Vec::from_iter(received.gaps.values().filter(|gap| gap.contains(epoch)).map(|gap| gap.cause));
            let mut builds =
                received.gaps.values().filter(|gap| gap.contains(epoch) && gap.cause == GapCause::Incomplete);
            assert!(
                !has_begun || builds.all(|gap| received.resumes.contains(&gap.start)),
                "{name} was not being built at epoch {epoch}"
            );
            assert!(
                !has_begun || is_in_error(view, tables) || !matches!(causes[..], [cause] if cause.is_error()),
                "{name} hides a stop at epoch {epoch}"
            );
            continue;
        }
        assert!(!is_in_error(view, tables), "{name} was sent at epoch {epoch}, where it is in error");
        has_begun = true;
        held = Changes::net(held.iter().chain(received.changes.get(&epoch).into_iter().flat_map(Changes::iter)));
        let encode = |row: Vec<i64>| {
            Codec::rows(&vec![Type::Int8; row.len()]).encode_values(&Vec::from_iter(row.into_iter().map(Value::Int)))
        };
        let expected = Vec::from_iter((view.answer)(tables).into_iter().map(encode));
        let expected = Changes::net(expected.iter().map(|row| (&row[..], 1)));
        assert!(held == expected, "the destination of {name} has wrong rows at epoch {epoch}");
    }
}
