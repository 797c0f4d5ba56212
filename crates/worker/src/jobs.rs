//! Chooses the engine's next job, and acts on its outcome.
//!
//! In order of urgency: adopting sorted runs, and chores, which are short or must come first; changes that a gateway waits for; a checkpoint,
//! which a move or a later recovery waits for; epochs; and only then snapshots and preloaded vnodes, which get a turn at least
//! once an epoch so that a saturated worker still serves them. Most lookups need no job, since another thread answers them.
//!
//! Whole vnodes are copied for a checkpoint while no stage can run, unless that falls behind [`COPYING_TIME_MAX`].

use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::control::{Fault, Report, SaveOrder};
use freshet_protocol::engine::{Engine, Halt, Layout, Meter, Next};
use freshet_protocol::results::{Answer, Query, Question, Reply};
use freshet_protocol::runs::{Capture, RunJob};
use freshet_protocol::step::Step;
use freshet_protocol::trace::{Activity, Hotspot, VnodeLoad};
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Generation, Message, Peer, Stage, ViewId, Vnode};
use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::checkpoint::{Captured, Capturing, Destination, Save};
use crate::member::{Io, Member, Phase};
use crate::node::Worker;
use crate::spilling::Merging;
use crate::stages;

/// A worker that is short of memory keeps the epochs before its last checkpoint readable only for this long.
const PRESSED_READ_WINDOW: Duration = Duration::from_millis(150);
/// Memory counts as full from this share of the budget on, which is a little before producers are held back.
const FULL_PERCENT: u64 = 85;
/// Unless memory is short, an epoch pauses for a checkpoint only after so many times as long as the last pause.
const WORK_PER_PAUSE: u32 = 4;
/// A pause takes several round trips to the store, so none is asked for to free less memory than a step takes anyway.
const PAUSE_BYTES_MIN: u64 = 4 << 20;
/// An epoch also pauses once its journals have this many bytes, and one part in so many of the budget.
const JOURNAL_BYTES_MIN: u64 = 12 << 20;
const JOURNAL_SHARE: u64 = 8;
/// A worker that is never idle loads this many parcels of copies after each epoch, which is about what a busy owner changes in a second.
const COPIES_PARCELS_AN_EPOCH: usize = 4;
/// Tails call for a checkpoint once they take one part in so many of the budget, or of the store's room. Batches go on taking that
/// room while the checkpoint is written.
const TAILS_SHARE: u64 = 10;
/// The first of them waits for the last.
const ANSWERS_A_JOB_MAX: usize = 16;
/// A worker that is never idle spreads the portions of a save over this time. A crash would replay that much more.
const COPYING_TIME_MAX: Duration = Duration::from_secs(1);

/// A save between two of its portions.
pub struct Saving {
    capturing: Capturing,
    order: SaveOrder,
    /// From then on, the next portion comes before any stage.
    due: Instant,
}

impl Saving {
    fn outcome(progress: ControlFlow<Captured, Capturing>, order: SaveOrder, was_due: Instant) -> Outcome {
        let due = was_due + COPYING_TIME_MAX / Capture::PORTIONS;
        match progress {
            ControlFlow::Continue(capturing) => Outcome::Saving(Saving { capturing, order, due }),
            ControlFlow::Break(captured) => Outcome::Captured(captured),
        }
    }
}

/// A chore waits in a queue, so none may change which vnodes the engine holds, but for a restart. That replaces the queue.
pub(crate) enum Chore {
    Restart(Layout, Vec<Vnode>),
    /// An epoch has finished. Screens wait for its changes, so the gateways get those before any other chore is done.
    Answers,
    Meter,
    Loads,
    /// An epoch that could not be read, with its catalog.
    Trim(Box<Work>, Bytes),
    /// An epoch has finished, so background work gets a turn.
    Background,
    /// So do copies. There is always more to do for those, so they must not take the turn of a snapshot.
    Copies,
}

/// A worker that stays obeys a [`freshet_protocol::control::Order::Spill`] for this long, unless it is repeated.
const SPILL_FOR: Duration = Duration::from_secs(3);

pub(crate) enum Outcome {
    Done(Result<(), Halt>),
    Metered(Meter),
    Loads(Vec<VnodeLoad>),
    Trimmed(Box<Work>),
    Ran(Epoch, Stage, Result<Next, Halt>),
    Relaying(crate::relaying::Changes),
    Saving(Saving),
    Captured(Captured),
    /// With the merges that are due.
    Adopted(Vec<RunJob>),
    Answered(Vec<(Peer, Epoch, Answer)>),
}

/// What the engine gives back for a job.
pub(crate) struct Finished {
    pub outcome: Outcome,
    pub hotspot: Option<Hotspot>,
}

pub(crate) type Task = Box<dyn FnOnce(&mut dyn Engine) -> Outcome + Send>;

fn task(task: impl FnOnce(&mut dyn Engine) -> Outcome + Send + 'static) -> Option<Task> {
    Some(Box::new(task))
}

impl Worker {
    pub(crate) fn start_job(&mut self) {
        let task = (self.adopt())
            .or_else(|| self.chore())
            .or_else(|| self.answer(true))
            .or_else(|| self.relay())
            .or_else(|| self.save())
            .or_else(|| self.continue_save(false))
            .or_else(|| self.compute_stage())
            .or_else(|| self.stages.is_empty().then(|| self.continue_save(true).or_else(|| self.background()))?);
        let Some(task) = task else { return };
        let (sender, outcome) = oneshot::channel();
        self.job = Some((self.generation, outcome));
        self.job_began = Instant::now();
        self.compute.submit(Box::new(move |engine| {
            let outcome = task(engine);
            _ = sender.send(Finished { outcome, hotspot: engine.take_hotspot() });
        }));
    }

    pub(crate) fn finished(&mut self, generation: Generation, began: Instant, Finished { outcome, hotspot }: Finished) {
        let activity = match &outcome {
            Outcome::Ran(epoch, stage, _) => Activity::Stage(*epoch, *stage, hotspot),
            Outcome::Relaying(_) | Outcome::Saving(_) | Outcome::Captured(_) | Outcome::Adopted(_) => {
                Activity::Checkpoint
            }
            Outcome::Answered(_) => Activity::Answer,
            Outcome::Done(_) => Activity::Load,
            Outcome::Metered(_) | Outcome::Loads(_) | Outcome::Trimmed(_) => Activity::Housekeeping,
        };
        self.timeline.note(activity, began);
        self.computed(generation, outcome);
    }

    fn chore(&mut self) -> Option<Task> {
        let is_resting = self.member.is_none();
        match self.chores.pop_front() {
            Some(Chore::Restart(layout, keep)) => task(move |engine| {
                engine.restart(layout, &keep);
                // A seat that rests has no use for the catalog, which is large.
                Outcome::Done(if is_resting { engine.set_catalog(Bytes::new()) } else { Ok(()) })
            }),
            Some(Chore::Meter) => {
                let forget = self.forgettable();
                self.spill_ordered.take_if(|(when, _)| !self.progress.draining && when.elapsed() > SPILL_FOR);
                let parts = self.spill_ordered.map(|(_, parts)| parts);
                let (share, copies) = (self.claim_memory(), self.copies.in_engine());
                task(move |engine| {
                    engine.note_copies(&copies);
                    engine.share_memory(share);
                    engine.spill_most(parts);
                    forget.into_iter().for_each(|before| engine.forget(before));
                    Outcome::Metered(engine.meter())
                })
            }
            Some(Chore::Answers) => self.answer(true).or_else(|| self.chore()),
            Some(Chore::Loads) => task(|engine| Outcome::Loads(engine.take_loads())),
            Some(Chore::Trim(mut work, catalog)) => task(move |engine| {
                engine.trim(&mut work, &catalog);
                Outcome::Trimmed(work)
            }),
            Some(Chore::Copies) => self.load_copies(COPIES_PARCELS_AN_EPOCH).or_else(|| self.chore()),
            Some(Chore::Background) => self.background().or_else(|| self.chore()),
            None => {
                let member = self.member.as_mut()?;
                let Phase::Catalog(catalog) = &mut member.phase else { return None };
                let catalog = std::mem::take(catalog);
                member.phase = Phase::Loading;
                task(|engine| Outcome::Done(engine.set_catalog(catalog)))
            }
        }
    }

    /// Keeps the epochs since the checkpoint before last, so that a gateway can read the one that it just published.
    fn forgettable(&mut self) -> Option<Step> {
        let member = self.member.as_mut().filter(|member| member.is_running())?;
        let is_memory_full = self.vitals.resident_bytes > self.config.memory_budget / 100 * FULL_PERCENT;
        let needed = self.questions.oldest_needed(Instant::now(), is_memory_full);
        let is_pressed = self.vitals.wants_checkpoint && member.committed_at.elapsed() >= PRESSED_READ_WINDOW;
        let oldest = member.committed[if is_pressed || !member.committed[0].is_end() { 0 } else { 1 }];
        // A save that has not been committed may yet copy whole vnodes, and have runs adopted.
        let saving = Some(member.save_ordered).filter(|step| *step > member.committed[0]);
        let oldest = oldest.max(saving.into_iter().fold(member.relaying.settled[1], Step::min));
        let before = needed.filter(|needed| *needed < oldest.whole_epoch()).map_or(oldest, Step::end_of);
        (before > member.forgotten)
            .then(|| {
                (member.forgotten, member.readable) = (before, before.whole_epoch());
                before
            })
            .inspect(|before| self.holdings.forgotten = *before)
    }

    /// A member whose engine can be asked about its finished epochs.
    pub(crate) fn sound_member(&mut self) -> Option<&mut Member> {
        let halted = |member: &Member| member.fault.as_ref().is_some_and(Fault::has_halted_the_engine);
        self.member.as_mut().filter(|member| member.is_running() && !halted(member))
    }

    /// A lookup at a finished epoch is tried beside the engine's jobs. All other questions wait for one.
    pub(crate) fn take_question(&mut self, peer: Peer, query: Query) {
        if let Question::Scan { job, inputs } = query.question {
            return self.take_scan((peer, query.id), job, inputs);
        }
        if let Question::Keep { epoch } = query.question
            && self.member.as_ref().is_some_and(|member| epoch >= member.readable)
        {
            self.questions.pin_snapshot(Instant::now(), epoch);
        }
        let is_due = self.done_in(query.generation).is_some_and(|done| query.question.epoch() <= done);
        if is_due
            && self.member.as_ref().is_some_and(|member| member.peers.me() == query.to)
            && matches!(query.question, Question::Lookups { .. })
            && let Some(reply) = self.compute.read_concurrently(&query.question)
        {
            self.questions.await_read(peer, query, reply);
        } else {
            self.questions.push(peer, query);
        }
    }

    /// The reply counts only if the generation has lasted, since it may otherwise be for the vnodes of the next.
    pub(crate) fn finish_read(&mut self, peer: Peer, query: Query, reply: Option<Reply>) {
        match reply.zip(self.done_in(query.generation)) {
            Some((reply, done)) => self.network.send(&peer, Message::Answer(Answer { id: query.id, done, reply })),
            None => self.questions.push(peer, query),
        }
    }

    /// The newest finished epoch, if this is a sound member of that generation.
    fn done_in(&mut self, generation: Generation) -> Option<Epoch> {
        let is_current = generation == self.generation;
        self.sound_member().filter(|_| is_current).map(|member| member.pipeline.done())
    }

    fn answer(&mut self, live: bool) -> Option<Task> {
        let (done, readable) = self.sound_member().map(|member| (member.pipeline.done(), member.readable))?;
        let me = self.member.as_ref()?.peers.me();
        // Every gateway waits for the same epoch, and handing a job over costs more than such an answer.
        let due = std::iter::from_fn(|| self.questions.next_due(self.generation, me, done, live));
        let due: Vec<_> = due.take(if live { ANSWERS_A_JOB_MAX } else { 1 }).collect();
        if due.is_empty() {
            return None;
        }
        task(move |engine| {
            let answer = |(peer, Query { id, question, .. })| {
                let reply = if question.reads_past_state() && question.epoch() < readable {
                    Reply::TooOld
                } else {
                    engine.answer(&question)
                };
                (peer, question.epoch(), Answer { id, done, reply })
            };
            Outcome::Answered(due.into_iter().map(answer).collect())
        })
    }

    /// As much of the store's room as this worker has of the vnodes.
    pub(crate) fn room(&self) -> Option<freshet_store::Room> {
        let (room, assignment) = (self.store.room()?, &self.member.as_ref()?.assignment);
        let owned = assignment.owners.iter().filter(|owner| **owner == assignment.me).count();
        let share = |bytes: u64| (bytes as f64 * owned as f64 / freshet_protocol::VNODES as f64) as u64;
        let [for_batches, for_checkpoint, for_freeing] =
            [room.for_batches, room.for_checkpoint, room.for_freeing].map(share);
        Some(freshet_store::Room { for_batches, for_checkpoint, for_freeing })
    }

    fn save(&mut self) -> Option<Task> {
        let is_due = |member: &&mut Member| {
            member.pipeline.has_reached(member.save_ordered) && !member.relaying.holds_up(member.save_ordered)
        };
        let member = self.sound_member().filter(is_due)?;
        let (order, upto) = (member.save_pending.take()?, member.save_ordered);
        member.saving = None;
        if upto < member.relaying.captured {
            self.upload_tails(upto);
            return None;
        }
        let save = self.plan_save(order);
        let span = tracing::info_span!("checkpoint", epoch = %save.upto);
        let now = Instant::now();
        task(move |engine| span.in_scope(|| Saving::outcome(save.capture(engine), order, now)))
    }

    /// As [`freshet_protocol::control::Order::SaveRelayed`].
    pub(crate) fn save_relayed(&mut self, step: Step) {
        let Some(member) = self.member.as_mut().filter(|member| member.is_running()) else { return };
        let is_under_way = member.save_ordered == step && member.save_pending.is_none() && member.saving.is_none();
        if !is_under_way {
            self.upload_tails(step);
        }
    }

    /// Begins a part that has only the tails up to this step, unless they do not end there.
    fn upload_tails(&mut self, step: Step) {
        let Some(member) = &mut self.member else { return };
        let (after, is_own) = (member.committed[0], member.committed[0] > member.assignment.start());
        let covers = |vnode| self.holdings.tails.cover(vnode, after, step);
        // Only its own checkpoint has made sure that the shared vnode's writer has its chain.
        if !is_own || step <= after || !crate::relaying::saved_vnodes(&member.assignment).into_iter().all(covers) {
            return member.fail(Fault::LacksTails);
        }
        (member.save_ordered, member.save_pending, member.saving, member.upload_turn) =
            (step, None, None, Instant::now());
        self.give_up_part();
        let save = self.plan_save(SaveOrder::urgent(step));
        self.computed(self.generation, Outcome::Captured(save.of_tails()));
    }

    fn plan_save(&mut self, order: SaveOrder) -> Save {
        let (links_max, threads, upto) = (self.config.chain_links_max, self.config.threads, order.step);
        let member = self.member.as_ref().expect("only a member saves");
        let (after, relayed) = (member.committed[0], member.relaying.captured.min(upto));
        let chains = self.holdings.owned_chains();
        let tail = |vnode: Vnode| {
            // Without a chain, the shared vnode is saved whole.
            let tail = self.holdings.tails.links(vnode, after, relayed);
            let is_spared = vnode == Vnode::SHARED && chains[&vnode].links.is_empty();
            assert!(
                tail.is_some() || is_spared,
                "the tail of vnode {vnode} lacks changes between {after} and {relayed}"
            );
            (vnode, tail.unwrap_or_default())
        };
        let tails = || (relayed, crate::relaying::saved_vnodes(&member.assignment).into_iter().map(tail).collect());
        Save {
            after,
            upto,
            tails: (relayed > after).then(tails),
            summation: member.relaying.summation,
            late_rows: member.pipeline.late_rows(upto),
            chain_links_max: order.compact.then_some(links_max),
            is_moving: order.is_moving,
            other_threads: (member.assignment.topology.hub_of.len() - 1) * usize::from(threads),
            merged: member.merging.as_ref().map(|merging| merging.changes.clone()).unwrap_or_default(),
            pending: Some(member.merging.as_ref().and_then(Merging::pending).unwrap_or(member.keys.pending())),
            chains,
            object_bytes: self.holdings.object_bytes.clone(),
            changed_bytes: self.holdings.changed_bytes,
            chain_epochs_max: self.holdings.recent_saves.note(Instant::now(), upto.epoch),
            room: self.room(),
            arrangement: self.arrangement.clone(),
            sweep: self.holdings.sweep,
            has_copies: self.copies.are_kept(),
            frees_room: false,
        }
    }

    fn continue_save(&mut self, is_idle: bool) -> Option<Task> {
        let may_wait = !is_idle && !self.vitals.wants_checkpoint;
        let member = self.sound_member()?;
        member.saving.take_if(|_| member.save_pending.is_some());
        let Saving { capturing, order, due } = member.saving.take_if(|it| !may_wait || it.due <= Instant::now())?;
        if capturing.save.after != member.committed[0] {
            // An earlier part has been committed meanwhile, and its runs adopted.
            member.save_pending = Some(order);
            return self.save();
        }
        task(move |engine| Saving::outcome(capturing.advance(engine), order, due))
    }

    /// Says whether the members should pause for a checkpoint after the step that has just finished.
    fn vote(&mut self) {
        let Some(member) = self.member.as_mut().filter(|member| member.pipeline.awaits_vote()) else { return };
        // No checkpoint frees the journals that a reader of an older epoch needs. Its pin runs out while memory is full.
        let is_held_by_reader = self.questions.has_pin_before(member.committed[0].whole_epoch());
        if is_held_by_reader && self.vitals.resident_bytes > self.config.memory_budget {
            return;
        }
        // Earlier epochs are saved at their ends, without a pause, so only this one's time counts.
        let unsaved = member.committed_at.max(member.finished_at).elapsed();
        let is_due = member.save_pending.is_some()
            && unsaved > (member.pause_took * WORK_PER_PAUSE).max(self.config.step_checkpoint_interval);
        let members = member.assignment.topology.hub_of.len();
        member.pipeline.vote(is_due || member.needs_pause, members, &mut member.exchange);
        member.voted_at = Instant::now();
    }

    fn compute_stage(&mut self) -> Option<Task> {
        self.vote();
        let stage = self.next_stage()?;
        task(|engine| stages::run(engine, stage))
    }

    fn background(&mut self) -> Option<Task> {
        self.load().or_else(|| self.answer(false)).or_else(|| self.load_copies(1))
    }

    fn load(&mut self) -> Option<Task> {
        if !self.member.as_ref().is_none_or(Member::engine_has_catalog) {
            return None;
        }
        let bytes_max = self.config.load_bytes_per_thread * usize::from(self.config.threads);
        // No epoch needs a turn while the owned vnodes are loaded, and a large vnode keeps only one thread busy.
        let is_owned = self.member.as_ref().is_some_and(|member| !member.is_running());
        let vnodes_min = if is_owned { 2 * usize::from(self.config.threads) - 1 } else { 1 };
        let parcel = self.loader.as_mut()?.take(bytes_max, vnodes_min, &mut self.holdings)?;
        self.progress.loaded_bytes += parcel.bytes as u64;
        task(|engine| Outcome::Done(parcel.deliver(engine)))
    }

    /// Up to so many times as much as [`Worker::load`].
    fn load_copies(&mut self, parcels: usize) -> Option<Task> {
        let bytes_max = parcels * self.config.load_bytes_per_thread * usize::from(self.config.threads);
        let parcel = self.copies.loader.as_mut()?.take(bytes_max, 1, &mut self.holdings)?;
        task(|engine| Outcome::Done(parcel.deliver(engine)))
    }

    fn computed(&mut self, generation: Generation, outcome: Outcome) {
        let current = self.member.as_mut().filter(|_| generation == self.generation);
        match (outcome, current) {
            (Outcome::Answered(answers), _) => {
                for (peer, epoch, answer) in answers {
                    if let Reply::Contents { next: Some(_), .. } | Reply::LargePage(_) = answer.reply {
                        self.questions.pin(Instant::now(), epoch);
                    }
                    self.network.send(&peer, Message::Answer(answer));
                }
            }
            (Outcome::Adopted(merges), _) => self.start_merges(generation, merges),
            (Outcome::Metered(meter), _) => self.note(meter),
            (Outcome::Loads(loads), _) => self.reports.push(Report::Loads(generation, loads)),
            (Outcome::Done(Err(Halt::Malformed(what))) | Outcome::Ran(.., Err(Halt::Malformed(what))), _) => {
                self.discard_state(what);
            }
            // The holdings count a vnode as loaded from the start of its job.
            (Outcome::Done(Err(halt)), _) => self.discard_state(format!("loading has failed: {halt:?}")),
            (Outcome::Ran(.., Err(halt)), Some(member)) => member.halted(halt),
            (Outcome::Relaying(changes), Some(_)) => self.pack_relay(changes),
            (Outcome::Saving(saving), Some(member)) => member.saving = Some(saving),
            (Outcome::Captured(captured), Some(member)) if captured.step() == member.save_ordered => {
                let turn = member.upload_turn.max(Instant::now());
                let allowance = captured.allowance();
                let draft = member.draft.insert(member.keys.draft()).clone();
                let destination = Destination::new(self.store.clone(), &self.config, self.arrangement.clone(), draft);
                let upload = async move {
                    if turn > Instant::now() {
                        tokio::time::sleep_until(turn).await;
                    }
                    Io::Uploaded(captured.upload(destination).await)
                };
                let (upload, handle) = futures::future::abortable(upload);
                member.uploading = Some((turn, allowance, handle));
                member.io.push(upload.map(|ended| ended.unwrap_or(Io::Superseded)).boxed());
            }
            (Outcome::Ran(epoch, stage, Ok(Next::Send(payloads, remaining))), Some(member)) => {
                member.pipeline.send(epoch, stage.next(), payloads, remaining, &mut member.exchange);
            }
            (Outcome::Ran(epoch, _, Ok(Next::Done { late_rows, remaining })), Some(member)) => {
                let Some(time) = member.pipeline.finish_step(epoch, late_rows, remaining) else {
                    return self.chores.extend([Chore::Meter, Chore::Background]);
                };
                member.finished_at = Instant::now();
                if !matches!(self.chores.front(), Some(Chore::Restart(..) | Chore::Answers)) {
                    self.chores.push_front(Chore::Answers);
                }
                self.housekeeping.after_epoch(member.finished_at, time, &mut self.chores);
                self.vitals.problem = None;
                if !self.chores.iter().any(|chore| matches!(chore, Chore::Background)) {
                    self.chores.extend([Chore::Background, Chore::Copies]);
                }
            }
            (Outcome::Trimmed(work), Some(member)) => member.pipeline.trimmed(*work),
            (
                Outcome::Done(_)
                | Outcome::Ran(..)
                | Outcome::Relaying(_)
                | Outcome::Saving(_)
                | Outcome::Captured(_)
                | Outcome::Trimmed(_),
                _,
            ) => {}
        }
    }

    fn note(&mut self, meter: Meter) {
        let now = Instant::now();
        let period = now - std::mem::replace(&mut self.metered, now);
        let micros = period.as_micros().max(1) as f32;
        if let Some(member) = &mut self.member {
            let journal_bytes_max =
                self.config.process.allowance(JOURNAL_BYTES_MIN) + self.config.memory_budget / JOURNAL_SHARE;
            member.needs_pause = meter.journal_bytes > journal_bytes_max
                || meter.wants_checkpoint && meter.resident_bytes >= PAUSE_BYTES_MIN;
        }
        self.vitals.state_bytes = meter.bytes;
        self.vitals.resident_bytes = meter.resident_bytes;
        self.vitals.essential_bytes = meter.essential_bytes;
        (self.vitals.copy_bytes, self.copies.is_metered) = (meter.copy_bytes + self.shelf.bytes(), true);
        let tail_bytes = self.holdings.tails.bytes();
        self.vitals.copy_bytes += tail_bytes;
        // Only a checkpoint lets go of batches, so a store that had no room for the next would stay full.
        let room = self.room().map_or(u64::MAX, |room| room.for_checkpoint / TAILS_SHARE);
        self.vitals.has_long_tails =
            tail_bytes > self.config.memory_budget / TAILS_SHARE || tail_bytes + meter.journal_bytes > room;
        self.vitals.wants_checkpoint = meter.wants_checkpoint;
        self.vitals.has_news_for_sinks = meter.has_news_for_sinks;
        self.vitals.next_erasure = meter.next_erasure;
        let per_second = |(view, reads): (ViewId, u32)| (view, reads as f32 * 1e6 / micros);
        let misses: Vec<_> = meter.misses.into_iter().map(per_second).collect();
        self.vitals.view_misses = self.view_misses.update(period, &misses);
        self.vitals.failing_views = meter.failing;
        // Undo records that a long read keeps in memory are no view's fault, and they go when it ends.
        let is_held_by_reader = meter.wants_checkpoint
            && self
                .member
                .as_ref()
                .is_some_and(|member| self.questions.has_pin_before(member.committed[1].whole_epoch()));
        self.vitals.hogs = if is_held_by_reader { Vec::new() } else { meter.hogs };
        self.vitals.light_tables = meter.light_tables;
        let costs: Vec<_> = meter.costliest.into_iter().map(|(view, cost)| (view, cost as f32 / micros)).collect();
        self.vitals.costliest_view = costs.first().map_or(0.0, |(_, cores)| *cores);
        self.vitals.view_costs = self.view_costs.update(period, &costs);
    }

    /// The engine may have applied half of something, so nothing in it can be trusted.
    pub(crate) fn discard_state(&mut self, what: String) {
        self.complain(&format!("stored or received data makes no sense: {what}"));
        self.holdings.clear();
        self.drop_copies();
        self.chores = [Chore::empty_engine()].into();
        (self.loader, self.hosting) = (None, None);
        if let Some(member) = &mut self.member {
            member.io.clear();
            member.merging = None;
            member.phase = Phase::Starting;
            member.fail(Fault::Malformed(what));
        }
    }
}
