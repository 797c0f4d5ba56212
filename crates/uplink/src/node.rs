//! The uplink's one future: it owns the connections and the timers, and drives the state machines.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_net::{Event, LeaderLink, LinkEvent, Network};
use freshet_protocol::gateway::{Notice, Problems, Request};
use freshet_protocol::results::{Answer, Question};
use freshet_protocol::row_filters::FilterUse;
use freshet_protocol::team::Replica;
use freshet_protocol::{Address, Epoch, Message, Name, Peer};
use freshet_store::Store;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::questions::{Action, Audience, Questions};
use crate::requests::{Requests, Unsent, Waiter};
use crate::segments::Segments;
use crate::time::ClusterClock;
use crate::watch;
use crate::{Answers, Cluster, Placement, Upload};

/// Between greetings to the leader, and between attempts to ask a worker that could not be asked.
const TICK: Duration = Duration::from_millis(100);
/// A worker that has spoken this recently was not cut off together with one whose answer has just become overdue.
const HEARD_WITHIN: Duration = Duration::from_secs(2);

pub(crate) enum Command {
    Ingest(Upload, Waiter),
    Request(Unsent, Waiter),
    /// A request that has no answer, and may be lost.
    Tell(Request),
    ShareProblems(Problems),
    ShareFilterUses(Vec<FilterUse>),
    Ask(Replica, Question, Audience, oneshot::Sender<Answers>),
}

pub(crate) struct Node {
    name: Name,
    network: Network,
    link: LeaderLink,
    clock: ClusterClock,
    /// The other end of the link has shown that it leads. Until then requests stay here, where their outcome is known.
    greeted: bool,
    cluster: watch::Sender<Cluster>,
    segments: Segments,
    requests: Requests,
    /// They go to the leader together, at the next tick.
    prolonged_uses: Vec<FilterUse>,
    /// By replica.
    questions: BTreeMap<Replica, Questions>,
    /// The workers that have spoken within [`HEARD_WITHIN`], and when last.
    heard: BTreeMap<Address, Instant>,
    /// How many entries `questions` has ever had.
    replicas_met: usize,
    /// Each other reference is a [`crate::Staging`].
    pub stagings: Arc<()>,
}

impl Node {
    pub fn new(
        name: Name,
        store: Store,
        network: Network,
        clock: ClusterClock,
        cluster: watch::Sender<Cluster>,
    ) -> Node {
        Node {
            name,
            network,
            link: LeaderLink::new(store.clone()),
            clock,
            greeted: false,
            cluster,
            segments: Segments::new(store),
            requests: Requests::default(),
            prolonged_uses: Vec::new(),
            questions: BTreeMap::new(),
            heard: BTreeMap::new(),
            replicas_met: 0,
            stagings: Arc::default(),
        }
    }

    pub async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let mut next_tick = Instant::now();
        let mut timer = std::pin::pin!(sleep_until(next_tick));
        loop {
            tokio::select! {
                biased;
                () = &mut timer => {}
                Some(batches) = self.segments.durable() => {
                    for (batch, waiter) in batches {
                        self.requests.push(Unsent::Offer(batch), waiter, Instant::now());
                    }
                }
                command = commands.recv() => match command {
                    Some(command) => self.obey(command),
                    None => return,
                },
                event = self.link.recv(&mut self.network) => self.hear(event),
            }
            let now = Instant::now();
            if now >= next_tick {
                next_tick = now + TICK;
                self.tick(now);
            }
            let wake = self.act(now).map_or(next_tick, |due| due.min(next_tick));
            if wake != timer.deadline() {
                timer.as_mut().reset(wake);
            }
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Ingest(upload, waiter) => self.segments.push(upload, waiter, Instant::now()),
            Command::Request(request, waiter) => self.requests.push(request, waiter, Instant::now()),
            Command::Tell(request) => self.link.send(&mut self.network, Message::Request(request)),
            Command::ShareProblems(problems) => {
                self.link.send(&mut self.network, Message::Request(Request::Problems(self.name.clone(), problems)));
            }
            Command::ShareFilterUses(uses) => {
                let can_wait = uses.iter().all(|it| self.cluster.borrow().filter_uses.covers(it.id, it.from));
                self.note(Notice::FilterUses(uses.clone()));
                if can_wait {
                    self.prolonged_uses.extend(uses);
                } else {
                    self.obey(Command::Tell(Request::FilterUses(uses)));
                }
            }
            Command::Ask(replica, question, audience, reply) => {
                self.questions_of(replica).ask(question, audience, reply)
            }
        }
    }

    fn questions_of(&mut self, replica: Replica) -> &mut Questions {
        self.questions.entry(replica).or_insert_with(|| {
            self.replicas_met += 1;
            Questions::of_replica(self.replicas_met - 1)
        })
    }

    fn hear(&mut self, event: LinkEvent) {
        match event {
            LinkEvent::Connecting | LinkEvent::Lost => {
                if std::mem::take(&mut self.greeted) {
                    tracing::info!("lost the connection to the coordinator");
                }
                self.requests.abandon_sent(Instant::now());
                self.greet();
            }
            LinkEvent::Refused(reason) => self.cluster.send_modify(|cluster| cluster.refusal = Some(reason)),
            LinkEvent::Leader(Message::Notice(_, notice)) => self.note(notice),
            LinkEvent::Other(Event::Message(Peer::Dialed(from), Message::Answer(answer))) => {
                for questions in self.questions.values_mut() {
                    questions.heard(&from);
                }
                self.note_answer(&from, answer);
                self.heard.insert(from, Instant::now());
            }
            LinkEvent::Other(Event::Message(_, Message::AnswerFrom(from, answer))) => {
                self.note_answer(&from, answer);
            }
            LinkEvent::Other(Event::Closed(Peer::Dialed(address))) => {
                for questions in self.questions.values_mut() {
                    questions.closed(&address);
                }
            }
            LinkEvent::Leader(_) | LinkEvent::Other(_) => {}
        }
    }

    fn note_answer(&mut self, from: &Address, answer: Answer) {
        if let Some(questions) = self.questions.values_mut().find(|questions| questions.is_open(answer.id)) {
            questions.note(from, answer);
        }
    }

    fn note(&mut self, notice: Notice) {
        match notice {
            Notice::Verdicts(verdicts) => {
                verdicts.into_iter().for_each(|(ticket, verdict)| self.requests.settle(ticket, verdict));
            }
            Notice::Retained(ticket, retained) => self.requests.settle_retained(ticket, retained),
            Notice::Numbering(numbering) => self.cluster.send_modify(|cluster| cluster.numbering = numbering),
            Notice::Resting(epoch, time) => self.cluster.send_modify(|cluster| cluster.add_rest(epoch, time)),
            Notice::Time(time) => self.clock.heard(time),
            Notice::Late(epoch, tables) => self.cluster.send_modify(|cluster| cluster.add_late(epoch, tables)),
            Notice::LateBatches(batches) => self.cluster.send_modify(|cluster| {
                freshet_protocol::gateway::LateBatch::remember(&mut cluster.late_batches, &batches)
            }),
            Notice::Sealed(epochs) => {
                epochs.last().into_iter().for_each(|newest| self.clock.heard_of_epoch(newest.time));
                self.cluster.send_modify(|cluster| cluster.add_sealed(epochs));
            }
            Notice::Members { replica, generation, addresses } => {
                self.questions_of(replica).set_members(generation, addresses)
            }
            Notice::Status(status) => {
                if !std::mem::replace(&mut self.greeted, true) {
                    tracing::info!(coordinator = %status.coordinator, "connected");
                    let lists = self.cluster.borrow().filter_uses.lists();
                    lists.into_iter().for_each(|uses| self.obey(Command::Tell(Request::FilterUses(uses))));
                }
                self.questions.retain(|replica, it| !it.is_idle() || crate::cluster::is_open(&status, &replica.team));
                self.cluster.send_modify(|cluster| cluster.set_status(status));
            }
            Notice::Problems(gateway, _) if gateway == self.name => {}
            Notice::Problems(gateway, problems) => {
                self.cluster.send_modify(|cluster| cluster.set_problems(gateway, problems));
            }
            // Nobody waits for this, so nobody is woken.
            Notice::CaughtUp(tables) => drop(self.cluster.send_if_modified(|cluster| {
                tables.into_iter().for_each(|(table, told)| cluster.caught_up.add(table, told));
                false
            })),
            Notice::FilterUses(uses) => drop(self.cluster.send_if_modified(|cluster| {
                cluster.add_filter_uses(&uses);
                false
            })),
            Notice::Disowned(more) => self.cluster.send_modify(|cluster| cluster.disowned.add(&more)),
            Notice::Placement { replica, generation, epoch, names, owners } => {
                self.questions_of(replica.clone()).set_owners(generation, owners.clone());
                let placement = Placement { generation, epoch, names, owners }.into();
                self.cluster.send_modify(|cluster| drop(cluster.placements.insert(replica, placement)));
            }
        }
    }

    fn greet(&mut self) {
        let hello = Request::Hello(self.name.clone(), self.clock.own.now(), self.clock.kept());
        self.link.send(&mut self.network, Message::Request(hello));
    }

    fn tick(&mut self, now: Instant) {
        self.greet();
        if Arc::strong_count(&self.stagings) > 1 {
            self.obey(Command::Tell(Request::Staging));
        }
        if let uses = std::mem::take(&mut self.prolonged_uses)
            && !uses.is_empty()
        {
            self.obey(Command::Tell(Request::FilterUses(uses)));
        }
        self.requests.expire(now);
        if self.born().is_none() {
            self.segments.expire(now);
        }
        self.heard.retain(|_, when| now - *when < HEARD_WITHIN);
        let (outsiders, mut unreached) = (self.relays(), BTreeMap::new());
        for (replica, questions) in &mut self.questions {
            questions.tick(self.cluster.borrow().computed_by(replica).unwrap_or_default(), &outsiders, now);
            let ranks = questions.unreached(now);
            unreached.extend((!ranks.is_empty()).then(|| (replica.clone(), ranks)));
        }
        // Nobody waits for this, so nobody is woken.
        self.cluster.send_if_modified(|cluster| {
            cluster.unreached = unreached;
            false
        });
    }

    /// The members of any replica that a detour may lead through: those that have just been heard, if any have.
    fn relays(&self) -> Vec<Address> {
        if !self.questions.values().any(Questions::has_doubts) {
            return Vec::new();
        }
        let undoubted = || self.questions.values().flat_map(Questions::undoubted).cloned();
        let heard = Vec::from_iter(undoubted().filter(|member| self.heard.contains_key(member)));
        if heard.is_empty() { undoubted().collect() } else { heard }
    }

    /// The epoch to name a new segment by. There is none without a leader, since the log refuses a stale one.
    fn born(&self) -> Option<Epoch> {
        let cluster = self.cluster.borrow();
        cluster.sealed_epoch().filter(|_| self.greeted && cluster.has_leader())
    }

    /// Does what the last event made possible. Returns when the next segment is due.
    fn act(&mut self, now: Instant) -> Option<Instant> {
        for action in self.questions.values_mut().flat_map(Questions::actions) {
            match action {
                Action::Send(to, query) => self.network.send(&Peer::Dialed(to), Message::Query(query)),
                Action::Detour { via, to, query } => {
                    self.network.send(&Peer::Dialed(via), Message::QueryFor(to, query))
                }
                Action::Close(address) => self.network.close(&Peer::Dialed(address)),
            }
        }
        let born = self.born()?;
        for request in self.requests.flush() {
            self.link.send(&mut self.network, Message::Request(request));
        }
        self.segments.start(born, now, || self.requests.has_open_offer());
        self.segments.deadline()
    }
}
