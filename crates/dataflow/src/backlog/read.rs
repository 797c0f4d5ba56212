//! Answers gateways' questions about a backlog.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use bytes::Bytes;
use freshet_plan::SinkView;
use freshet_protocol::backlog::{BacklogEpochs, BacklogId, BacklogPage, BacklogQuestion, BacklogReply, Survey};
use freshet_protocol::{Epoch, TeamId, Vnode};
use freshet_rows::Changes;

use super::gaps::Gaps;
use super::queue::{Head, KINDS, Kind, Label, Queues};
use super::{Backlogs, Following, Switch, node_of_gaps, node_of_rows};
use crate::lane::Lane;
use crate::ledger::HOME;

/// Once a backlog is partly on disk, each vnode and each entry counts as so many more bytes of a page. Epochs wait for
/// a page, so this bounds its reads of the disk.
const DISK_READ_BYTES: u64 = 4096;
/// What an entry takes in a reply, beside its rows.
const ENTRY_REPLY_BYTES: u64 = 20;
/// A vnode's changes are netted on the way whenever they have doubled, and are at least this large.
const UNNETTED_BYTES_MIN: usize = 1 << 20;

pub fn answer(
    lanes: &mut [Lane],
    team: &TeamId,
    id: BacklogId,
    epoch: Epoch,
    question: BacklogQuestion,
) -> BacklogReply {
    let catalog = lanes[0].catalog.clone();
    let Some((_, view)) = catalog.sinks.followed().find(|(_, view)| view.backlog == id) else {
        return BacklogReply::NotReady;
    };
    let following = match Following::read(&mut lanes[0].state, id, epoch) {
        None => return BacklogReply::NotReady,
        Some(following) if following.is_lost => return BacklogReply::Lost,
        Some(following) => following,
    };
    let (BacklogQuestion::Survey { after, .. }
    | BacklogQuestion::Epochs { after, .. }
    | BacklogQuestion::Page { after, .. }
    | BacklogQuestion::Doubts { after, .. }) = question;
    let sent = match question {
        BacklogQuestion::Survey { sent, newest_fork, .. } if newest_fork <= catalog.pools.teams.adopted => sent,
        _ => Epoch(0),
    };
    let oldest_base = view.forks.values().map(|fork| fork.base).min();
    // Every hop that reads this copy then does so from there, and up to an epoch that has yet to be passed.
    let netted_from = view.forks.get(team).map(|own| own.base).filter(|base| Some(*base) == oldest_base);
    let netted = netted_from.filter(|base| *base < sent).map_or(Epoch(0), |_| sent);
    let sent = oldest_base.map_or(sent, |base| base.min(sent));
    for lane in lanes.iter_mut() {
        let Backlogs { all, owned, .. } = &mut lane.backlogs;
        let Some(backlog) = all.iter_mut().find(|backlog| backlog.id == id) else { continue };
        if after < backlog.sent {
            return BacklogReply::Sent;
        }
        if sent > backlog.sent || netted > backlog.netted {
            (backlog.sent, backlog.netted) = (backlog.sent.max(sent), backlog.netted.max(netted));
            backlog.undeleted = owned.len();
        }
    }
    let reply = match question {
        BacklogQuestion::Survey { .. } => {
            let of_home = survey_home(&mut lanes[0], view, epoch, after);
            of_home
                .and_then(|of_home| Reader::open(lanes, id, epoch, following, after).survey(of_home))
                .map(BacklogReply::Survey)
        }
        BacklogQuestion::Epochs { upto, bytes_max, .. } => {
            Reader::open(lanes, id, epoch, following, after).epochs(upto, bytes_max).map(BacklogReply::Epochs)
        }
        BacklogQuestion::Page { upto, from, until, bytes_max, is_whole, .. } => {
            let following = if is_whole { Following { unwanted_snapshot: Epoch(0), ..following } } else { following };
            let deleted_max = if is_whole && netted_from == Some(after) { upto } else { after };
            Reader::open(lanes, id, epoch, following, after).page(upto, from..until, bytes_max, deleted_max)
        }
        BacklogQuestion::Doubts { upto, .. } if lanes[0].owned[HOME.index()] => {
            Gaps::open(lanes[0].state.tables(node_of_gaps(id), epoch)).doubts(after, upto).map(BacklogReply::Doubts)
        }
        BacklogQuestion::Doubts { .. } => Some(BacklogReply::Doubts(Vec::new())),
    };
    reply.unwrap_or(BacklogReply::Sent)
}

/// What only the owner of [`HOME`] knows.
fn survey_home(lane: &mut Lane, view: &SinkView, epoch: Epoch, after: Epoch) -> Option<Survey> {
    if !lane.owned[HOME.index()] {
        return Some(Survey::default());
    }
    let survey = Gaps::open(lane.state.tables(node_of_gaps(view.backlog), epoch)).survey(after)?;
    Some(Survey { forks: view.forks.clone(), ..survey })
}

/// Reads what follows `after` in all of a worker's vnodes. Its methods give `None` if some of that has been deleted.
struct Reader<'a> {
    /// For each thread: its queues, and which vnodes it owns.
    lanes: Vec<(Queues<'a>, &'a [bool])>,
    following: Following,
    after: Epoch,
    read_bytes: u64,
}

impl<'a> Reader<'a> {
    fn open(lanes: &'a mut [Lane], id: BacklogId, epoch: Epoch, following: Following, after: Epoch) -> Self {
        let mut reader = Reader { lanes: Vec::new(), following, after, read_bytes: 0 };
        for lane in lanes {
            let tables = lane.state.tables(node_of_rows(id), epoch);
            if tables.have_spilled() {
                reader.read_bytes = DISK_READ_BYTES;
            }
            reader.lanes.push((Queues::open(tables), &lane.owned[..]));
        }
        reader
    }

    fn vnodes(&self, from: Vnode) -> impl Iterator<Item = (Vnode, &Queues<'a>)> {
        let queues_of = |vnode: Vnode| Some((vnode, &self.lanes.iter().find(|(_, owned)| owned[vnode.index()])?.0));
        Vnode::all().skip(from.index()).filter_map(queues_of)
    }

    /// The epoch after which it reads a queue.
    fn start_of(&self, kind: Kind) -> Epoch {
        match kind {
            Kind::Changes => self.after,
            Kind::Differences => self.after.max(self.following.unwanted_snapshot),
        }
    }

    fn due_in(&self, head: &Head) -> Option<Switch> {
        self.following.due_in(head).filter(|switch| switch.epoch > self.start_of(Kind::Differences))
    }

    fn survey(&self, of_home: Survey) -> Option<Survey> {
        let mut survey = Survey { began: self.following.began, ..of_home };
        for (vnode, queues) in self.vnodes(Vnode(0)) {
            let head = Some(queues.head(vnode)).filter(|head| head.deleted <= self.after)?;
            let due = self.due_in(&head);
            survey.add(Survey { oldest: due.map(|switch| (switch.epoch, switch.time)), ..Survey::default() });
            for kind in KINDS {
                if let Some((_, label)) = queues.after(vnode, &head, kind, self.start_of(kind)).next() {
                    let (oldest, bytes) = (Some((label.epoch, label.time)), head.bytes_from(kind, &label));
                    survey.add(Survey { oldest, bytes, ..Survey::default() });
                }
            }
        }
        Some(survey)
    }

    /// Merges the queues by their labels, and copies rows only once it knows which epochs fit.
    fn epochs(&self, upto: Epoch, bytes_max: u64) -> Option<BacklogEpochs> {
        let (mut rests, mut fronts, mut next) = (Vec::new(), BinaryHeap::new(), None);
        let front =
            |(number, label): (u64, Label), rest| Reverse(((label.epoch, label.time), rest, number, label.bytes()));
        for (vnode, queues) in self.vnodes(Vnode(0)) {
            let head = Some(queues.head(vnode)).filter(|head| head.deleted <= self.after)?;
            let due = self.due_in(&head);
            next = next.or(due.map(|switch| (switch.epoch, switch.time)));
            for kind in KINDS {
                let mut rest = queues.after(vnode, &head, kind, self.start_of(kind));
                if let Some(first) = rest.next() {
                    fronts.push(front(first, rests.len()));
                    rests.push((queues, vnode, kind, rest));
                }
            }
        }
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while let Some(Reverse((at, rest, number, entry_bytes))) = fronts.pop() {
            bytes += entry_bytes + ENTRY_REPLY_BYTES + self.read_bytes;
            if bytes > bytes_max || at.0 > upto {
                next = next.into_iter().chain([at]).min();
                break;
            }
            taken.push((at, rest, number));
            fronts.extend(rests[rest].3.next().map(|entry| front(entry, rest)));
        }
        let entries =
            taken.into_iter().filter(|(at, ..)| next.is_none_or(|next| at.0 < next.0)).map(|(at, rest, number)| {
                let (queues, vnode, kind, _) = rests[rest];
                (at, vnode, Bytes::copy_from_slice(queues.rows(vnode, kind, number)))
            });
        Some(BacklogEpochs { entries: entries.collect(), next })
    }

    /// `deleted_max` is the newest [`Head::deleted`] with which the page is still whole.
    fn page(&self, upto: Epoch, vnodes: Range<Vnode>, bytes_max: u64, deleted_max: Epoch) -> Option<BacklogReply> {
        let (mut page, mut bytes) = (BacklogPage::default(), 0);
        for (vnode, queues) in self.vnodes(vnodes.start).take_while(|(vnode, _)| *vnode < vnodes.end) {
            if bytes > bytes_max {
                page.next = Some(vnode);
                break;
            }
            let head = Some(queues.head(vnode)).filter(|head| head.deleted <= deleted_max)?;
            if self.due_in(&head).is_some_and(|switch| switch.epoch <= upto) {
                return Some(BacklogReply::NotReady);
            }
            let (mut rows, mut netted_bytes) = (Changes::default(), 0);
            for kind in KINDS {
                for (number, _) in
                    queues.after(vnode, &head, kind, self.start_of(kind)).take_while(|(_, label)| label.epoch <= upto)
                {
                    let entry = queues.rows(vnode, kind, number);
                    for (row, count) in Changes::read(entry) {
                        rows.push(row, count);
                    }
                    bytes += entry.len() as u64 + self.read_bytes;
                    if rows.as_bytes().len() > UNNETTED_BYTES_MIN.max(2 * netted_bytes) {
                        rows = rows.consolidate();
                        netted_bytes = rows.as_bytes().len();
                    }
                }
            }
            bytes += self.read_bytes;
            let rows = rows.consolidate();
            page.vnodes.extend((!rows.is_empty()).then(|| (vnode, rows.into_bytes())));
        }
        Some(BacklogReply::Page(page))
    }
}
