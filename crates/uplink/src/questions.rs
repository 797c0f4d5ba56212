//! Collects one team's answers to questions. A pure state machine.
//!
//! Asking is harmless, so every mishap has one cure, which is to ask again: one member after a closed connection or
//! `Superseded`, and all of them, under a new id, in a new generation. An answer that is overdue although its epoch
//! has been computed means that the connection is dead without our having been told, so it is made anew. If that
//! does not help, the member is asked by a detour.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::results::{Answer, Query, Question, Reply};
use freshet_protocol::{Address, Epoch, Generation, Owners, Rank, Vnode};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::Answers;
use crate::detours::{Detours, Relays};

/// It doubles each time that it runs out, so an answer that is merely large gets through in the end.
const PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_MAX: Duration = Duration::from_secs(32);

#[derive(Clone, Debug)]
pub(crate) enum Audience {
    /// The members of whichever generation is the newest.
    Everyone,
    /// Those of them that own any of these vnodes, or all if the owners are not known yet. There is at least one vnode.
    OwnersOf(Arc<[Vnode]>),
    Member(Generation, Rank),
}

#[derive(Debug, PartialEq)]
pub(crate) enum Action {
    Send(Address, Query),
    Detour { via: Address, to: Address, query: Query },
    Close(Address),
}

struct Inquiry {
    question: Question,
    audience: Audience,
    reply: oneshot::Sender<Answers>,
    answers: BTreeMap<Rank, Answer>,
    /// Asked, on a connection that still stands as far as we know.
    awaited: BTreeSet<Rank>,
    /// To be asked at the next tick.
    unasked: BTreeSet<Rank>,
    /// Since when the answers could have been here.
    answerable: Option<Instant>,
    patience: Duration,
}

#[derive(Default)]
pub(crate) struct Questions {
    generation: Generation,
    members: Vec<Address>,
    ranks: BTreeMap<Address, Rank>,
    /// Of the vnodes in this generation, once the coordinator has named them.
    owners: Option<Owners>,
    open: BTreeMap<u64, Inquiry>,
    last_id: u64,
    detours: Detours,
    actions: Vec<Action>,
}

impl Questions {
    /// For the team that a gateway has come to know as this one in order. No two teams' inquiries share an id, so an
    /// answer can't be mistaken even if a worker's address has passed from one team to another.
    pub fn of_replica(ordinal: usize) -> Questions {
        Questions { last_id: (ordinal as u64) << 48, ..Questions::default() }
    }

    pub fn actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub fn ask(&mut self, question: Question, audience: Audience, reply: oneshot::Sender<Answers>) {
        let unasked = match &audience {
            Audience::OwnersOf(vnodes) if let Some(owners) = &self.owners => {
                vnodes.iter().map(|vnode| owners[vnode.index()]).collect()
            }
            Audience::Everyone | Audience::OwnersOf(_) => (0..).map(Rank).take(self.members.len()).collect(),
            Audience::Member(generation, rank) if *generation == self.generation => [*rank].into(),
            Audience::Member(..) => return,
        };
        let (answers, awaited) = Default::default();
        let inquiry =
            Inquiry { question, audience, reply, answers, awaited, unasked, answerable: None, patience: PATIENCE };
        self.last_id += 1;
        self.open.insert(self.last_id, inquiry);
        self.send_unasked(self.last_id);
    }

    pub fn set_members(&mut self, generation: Generation, members: Vec<Address>) {
        if generation < self.generation || generation == self.generation && !self.members.is_empty() {
            return;
        }
        let ranks: BTreeMap<_, _> = members.iter().cloned().zip((0..).map(Rank)).collect();
        let gone = Vec::from_iter(self.members.drain(..).filter(|address| !ranks.contains_key(address)));
        self.detours.forget(&gone);
        self.actions.extend(gone.into_iter().map(Action::Close));
        (self.generation, self.members, self.ranks) = (generation, members, ranks);
        self.owners = None;
        for inquiry in std::mem::take(&mut self.open).into_values() {
            self.ask(inquiry.question, inquiry.audience, inquiry.reply);
        }
    }

    /// Takes the owner of each vnode in a generation whose members have been set.
    pub fn set_owners(&mut self, generation: Generation, owners: Owners) {
        if generation == self.generation && !self.members.is_empty() {
            self.owners = Some(owners);
        }
    }

    /// A worker has said something on its own connection.
    pub fn heard(&mut self, from: &Address) {
        self.detours.heard(from);
    }

    pub fn has_doubts(&self) -> bool {
        !self.detours.is_empty()
    }

    /// The members that could relay another replica's questions, as far as is known.
    pub fn undoubted(&self) -> impl Iterator<Item = &Address> {
        self.members.iter().filter(|member| !self.detours.is_in_doubt(member))
    }

    /// The members that have not been heard on their own connections for long, although they were asked.
    pub fn unreached(&self, now: Instant) -> Vec<Rank> {
        self.detours.unreached(now).map(|member| self.ranks[member]).collect()
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_open(&self, id: u64) -> bool {
        self.open.contains_key(&id)
    }

    /// Takes an answer, by whichever way it came.
    pub fn note(&mut self, from: &Address, answer: Answer) {
        let id = answer.id;
        let (Some(inquiry), Some(&rank)) = (self.open.get_mut(&id), self.ranks.get(from)) else { return };
        if !inquiry.awaited.remove(&rank) {
            return;
        }
        if answer.reply == Reply::Superseded {
            inquiry.unasked.insert(rank);
            return;
        }
        inquiry.answers.insert(rank, answer);
        if inquiry.awaited.is_empty() && inquiry.unasked.is_empty() {
            let Inquiry { reply, answers, .. } = self.open.remove(&id).expect("it was just there");
            reply.send(Answers { generation: self.generation, answers: answers.into_values().collect() }).ok();
        }
    }

    pub fn closed(&mut self, address: &Address) {
        let is_cut = |(member, _): &(&Address, _)| self.detours.via(member).unwrap_or(member) == address;
        let cut: Vec<Rank> = self.ranks.iter().filter(is_cut).map(|(_, rank)| *rank).collect();
        cut.into_iter().for_each(|rank| self.ask_again(rank));
    }

    fn ask_again(&mut self, rank: Rank) {
        for inquiry in self.open.values_mut() {
            if inquiry.awaited.remove(&rank) {
                inquiry.unasked.insert(rank);
            }
        }
    }

    /// `computed` is the newest epoch that every worker is said to have finished. `outsiders` are as in [`Relays`].
    pub fn tick(&mut self, computed: Epoch, outsiders: &[Address], now: Instant) {
        self.open.retain(|_, inquiry| !inquiry.reply.is_closed());
        let overdue: BTreeSet<Rank> = self.open.values_mut().flat_map(|open| open.overdue(computed, now)).collect();
        for rank in overdue {
            let member = self.members[rank.index()].clone();
            self.ask_again(rank);
            if self.detours.doubt(&member, Relays { members: &self.members, outsiders }, now) {
                self.probe(member);
            }
        }
        for member in self.detours.take_silent(now) {
            if self.detours.via(&member).is_none() {
                self.detours.divert(&member, Relays { members: &self.members, outsiders });
                self.ask_again(self.ranks[&member]);
            }
            self.probe(member);
        }
        for id in self.open.keys().copied().collect::<Vec<_>>() {
            self.send_unasked(id);
        }
    }

    /// On a new connection. No worker is in generation 0, and no inquiry has the id 0.
    fn probe(&mut self, member: Address) {
        self.closed(&member);
        let question = Question::SmallViews { views: Default::default(), epoch: Epoch(0) };
        let probe = Query { id: 0, generation: Generation(0), to: Rank(0), question };
        self.actions.extend([Action::Close(member.clone()), Action::Send(member, probe)]);
    }

    fn send_unasked(&mut self, id: u64) {
        let inquiry = self.open.get_mut(&id).expect("only open inquiries are sent");
        while let Some(rank) = inquiry.unasked.pop_first() {
            let query = Query { id, generation: self.generation, to: rank, question: inquiry.question.clone() };
            let to = self.members[rank.index()].clone();
            self.actions.push(match self.detours.via(&to) {
                Some(via) => Action::Detour { via: via.clone(), to, query },
                None => Action::Send(to, query),
            });
            inquiry.awaited.insert(rank);
        }
    }
}

impl Inquiry {
    fn overdue(&mut self, computed: Epoch, now: Instant) -> Vec<Rank> {
        if self.question.epoch() > computed || now < *self.answerable.get_or_insert(now) + self.patience {
            return Vec::new();
        }
        (self.answerable, self.patience) = (Some(now), PATIENCE_MAX.min(self.patience * 2));
        self.awaited.union(&self.unasked).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asking() -> (Questions, oneshot::Receiver<Answers>) {
        let (mut questions, (reply, answers)) = (Questions::default(), oneshot::channel());
        let question = Question::Changes { views: Default::default(), after: Epoch(4), upto: Epoch(5), bytes_max: 0 };
        questions.ask(question, Audience::Everyone, reply);
        questions.set_members(Generation(1), vec!["a".into(), "b".into()]);
        (questions, answers)
    }

    fn actions(questions: &mut Questions) -> Vec<String> {
        let describe = |action| match action {
            Action::Send(to, query) => format!("ask {to} {}", query.id),
            Action::Detour { via, to, query } => format!("ask {to} {} via {via}", query.id),
            Action::Close(address) => format!("close {address}"),
        };
        questions.actions().into_iter().map(describe).collect()
    }

    fn answer(questions: &mut Questions, from: &str, id: u64, reply: Reply) {
        questions.heard(&from.into());
        questions.note(&from.into(), Answer { id, done: Epoch(5), reply });
    }

    #[test]
    fn answers_of_two_generations_are_never_mixed() {
        let (mut questions, mut answers) = asking();
        assert_eq!(actions(&mut questions), ["ask a 2", "ask b 2"]);
        answer(&mut questions, "a", 2, Reply::TooOld);
        questions.set_members(Generation(2), vec!["b".into(), "c".into()]);
        assert_eq!(actions(&mut questions), ["close a", "ask b 3", "ask c 3"]);
        answer(&mut questions, "b", 2, Reply::TooOld);
        answer(&mut questions, "c", 3, Reply::TooOld);
        assert!(answers.try_recv().is_err());
        answer(&mut questions, "b", 3, Reply::TooOld);
        assert_eq!(answers.try_recv().unwrap().generation, Generation(2));
    }

    #[test]
    fn shared_address_hides_rows() {
        let (mut questions, mut answers) = asking();
        questions.set_members(Generation(2), vec!["a".into(), "b".into(), "a".into()]);
        answer(&mut questions, "a", 3, Reply::TooOld);
        answer(&mut questions, "b", 3, Reply::TooOld);
        assert!(answers.try_recv().is_err(), "two answers were taken for three");
    }

    #[test]
    fn only_the_owners_are_asked_and_never_those_of_another_generation() {
        let (mut questions, (reply, mut answers)) = (Questions::default(), oneshot::channel());
        let owners = || Vnode::all().map(|vnode| Rank(vnode.0 % 2)).collect();
        let question = Question::SmallViews { views: Default::default(), epoch: Epoch(5) };
        questions.set_members(Generation(1), vec!["a".into(), "b".into()]);
        questions.set_owners(Generation(1), owners());
        questions.ask(question.clone(), Audience::OwnersOf([Vnode(1), Vnode(3)].into()), reply);
        assert_eq!(actions(&mut questions), ["ask b 1"]);
        answer(&mut questions, "b", 1, Reply::TooOld);
        assert_eq!(answers.try_recv().unwrap().answers.len(), 1);

        questions.set_members(Generation(2), vec!["a".into(), "b".into()]);
        questions.set_owners(Generation(1), owners());
        questions.ask(question, Audience::OwnersOf([Vnode(1)].into()), oneshot::channel().0);
        assert_eq!(actions(&mut questions), ["ask a 2", "ask b 2"]);
    }

    #[test]
    fn a_member_is_asked_again_after_a_refusal_a_closed_connection_or_a_lost_answer() {
        let ((mut questions, _answers), now) = (asking(), Instant::now());
        questions.actions();
        answer(&mut questions, "a", 2, Reply::Superseded);
        questions.closed(&"b".into());
        questions.tick(Epoch(4), &[], now);
        assert_eq!(actions(&mut questions), ["ask a 2", "ask b 2"]);
        answer(&mut questions, "a", 2, Reply::TooOld);
        questions.tick(Epoch(4), &[], now + PATIENCE_MAX);
        questions.tick(Epoch(5), &[], now + PATIENCE_MAX);
        assert!(questions.actions().is_empty(), "an answer is not overdue before its epoch is computed");
        questions.tick(Epoch(5), &[], now + PATIENCE_MAX + PATIENCE);
        assert_eq!(actions(&mut questions), ["close b", "ask b 0", "ask b 2"]);
    }

    #[test]
    fn a_member_that_stays_silent_is_asked_through_another_until_it_is_heard_again() {
        let ((mut questions, _answers), now) = (asking(), Instant::now());
        answer(&mut questions, "a", 2, Reply::TooOld);
        [now, now + PATIENCE].into_iter().for_each(|now| questions.tick(Epoch(5), &[], now));
        questions.actions();
        let now = now + PATIENCE + Duration::from_secs(1);
        questions.tick(Epoch(5), &[], now);
        assert_eq!(actions(&mut questions), ["close b", "ask b 0", "ask b 2 via a"]);
        questions.closed(&"a".into());
        answer(&mut questions, "b", 0, Reply::Superseded);
        questions.tick(Epoch(5), &[], now);
        assert_eq!(actions(&mut questions), ["ask b 2"]);
    }
}
