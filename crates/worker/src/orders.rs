//! What the coordinator's orders do to a worker.

use freshet_protocol::control::{Assignment, Order, Report};
use freshet_protocol::engine::Layout;
use freshet_protocol::step::{Part, Step};
use freshet_protocol::trace::Activity;
use freshet_protocol::{CatalogVersion, Extent, Peer, Rank, VNODES};
use futures::FutureExt;
use tokio::time::Instant;

use crate::jobs::Chore;
use crate::loader::Loader;
use crate::member::{Io, Member};
use crate::node::Worker;

impl Worker {
    pub(crate) fn obey(&mut self, order: Order) {
        match (order, &mut self.member) {
            (Order::Enroll(opened), _) => {
                if self.replica_opened.replace(opened).is_some_and(|before| before != opened) {
                    self.rest();
                }
            }
            (Order::Start(assignment), _) if assignment.generation > self.generation => self.start(*assignment),
            (Order::Start(assignment), _) => assignment.part.into_iter().for_each(|part| self.commit(part)),
            (Order::Rest, Some(_)) => self.rest(),
            (Order::Run(work), Some(member)) => member.pipeline.push([Part::whole(*work)]),
            (Order::RunInParts(parts), Some(member)) => member.pipeline.push(parts),
            (Order::ReadAhead(epoch, slices), Some(member)) => member.read_ahead(&self.store, epoch, slices),
            (Order::Save(save), Some(member)) if member.takes_save(save.step) => {
                let turn =
                    save.spread * u32::from(member.assignment.me.0) / member.assignment.topology.hub_of.len() as u32;
                (member.save_ordered, member.save_pending) = (save.step, Some(save));
                member.upload_turn = Instant::now() + turn;
                self.give_up_part();
            }
            (Order::Committed(part), _) => {
                self.compute.beware(false);
                self.commit(part);
            }
            (Order::Beware, _) => self.compute.beware(true),
            (Order::Host(hosting), _) => {
                // Preloads that are called off stop reading at once, since a recovery may need the store.
                if hosting.preloads.indexes.is_empty() && self.hosting.take().is_some() {
                    self.loader = None;
                }
                self.to_host = Some(hosting);
            }
            (Order::Trace(epoch, age), _) => {
                self.reports.push(Report::Timeline(epoch, self.timeline.report(epoch, age)))
            }
            (Order::Inherit(inheritance), _) => self.copies.order(inheritance),
            (Order::Arrange(groups), _) => self.arrangement.regroup(&groups),
            (Order::Drain, _) => self.config.process.drain(),
            (Order::Serve(replicas), _) => self.config.process.want(replicas),
            (Order::Restart, _) => _ = self.lost_since.get_or_insert_with(Instant::now),
            (Order::Spill(parts), _) => self.spill_ordered = Some((Instant::now(), parts)),
            (Order::Exit, _) => self.exit = true,
            (Order::Tick { stamp, .. }, _) => self.leader_tick = Some((stamp, Instant::now())),
            (Order::Rest | Order::Run(_) | Order::RunInParts(_) | Order::ReadAhead(..) | Order::Save(_), _) => {}
        }
    }

    /// A leader that orders a later checkpoint will never log the earlier one. In a full store, the later one may fit only
    /// without the earlier one's objects, which the collector must spare until then. So we delete them.
    fn give_up_part(&mut self) {
        let Some(member) = &mut self.member else { return };
        let mut objects = member.draft.take().map(|draft| draft.objects()).unwrap_or_default();
        // An earlier upload may be waiting for room in the store, and so may a merge of what has been dropped.
        if let Some((.., upload)) = member.uploading.take() {
            upload.abort();
            let merging = member.merging.take_if(|merging| merging.changes.is_empty());
            objects.extend(merging.into_iter().flat_map(|merging| merging.draft.objects()));
        }
        self.holdings.withdraw(&objects);
        if !objects.is_empty() {
            let (store, paths) = (self.store.clone(), objects.iter().map(ToString::to_string).collect());
            member.io.push(async move { store.delete(paths).await }.map(|()| Io::Superseded).boxed());
        }
    }

    fn commit(&mut self, part: Extent) {
        if let Some(member) = &mut self.member {
            member.draft.take_if(|draft| draft.objects().contains(&part.object));
        }
        if let (Some(step), Some(member)) = (self.holdings.commit(part), &mut self.member) {
            member.committed(step);
        }
    }

    fn start(&mut self, assignment: Assignment) {
        let Assignment { generation, me, built, .. } = assignment;
        let members = assignment.topology.hub_of.len();
        tracing::info!(%generation, members, checkpoint = %assignment.checkpoint.step, "starting a generation");
        let layout = Layout {
            me,
            members,
            owners: assignment.owners.clone(),
            checkpoint: assignment.checkpoint.step,
            stopped_since: assignment.stopped_since.clone(),
            stopped: assignment.stopped.clone(),
            stopped_tables: assignment.stopped_tables.clone(),
            is_frugal: assignment.is_frugal,
            forked_for: assignment.forked_for.clone(),
            built,
        };
        if members == 1 {
            self.drop_copies();
        }
        self.cache_orders.keep_mirroring(self.holdings.runs_given_up(&assignment));
        self.chores = [Chore::Restart(layout, self.holdings.start(&assignment, self.copies.are_kept()))].into();
        self.copies.restart(&self.holdings);
        let mut member = Member::new(assignment, self.member.as_ref(), self.config.exchange, &self.store);
        self.early.retain(|(_, envelope)| envelope.generation >= generation);
        let (due, later) = self.early.drain(..).partition(|(_, envelope)| envelope.generation == generation);
        self.early = later;
        due.into_iter().for_each(|(way, envelope)| member.receive(way, envelope));
        (self.generation, self.arrangement) = (generation, Default::default());
        let loader = self
            .loader
            .take()
            .map(|loader| loader.redirect(self.shelf.clone(), &member.assignment.checkpoint, &self.holdings));
        self.replace_member(Some(member));
        self.loader = loader;
    }

    fn rest(&mut self) {
        tracing::info!("no longer a member");
        self.holdings.clear();
        self.drop_copies();
        self.chores = [Chore::empty_engine()].into();
        self.replace_member(None);
    }

    fn replace_member(&mut self, member: Option<Member>) {
        // A restart of the engine is the next chore, and a stage of the old generation must not keep it waiting.
        self.compute.interrupt();
        let before = std::mem::replace(&mut self.member, member);
        for contact in before.iter().flat_map(|before| before.peers.contacts()) {
            // A connection that outlived its process, or a cut, would fail the next generation that uses it.
            if !self.member.iter().flat_map(|member| member.peers.contacts()).any(|kept| kept == contact) {
                self.network.close(&Peer::Dialed(contact.address.clone()));
            }
        }
        for address in self.courier.take_dialed() {
            if !before.iter().flat_map(|before| before.peers.contacts()).any(|contact| contact.address == address) {
                self.network.close(&Peer::Dialed(address));
            }
        }
        (self.loader, self.to_host, self.hosting) = (None, None, None);
        self.no_loading_until = Instant::now();
    }

    /// Owned vnodes come first. A round of preloading is finished before the next begins, or a slow store would see none end.
    pub(crate) fn direct_loader(&mut self) {
        let has_caught_up = self.job.is_none() && self.member.as_ref().is_none_or(Member::engine_has_catalog);
        if has_caught_up && self.loader.take_if(|loader| loader.is_done()).is_some() {
            match (self.hosting.take(), &mut self.member) {
                (Some(round), member) => {
                    self.vitals.problem.take_if(|_| member.is_none());
                    self.preloads_loaded(round);
                }
                (None, Some(member)) if !self.holdings.are_owned_at(&member.assignment.checkpoint) => {
                    self.discard_state("some of this worker's vnodes have not been loaded".into());
                }
                (None, Some(member)) => {
                    tracing::info!(took = ?member.began.elapsed(), "stepped back and loaded");
                    self.timeline.note(Activity::Restore, member.began);
                    member.begin_running(Instant::now());
                }
                (None, None) => unreachable!("only a member loads vnodes of its own"),
            }
        }
        self.direct_cache();
        if self.loader.is_some() || Instant::now() < self.no_loading_until {
            return;
        }
        let (holdings, budget) = (&self.holdings, self.config.memory_budget);
        self.loader = match &self.member {
            Some(member) if member.fault.is_some() && !member.engine_has_catalog() => None,
            // The store is read while the engine is still stepping back.
            Some(member) if !member.is_running() => {
                Some(Loader::new(self.shelf.clone(), &member.assignment.checkpoint, holdings, budget))
            }
            _ => self.to_host.take().map(|hosting| {
                self.hosting = Some(hosting.round);
                self.copies.interrupt();
                self.copies.hosted = hosting.preloads.indexes.iter().flat_map(|(_, vnodes)| vnodes).copied().collect();
                Loader::of_preloads(self.shelf.clone(), hosting.preloads, &self.copies.loaded, holdings, budget)
            }),
        };
    }
}

impl Chore {
    /// Restarts the engine as one that owns nothing, as a joiner's is while it hosts its future vnodes.
    pub(crate) fn empty_engine() -> Chore {
        let layout = Layout {
            me: Rank(1),
            members: 2,
            owners: vec![Rank(0); VNODES].into(),
            checkpoint: Step::default(),
            stopped_since: Default::default(),
            stopped: Vec::new(),
            stopped_tables: Vec::new(),
            is_frugal: false,
            forked_for: Vec::new(),
            built: CatalogVersion(0),
        };
        Chore::Restart(layout, Vec::new())
    }
}
