//! Gets the rows of lookups from the workers: by a key or an index if there is one, and otherwise by a scan.
//!
//! Lookups that are made while others are under way wait, and then go together. So a crowd costs few questions, and any
//! number of lookups without an index share one scan, of which the gateway holds only a page from each worker at a time.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use freshet_live::{Arrangement, Probe, Query, Sifter, Unsifted};
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::{Failure, Found, OnError, Question, Reply, Source, ViewError};
use freshet_protocol::{Epoch, TeamId, Vnode};
use freshet_rows::Changes;
use freshet_rows::lookup::{Collected, Collector, Lookup, Sieve, Visible};
use freshet_uplink::{Contents, Unread};
use tokio::sync::oneshot;

use super::LiveQuery;
use super::memory::{Denied, QueryMemory};
use crate::catalogs::AccessPath;
use crate::{Delivery, Route, Shared, Version, compute, lock};

pub(super) const TOO_MANY_ROWS: &str = "it needs more rows than this gateway has memory for";

/// Of one relation. With more, each would have fewer lookups and the workers more questions.
const QUESTIONS_IN_FLIGHT_MAX: usize = 3;
const SCANS_IN_FLIGHT_MAX: usize = 2;
/// A busy worker answers one question an epoch, so this is all that a crowd gets of it. The worker bounds what it reads.
const LOOKUPS_A_QUESTION_MAX: usize = 4096;
/// A lookup that finds too many rows by one index tries so many in all, before it scans.
const PATHS_TRIED_MAX: usize = 2;
/// A live query that reads across an index and is postponed so often is in a crowd, for which one shared scan costs less.
const POSTPONEMENTS_MAX: usize = 32;
/// A page is sorted for the scans of one kind if there are at least this many.
const SORTING_SCANS_MIN: usize = 8;
/// The workers test the conditions of up to so many scans themselves, which costs less than sending all rows.
const SIEVED_SCANS_MAX: usize = 16;

/// What is read, and from which teams. Only requests that agree on all of it can share a question.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Place {
    source: Source,
    teams: Vec<TeamId>,
    on_error: OnError,
}

#[derive(Default)]
pub(super) struct Lookups {
    by_key: Queues<KeyRequest>,
    scans: Queues<ScanRequest>,
}

/// Each waiting request has a caller who waits, which bounds them.
struct Queues<R>(Mutex<HashMap<Place, Queue<R>>>);

struct Queue<R> {
    waiting: Vec<R>,
    /// The tasks that take requests from it. The last to find it empty removes it.
    servers: usize,
}

impl<R> Default for Queues<R> {
    fn default() -> Self {
        Queues(Mutex::default())
    }
}

impl<R> Queues<R> {
    /// Returns whether the caller must start another server.
    fn push(&self, place: &Place, request: R, servers_max: usize) -> bool {
        let mut queues = lock(&self.0);
        let queue = queues.entry(place.clone()).or_insert(Queue { waiting: Vec::new(), servers: 0 });
        queue.waiting.push(request);
        let needs_server = queue.servers < servers_max;
        queue.servers += usize::from(needs_server);
        needs_server
    }

    /// A server's next requests, as `pick` takes them from those that wait. After `None` the server must end.
    fn take(&self, place: &Place, pick: impl FnOnce(&mut Vec<R>) -> Vec<R>) -> Option<Vec<R>> {
        let mut queues = lock(&self.0);
        let queue = queues.get_mut(place).expect("it has a server");
        if !queue.waiting.is_empty() {
            return Some(pick(&mut queue.waiting));
        }
        queue.servers -= 1;
        if queue.servers == 0 {
            queues.remove(place);
        }
        None
    }
}

struct KeyRequest {
    at: Sealed,
    /// The source's route, if any later epoch will do. Were such a request to keep its epoch, a queue that is longer than
    /// the workers' memory of epochs would have all refused as too old and queued again, for ever.
    follows: Option<Route>,
    lookup: Bytes,
    /// Of its keys.
    vnodes: Vec<Vnode>,
    /// The epoch that was read, and each worker's part.
    reply: oneshot::Sender<(Epoch, Result<Vec<Found>, Unread>)>,
}

struct ScanRequest {
    least: Epoch,
    query: Arc<Query>,
    probe: Probe,
    sifter: Option<Sifter>,
    collector: Collector,
    memory: QueryMemory,
    reply: oneshot::Sender<(Epoch, Result<Collected, Unread>)>,
}

impl Delivery {
    /// A lookup's rows at an epoch at which the source is readable. `None` if they must be found by a scan, because no
    /// key or index helps or because they are too many.
    pub async fn look_up(
        &self,
        version: &Version,
        source: Source,
        wanted: (&Lookup, &Visible),
        at: Sealed,
    ) -> Option<Result<Collected, Unread>> {
        Some(self.0.look_up(version, source, wanted, at, None, OnError::Refuse).await?.1)
    }
}

impl Shared {
    /// With the source's route as `follows`, it may read a later epoch of the same catalog version.
    pub(super) async fn look_up(
        self: &Arc<Self>,
        version: &Version,
        source: Source,
        (lookup, visible): (&Lookup, &Visible),
        at: Sealed,
        follows: Option<&Route>,
        on_error: OnError,
    ) -> Option<(Epoch, Result<Collected, Unread>)> {
        let is_built =
            |path: &&AccessPath| path.stored_in == source || path.route.is_published_at(&at, &self.visible.borrow());
        let built = version.access_paths(source).iter().filter(is_built);
        let mut usable = Vec::from_iter(built.filter_map(|path| Some((path, visible.confine(lookup, &path.layout)?))));
        // A whole key finds one row, so nothing beats it.
        usable.sort_by_cached_key(|(path, asked)| {
            (path.stored_in == source, **asked == *lookup, path.layout.fitness(asked))
        });
        for (path, asked) in usable.iter().rev().take(PATHS_TRIED_MAX) {
            let found = self.look_up_by((source, path), (lookup, asked), &at, follows, on_error).await;
            if found.is_some() {
                return found;
            }
        }
        None
    }

    /// Sends the workers what is `asked` in place of the lookup.
    async fn look_up_by(
        self: &Arc<Self>,
        (source, best): (Source, &AccessPath),
        (lookup, asked): (&Lookup, &Lookup),
        at: &Sealed,
        follows: Option<&Route>,
        on_error: OnError,
    ) -> Option<(Epoch, Result<Collected, Unread>)> {
        let place = Place { source: best.stored_in, teams: best.route.teams().collect(), on_error };
        let encoded = Bytes::from(asked.encode());
        let vnodes = Vec::from_iter(best.layout.places(asked)?.iter().map(|place| place.vnode));
        let may_share_scan = follows.is_some() && best.layout.is_read_across(asked);
        let mut postponements_left = if may_share_scan { POSTPONEMENTS_MAX } else { usize::MAX };
        let (epoch, parts) = loop {
            let (reply, parts) = oneshot::channel();
            let request = KeyRequest {
                at: at.clone(),
                follows: follows.cloned(),
                lookup: encoded.clone(),
                vnodes: vnodes.clone(),
                reply,
            };
            if self.live.lookups.by_key.push(&place, request, QUESTIONS_IN_FLIGHT_MAX) {
                tokio::spawn(self.clone().serve_keys(place.clone()));
            }
            let (epoch, parts) = parts.await.unwrap_or((at.epoch, Err(Unread::TooOld)));
            match parts {
                Ok(parts) if parts.contains(&Found::TooMany) => return None,
                Ok(parts) if parts.contains(&Found::Postponed) => {
                    postponements_left = postponements_left.checked_sub(1)?;
                }
                Ok(parts) => break (epoch, parts),
                // The index was stopped or dropped, which says nothing of what it indexes.
                Err(Unread::Failed(_)) if best.stored_in != source => return None,
                Err(unread) => return Some((epoch, Err(unread))),
            }
        };
        let parts = parts.into_iter().map(|part| if let Found::Rows(rows) = part { Some(rows) } else { None });
        let parts: Vec<Bytes> = parts.collect::<Option<_>>()?;
        let mut collector = Collector::new(lookup.clone(), best.layout.rows.clone());
        let collect = compute(parts.iter().map(Bytes::len).sum(), move || {
            for (row, count) in parts.iter().flat_map(|part| Changes::read(part)) {
                collector.add(row, count);
            }
            collector.finish()
        });
        Some((epoch, Ok(collect.await)))
    }

    async fn serve_keys(self: Arc<Self>, place: Place) {
        let uplink = self.uplink.among(place.teams.clone());
        let of_one_epoch = |waiting: &mut Vec<KeyRequest>| {
            let visible = self.visible.borrow();
            for KeyRequest { at, follows, .. } in waiting.iter_mut().take(LOOKUPS_A_QUESTION_MAX) {
                let newest = follows.as_ref().and_then(|route| route.readable(&visible));
                *at = newest
                    .filter(|it| it.epoch > at.epoch && it.catalog.version == at.catalog.version)
                    .unwrap_or(at.clone());
            }
            let epoch = waiting[0].at.epoch;
            waiting.extract_if(.., |request| request.at.epoch == epoch).take(LOOKUPS_A_QUESTION_MAX).collect()
        };
        while let Some(requests) = self.live.lookups.by_key.take(&place, of_one_epoch) {
            let lookups = requests.iter().map(|request| request.lookup.clone()).collect();
            let question = Question::Lookups {
                source: place.source,
                epoch: requests[0].at.epoch,
                lookups,
                on_error: place.on_error,
            };
            let mut vnodes: Vec<Vnode> = requests.iter().flat_map(|request| &request.vnodes).copied().collect();
            vnodes.sort_unstable();
            vnodes.dedup();
            // A table is never in error, but somebody must say whether it is stopped.
            if vnodes.is_empty() || matches!(place.source, Source::View(_)) {
                vnodes.push(ViewError::VNODE);
            }
            let replies =
                uplink.ask_owners(vnodes.into(), question).await.answers.into_iter().map(|answer| answer.reply);
            let mut parts = gather(replies, requests.len()).map(Vec::into_iter);
            for request in requests {
                let own = parts.as_mut().map(|parts| parts.next().unwrap_or_default()).map_err(|unread| unread.clone());
                request.reply.send((request.at.epoch, own)).ok();
            }
        }
    }

    /// A lookup's rows at some epoch from `least` on, by reading all rows of the source.
    pub(super) async fn scan(
        self: &Arc<Self>,
        live: &LiveQuery,
        route: Route,
        lookup: &Lookup,
        least: Epoch,
        on_error: OnError,
    ) -> (Epoch, Result<Collected, Unread>) {
        let (source, query) = (live.definition().source, &live.query);
        let ((reply, found), place) = (oneshot::channel(), Place { source, teams: route.teams().collect(), on_error });
        let (probe, collector) = (query.probe(false), Collector::new(lookup.clone(), query.layout.clone()));
        let (sifter, memory) = (Sifter::of(query), live.memory());
        let request = ScanRequest { least, query: query.clone(), probe, sifter, collector, memory, reply };
        if self.live.lookups.scans.push(&place, request, SCANS_IN_FLIGHT_MAX) {
            tokio::spawn(self.clone().serve_scans(place));
        }
        found.await.unwrap_or((least, Err(Unread::TooOld)))
    }

    async fn serve_scans(self: Arc<Self>, place: Place) {
        let uplink = self.uplink.among(place.teams.clone());
        while let Some(mut requests) = self.live.lookups.scans.take(&place, std::mem::take) {
            let epoch = requests.iter().map(|request| request.least).max().expect("some wait");
            let (layout, lookups) = (&requests[0].query.layout, requests.iter().map(|it| &it.query.lookup));
            let is_sieved = requests.len() <= SIEVED_SCANS_MAX && requests.iter().all(|it| it.query.layout == *layout);
            let sieve = is_sieved.then(|| Sieve::for_any(lookups, layout)).flatten().map(|it| it.encode().into());
            let contents = uplink.contents(place.source, epoch).on_error(place.on_error).through(sieve);
            let outcome =
                scan_together(contents.up_to(self.memory.page_bytes_max()), place.source, epoch, &mut requests).await;
            let bytes = requests.iter().map(|request| request.collector.bytes()).sum();
            let reply = move || {
                for ScanRequest { collector, reply, .. } in requests {
                    reply.send((epoch, outcome.clone().map(|()| collector.finish()))).ok();
                }
            };
            compute(bytes, reply).await;
        }
    }
}

/// For each of so many lookups, the workers' parts.
fn gather(replies: impl Iterator<Item = Reply>, lookups: usize) -> Result<Vec<Vec<Found>>, Unread> {
    let (mut parts, mut is_too_old) = (vec![Vec::new(); lookups], false);
    for reply in replies {
        match reply {
            Reply::Lookups(found) => {
                for (position, found) in found {
                    parts.get_mut(position as usize).ok_or(Unread::TooOld)?.push(found);
                }
            }
            Reply::Contents { failure: Some(failure), .. } if !failure.is_elsewhere() => {
                return Err(Unread::Failed(failure));
            }
            Reply::InError(error) => return Err(Unread::InError(error)),
            _ => is_too_old = true,
        }
    }
    if is_too_old { Err(Unread::TooOld) } else { Ok(parts) }
}

/// Requests that outgrow their memory are answered and removed on the way.
async fn scan_together(
    mut contents: Contents,
    source: Source,
    epoch: Epoch,
    requests: &mut Vec<ScanRequest>,
) -> Result<(), Unread> {
    while let Some(pages) = contents.next().await? {
        let (mut taken, bytes) = (std::mem::take(requests), pages.iter().map(Bytes::len).sum::<usize>());
        let has_expressions = taken.iter().any(|request| request.sifter.is_some());
        let work = if has_expressions { usize::MAX } else { bytes.saturating_mul(taken.len()) };
        let collected = compute(work, move || {
            for page in &pages {
                collect_page(page, &mut taken);
            }
            taken
        });
        for mut request in collected.await {
            // The others would have to wait with one that is too costly.
            match request.memory.resize(request.collector.bytes(), Duration::ZERO).await {
                Ok(()) => requests.push(request),
                // It reads a later epoch.
                Err(Denied::Crowded) => _ = request.reply.send((epoch, Err(Unread::TooOld))),
                Err(Denied::TooCostly) => {
                    let view = source.changes_id().expect("a live query reads no late rows");
                    let failure =
                        Failure::stopped(view, "query_too_costly", &format!("a live query was ended: {TOO_MANY_ROWS}"));
                    request.reply.send((epoch, Err(Unread::Failed(failure)))).ok();
                }
            }
        }
        // One that needs no rows only wanted to know whether the view is in error, which the first pages tell.
        if requests.iter().all(|request| request.query.needs_no_rows()) {
            break;
        }
    }
    Ok(())
}

fn collect_page(page: &Bytes, requests: &mut [ScanRequest]) {
    let mut kinds = HashMap::<_, (usize, &Query)>::default();
    for request in requests.iter() {
        if let Some(key) = request.probe.key() {
            kinds.entry(key).or_insert((0, &request.query)).0 += 1;
        }
    }
    let shared = kinds.into_iter().filter(|(_, (count, _))| *count >= SORTING_SCANS_MIN);
    let arrangements: HashMap<_, _> =
        shared.map(|(key, (_, query))| (key.clone(), Arrangement::new(page.clone(), &query.layout, key))).collect();
    let mut whole_page = Unsifted::from(&page[..]);
    for ScanRequest { query, probe, sifter, collector, .. } in requests {
        let rows = (&page[..], probe.key().and_then(|key| arrangements.get(key)));
        let select = |keep: &mut dyn FnMut(&[u8], i64)| {
            query.pass_visible(|offer| probe.select((&query.lookup, &query.layout), None, rows, offer), keep);
        };
        let mut keep = |row: &[u8], count| _ = collector.add(row, count);
        match sifter {
            None => select(&mut keep),
            Some(sifter) if query.lookup.conditions.is_empty() && !query.finds_hidden_rows() => {
                sifter.sift(&mut whole_page, keep);
            }
            Some(sifter) => {
                let mut selected = Changes::default();
                select(&mut |row, count| selected.push(row, count));
                sifter.sift(&mut selected.as_bytes().into(), keep);
            }
        }
    }
}
