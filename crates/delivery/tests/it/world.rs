//! A cluster as a gateway hears it, which knows every view at every epoch and misbehaves on request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use freshet_delivery::Delivery;
use freshet_limits::Budget;
use freshet_net::{Clock, Event, Network, Transport};
use freshet_plan::{Catalog, Column, Materialized, Op, Plan, Relation, Type, Value, View};
use freshet_protocol::gateway::{Notice, Request, Sealed, Verdict};
use freshet_protocol::results::{Answer, Change, ChangeSize, Failure, Query, Question, Reply, Source};
use freshet_protocol::status::Status;
use freshet_protocol::*;
use freshet_rows::{Changes, Codec, Partitioner};
use freshet_store::{Block, LeaderHint, Store};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

pub const VIEWS: u32 = 8;
pub const EPOCH_INTERVAL: Duration = Duration::from_millis(100);
pub const MESSAGE_RATE: u32 = 10_000;
/// In epochs. View 0 is over its budget, and keeps less.
pub const RETENTION: u64 = 600;
const RETENTION_OF_VIEW_0: u64 = 200;
/// How far back contents can be read.
const READABLE: u64 = 20;
const CHANGES_A_PAGE: usize = 4;
const WORKERS: i64 = 3;
const KEYS: i64 = 30;
const TYPES: [Type; 2] = [Type::Int8; 2];

/// Each view has a key and a value.
pub type Rows = BTreeMap<i64, i64>;

pub struct World {
    /// By epoch, then by view.
    pub history: Vec<Vec<Rows>>,
    /// Epochs are sealed, but the workers finish none.
    pub stalled: bool,
    /// The workers answer no question for now.
    pub is_silent: bool,
    /// What the status says of the team.
    pub state: status::ClusterState,
    /// The share of questions that are lost, refused, or answered by closing the connection.
    pub mishaps: f64,
    /// The workers leave these views out of their answers, so that their changes must be read in pages.
    pub large_views: Vec<ViewId>,
    /// Questions for a page of changes get no answer.
    pub loses_pages: bool,
    /// The size that the workers report for each change that they leave out, in place of the real one.
    pub claimed_change_bytes: Option<u64>,
    /// A page of a view's rows comes only once so many more epochs are done.
    pub page_delay_epochs: u64,
    /// The workers report this for its view, in place of its changes.
    pub failure: Option<Failure>,
    /// The coordinator does not answer the gateway's requests.
    pub ignores_requests: bool,
    /// The next epoch adds a thousand rows to this view.
    pub growing_view: Option<ViewId>,
    pub questions: usize,
    /// The gateway's, once it has connected.
    pub uplink: Option<freshet_uplink::Uplink>,
    /// The changes that the workers were asked to keep.
    reserved: Mutex<BTreeSet<(ViewId, Epoch)>>,
    random: SmallRng,
    clock: Clock,
    catalog: CatalogRef,
    redefined: CatalogRef,
    done: Epoch,
    generation: Generation,
    waiting: Vec<(Peer, Query)>,
    events: mpsc::UnboundedSender<Event>,
}

#[derive(Clone)]
pub struct Handle(Arc<Mutex<World>>);

struct Wire(Handle, mpsc::UnboundedReceiver<Event>);

impl Handle {
    pub fn world(&self) -> MutexGuard<'_, World> {
        self.0.lock().unwrap()
    }
}

pub async fn start(seed: u64) -> (Handle, Delivery) {
    start_with_memory(seed, Budget::new(1 << 30)).await
}

pub async fn start_with_memory(seed: u64, memory: Budget) -> (Handle, Delivery) {
    let store = Store::over(Arc::new(object_store::memory::InMemory::new()), seed);
    store.set_leader(&LeaderHint { term: Term(1), name: "c".into(), address: "c".into(), nonce: 0 }).await;
    let mut object = store.object(Kind::Catalog, Epoch(0));
    let extent = Some(object.push(Block::pack(&catalog().encode())));
    let redefined = (0..VIEWS).map(|id| (Relation::View(ViewId(id)), CatalogVersion(2))).collect();
    let redefined = Catalog { version: CatalogVersion(2), redefined, ..catalog() };
    let redefined = Some(object.push(Block::pack(&redefined.encode())));
    store.put(object).await;

    let ((events, inbox), clock) =
        (mpsc::unbounded_channel(), Clock::Simulated { origin: Timestamp(0), at: Instant::now() });
    let handle = Handle(Arc::new(Mutex::new(World {
        history: vec![vec![Rows::new(); VIEWS as usize]],
        stalled: false,
        is_silent: false,
        state: Default::default(),
        mishaps: 0.0,
        large_views: Vec::new(),
        loses_pages: false,
        claimed_change_bytes: None,
        page_delay_epochs: 0,
        failure: None,
        ignores_requests: false,
        growing_view: None,
        questions: 0,
        uplink: None,
        reserved: Mutex::default(),
        random: SmallRng::seed_from_u64(seed),
        clock,
        catalog: CatalogRef { version: CatalogVersion(1), extent, since: Epoch(1) },
        redefined: CatalogRef { version: CatalogVersion(2), extent: redefined, since: Epoch(1) },
        done: Epoch(0),
        generation: Generation(0),
        waiting: Vec::new(),
        events,
    })));
    let (uplink, linking) =
        freshet_uplink::connect("g".into(), store, Network::over(Wire(handle.clone(), inbox)), clock);
    handle.world().uplink = Some(uplink.clone());
    let (delivery, delivering) = freshet_delivery::start(uplink, MESSAGE_RATE.try_into().unwrap(), memory);
    let sealer = handle.clone();
    tokio::spawn(linking);
    tokio::spawn(delivering);
    sleep(EPOCH_INTERVAL).await;
    handle.world().next_generation();
    tokio::spawn(async move {
        loop {
            sealer.world().seal();
            sleep(EPOCH_INTERVAL).await;
        }
    });
    (handle, delivery)
}

fn catalog() -> Catalog {
    let view = |id| View {
        definition: Default::default(),
        name: format!("v{id}"),
        sql: String::new(),
        columns: ["key", "value"].map(|name| Column { name: name.into(), ty: Type::Int8 }).into(),
        reads: Vec::new(),
        created: CatalogVersion(1),
        index: None,
        materialized: Some(Materialized {
            placement: freshet_plan::Placement::BY_HASH,
            pools: Vec::new(),
            plan: Plan { op: Op::Values(Vec::new()), inputs: Vec::new(), types: TYPES.into() }.into(),
            key: (id % 2 == 0).then(|| vec![0]),
        }),
    };
    Catalog {
        version: CatalogVersion(1),
        views: (0..VIEWS).map(|id| (ViewId(id), view(id))).collect(),
        ..Catalog::default()
    }
}

impl World {
    pub fn next_generation(&mut self) {
        self.generation = self.generation.next();
        let addresses = (0..WORKERS).map(|worker| worker.to_string().into()).collect();
        self.notify(Notice::Members { replica: Default::default(), generation: self.generation, addresses });
    }

    /// From the next epoch on, the catalog is one in which every view has been defined anew.
    pub fn redefine(&mut self) {
        self.catalog = CatalogRef { since: Epoch(self.history.len() as u64), ..self.redefined };
    }

    /// View `v` changes in about one epoch of `v + 1`, and often back to what it was.
    fn seal(&mut self) {
        let (epoch, mut views) = (Epoch(self.history.len() as u64), self.history.last().unwrap().clone());
        for (view, rows) in (1..).zip(&mut views) {
            if self.random.random_ratio(1, view) {
                let (key, value) = (self.random.random_range(0..KEYS), self.random.random_range(0..4));
                _ = if value == 0 { rows.remove(&key) } else { rows.insert(key, value) };
            }
        }
        if let Some(view) = self.growing_view.take() {
            views[view.0 as usize].extend((-1000..0).map(|key| (key, 1)));
        }
        self.history.push(views);
        self.done = if self.stalled { self.done } else { epoch };
        let sealed = Sealed { epoch, time: self.clock.now(), catalog: self.catalog, ..Sealed::default() };
        self.notify(Notice::Sealed(vec![sealed]));
        let teams = vec![status::TeamStatus { computed_epoch: self.done, state: self.state, ..Default::default() }];
        self.notify(Notice::Status(
            Status { sealed_epoch: epoch, computed_epoch: self.done, teams, ..Status::default() }.into(),
        ));
        std::mem::take(&mut self.waiting).into_iter().for_each(|(worker, query)| self.consider(worker, query));
    }

    fn notify(&self, notice: Notice) {
        self.events.send(Event::Message(Peer::Dialed("c".into()), Message::Notice(Term(1), notice))).ok();
    }

    fn consider(&mut self, peer: Peer, query: Query) {
        if self.is_silent {
            return self.waiting.push((peer, query));
        }
        let delay = if matches!(query.question, Question::Contents { .. }) { self.page_delay_epochs } else { 0 };
        if query.question.epoch().0 + delay > self.done.0 {
            return self.waiting.push((peer, query));
        }
        if self.loses_pages && matches!(query.question, Question::ChangesPage { .. }) {
            return;
        }
        let reply = match self.random.random_bool(self.mishaps).then(|| self.random.random_range(0..9)) {
            Some(0) => return,
            Some(1..5) => return drop(self.events.send(Event::Closed(peer))),
            None if query.generation == self.generation => self.reply(&peer, &query),
            _ => Reply::Superseded,
        };
        self.events.send(Event::Message(peer, Message::Answer(Answer { id: query.id, done: self.done, reply }))).ok();
    }

    /// Keys move between workers with each generation, and every third view's contents come in two pages.
    fn reply(&self, peer: &Peer, query: &Query) -> Reply {
        let codec = Codec::keys(&TYPES[..1]);
        let partitioner = Partitioner::new(freshet_plan::Placement::BY_HASH, codec.fields());
        let vnode = |key: i64| partitioner.vnode(&codec.encode_values(&[Value::Int(key)]));
        let owner = |key: i64| {
            Peer::Dialed((i64::from(vnode(key).0) + query.generation.0 as i64).rem_euclid(WORKERS).to_string().into())
        };
        let rows = |view: ViewId, epoch: u64, count: i64| {
            let owned = self.history[epoch as usize][view.0 as usize].iter().filter(|(key, _)| owner(**key) == *peer);
            owned.map(move |(key, value)| {
                (*key, Codec::rows(&TYPES).encode_values(&[Value::Int(*key), Value::Int(*value)]), count)
            })
        };
        let net = |rows: Vec<(i64, Vec<u8>, i64)>| {
            Changes::net(rows.iter().map(|(_, row, count)| (&row[..], *count))).into_bytes()
        };
        let is_retained = |views: &ViewSet, after: Epoch| {
            let retention = if views.contains(ViewId(0)) { RETENTION_OF_VIEW_0 } else { RETENTION };
            views.is_empty() || after.0 + retention >= self.done.0
        };
        let changes = |views: &ViewSet, after: Epoch, upto: Epoch| {
            let is_reserved = |view| upto == after.next() && self.reserved.lock().unwrap().contains(&(view, upto));
            if !is_retained(views, after) && !views.iter().all(is_reserved) {
                return None;
            }
            let asked = (after.0 + 1..=upto.0).flat_map(|epoch| views.iter().map(move |view| (epoch, view)));
            let changed = |(epoch, view): &(u64, ViewId)| {
                self.history[*epoch as usize][view.0 as usize] != self.history[*epoch as usize - 1][view.0 as usize]
            };
            let change = |(epoch, view)| Change {
                epoch: Epoch(epoch),
                view,
                rows: net(rows(view, epoch - 1, -1).chain(rows(view, epoch, 1)).collect()),
            };
            Some(asked.filter(changed).map(change).filter(|change| !change.rows.is_empty()).collect::<Vec<_>>())
        };
        match &query.question {
            Question::Changes { views, after, upto, bytes_max } => {
                let Some(changes) = changes(views, *after, *upto) else { return Reply::TooOld };
                let fits = |change: &Change| *bytes_max > 0 && !self.large_views.contains(&change.view);
                let (changes, left_out): (Vec<_>, Vec<_>) = changes.into_iter().partition(fits);
                let size = |Change { epoch, view, rows }| ChangeSize {
                    epoch,
                    view,
                    bytes: self.claimed_change_bytes.unwrap_or(rows.len() as u64),
                };
                let left_out = left_out.into_iter().map(size).collect();
                let failures = self.failure.iter().filter(|failure| views.contains(failure.view)).cloned().collect();
                Reply::Changes { changes, failures, errors: Vec::new(), left_out }
            }
            &Question::ChangesPage { view, after, upto, from, .. } => {
                let Some(all) = changes(&[view].into_iter().collect(), after, upto) else { return Reply::TooOld };
                let (from, end) = (from as usize, from as usize + CHANGES_A_PAGE);
                Reply::ChangesPage {
                    changes: all[from..end.min(all.len())].into(),
                    next: (end < all.len()).then_some(end as u64),
                }
            }
            Question::Contents { source: Source::View(view), epoch, from, .. } if epoch.0 + READABLE >= self.done.0 => {
                let cut = if view.0 % 3 == 0 { VNODES / 2 } else { VNODES };
                let page =
                    rows(*view, epoch.0, 1).filter(|(key, ..)| (vnode(*key).index() < cut) == (*from == Vnode(0)));
                Reply::Contents {
                    rows: net(page.collect()),
                    next: (*from == Vnode(0) && cut < VNODES).then_some(Vnode(1)),
                    failure: None,
                }
            }
            Question::SmallViews { views, epoch } if epoch.0 + READABLE >= self.done.0 => {
                Reply::small_views(views, *epoch, |page| self.reply(peer, &Query { question: page.clone(), ..*query }))
            }
            &Question::KeepChanges { view, epoch } => {
                let reserved = &mut self.reserved.lock().unwrap();
                let is_kept =
                    reserved.contains(&(view, epoch)) || is_retained(&[view].into_iter().collect(), Epoch(epoch.0 - 1));
                reserved.extend(is_kept.then_some((view, epoch)));
                if is_kept { Reply::Kept } else { Reply::TooOld }
            }
            Question::Keep { epoch } if epoch.0 + READABLE >= self.done.0 => Reply::Kept,
            _ => Reply::TooOld,
        }
    }
}

impl Transport for Wire {
    fn send(&mut self, peer: &Peer, message: Message) {
        let mut world = self.0.world();
        match message {
            Message::Query(query) => {
                world.questions += 1;
                world.consider(peer.clone(), query);
            }
            Message::Request(Request::Sync(ticket)) if !world.ignores_requests => {
                world.notify(Notice::Verdicts(vec![(ticket, Verdict::Applied(world.done))]));
            }
            _ => {}
        }
    }

    fn close(&mut self, peer: &Peer) {
        self.0.world().waiting.retain(|(worker, _)| worker != peer);
    }

    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Event> {
        self.1.poll_recv(cx).map(|event| event.expect("the world outlives its wire"))
    }
}
