//! Finds the events that are certain in the epochs at which a view was in error.
//!
//! A key is *in doubt* while some failed row may bear on it. Any other key has the value that it would have whatever the
//! failed rows had given, so its changes pass. Those of a key in doubt are withheld, and come out netted in the epoch in
//! which the doubt ends. The last epoch has no error and lets all out, so the sum of what passes is the gap's net change
//! whatever the doubts are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use freshet_plan::SinkView;
use freshet_protocol::backlog::{Doubt, DoubtedRows, Gap, GapCause};
use freshet_protocol::{Epoch, Timestamp, Vnode};
use freshet_rows::lookup::RowLayout;
use freshet_rows::{Changes, key_hash, vnode_of};

use super::{Piece, Span, layout_of, write_key};

/// A gap that needs more is sent as one net change.
const WITHHELD_BYTES_MAX: usize = 32 << 20;
/// What a withheld key takes beside its rows.
const KEY_BYTES: usize = 160;

pub(super) type Doubts = Vec<((Epoch, Timestamp), Doubt)>;
type Key = Vec<u8>;

/// Whether the doubts account for the whole of a gap: there are some at each of its epochs, none is lifted that was not
/// raised, and none is left unless another view has taken over.
pub(super) fn explain(doubts: &Doubts, gap: Gap) -> bool {
    let mut open = BTreeMap::<&DoubtedRows, i128>::new();
    for of_epoch in doubts.chunk_by(|a, b| a.0 == b.0) {
        let (epoch, mut has_switched) = (of_epoch[0].0.0, false);
        if open.is_empty() && epoch != gap.start {
            return false;
        }
        let mut changes = BTreeMap::<&DoubtedRows, i128>::new();
        for (_, doubt) in of_epoch {
            match doubt {
                Doubt::Errors(rows, count) => *changes.entry(rows).or_default() += i128::from(*count),
                Doubt::Switch => has_switched = true,
                Doubt::Unknown => return false,
            }
        }
        if has_switched {
            return gap.end == Some(epoch);
        }
        for (rows, change) in changes {
            match open.remove(rows).unwrap_or_default() + change {
                ..0 => return false,
                0 => {}
                count => _ = open.insert(rows, count),
            }
        }
        if open.is_empty() {
            return gap.end == Some(epoch);
        }
    }
    false
}

/// The errors that put some rows in doubt.
#[derive(Default)]
struct Failing {
    errors: i64,
    /// Each withheld key is listed by one that has it in doubt.
    keys: Vec<Key>,
}

/// The changes of one key.
struct Withheld {
    vnode: Vnode,
    /// Any row with that key.
    sample: Vec<u8>,
    net: Changes,
    /// Whether a row that has not failed may have brought the key to its present state.
    may_be_sound: bool,
}

/// What one epoch does to one key.
struct Change {
    rows: Changes,
    /// It is known to be the work of a failed row.
    is_of_failed_row: bool,
    is_withheld: bool,
}

pub(super) struct Sieve<'a> {
    view: &'a SinkView,
    layout: RowLayout,
    gap: Gap,
    /// Whether the last epoch's rows are in the vnodes of their keys' plain hashes.
    ends_regrouped: bool,
    unread: VecDeque<((Epoch, Timestamp), Doubt)>,
    at: (Epoch, Timestamp),
    /// By the columns of the rows in doubt, and then by the hash of those.
    failing: BTreeMap<Vec<usize>, BTreeMap<u64, Failing>>,
    /// The hashes of the whole keys that are made of one row, which has failed or healed in this epoch.
    failed_keys: BTreeSet<u64>,
    withheld: BTreeMap<Key, Withheld>,
    withheld_bytes: usize,
    /// What comes out in this epoch.
    due: BTreeMap<Vnode, BTreeMap<Key, Withheld>>,
    pub passed: VecDeque<Piece>,
    /// Whether it has netted an event away that may be a sound row's.
    pub has_netted_sound_rows: bool,
    /// Whether a failed row has put all rows in doubt. It may then have kept a sound row's events out of the backlog too.
    pub has_doubted_all: bool,
    pub has_overflowed: bool,
}

impl Withheld {
    fn bytes(&self) -> usize {
        KEY_BYTES + 3 * self.sample.len() + self.net.as_bytes().len()
    }

    /// Tells whether that nets an event away that may be a sound row's.
    fn add(&mut self, change: &Change, is_keyed: bool) -> bool {
        let may_be_sound = change.is_withheld && !change.is_of_failed_row;
        let signs = [&self.net, &change.rows].map(|rows| rows.iter().map(|(_, count)| count.signum()).sum::<i64>());
        let is_lossy = match is_keyed {
            true => self.may_be_sound,
            false => signs[0] * signs[1] < 0 && (self.may_be_sound || may_be_sound),
        };
        self.may_be_sound |= may_be_sound;
        self.net = Changes::net(self.net.iter().chain(change.rows.iter()));
        is_lossy
    }
}

impl<'a> Sieve<'a> {
    /// The doubts must [`explain`] the gap.
    pub fn new(view: &'a SinkView, gap: Gap, doubts: Doubts, ends_regrouped: bool) -> Self {
        Sieve {
            view,
            layout: layout_of(view),
            gap,
            ends_regrouped,
            unread: doubts.into(),
            at: (gap.before(), Timestamp(0)),
            failing: BTreeMap::new(),
            failed_keys: BTreeSet::new(),
            withheld: BTreeMap::new(),
            withheld_bytes: 0,
            due: BTreeMap::new(),
            passed: VecDeque::new(),
            has_netted_sound_rows: false,
            has_doubted_all: false,
            has_overflowed: false,
        }
    }

    /// Takes the next piece, whose span is one epoch.
    pub fn take(&mut self, piece: &Piece) {
        self.advance(piece.span.upto);
        if self.at.0 < piece.span.upto {
            self.begin_epoch((piece.span.upto, piece.time));
        }
        let mut passed = BTreeMap::new();
        for (vnode, rows) in &piece.vnodes {
            let mut by_key = BTreeMap::<Key, Changes>::new();
            for (row, count) in Changes::read(rows) {
                let mut key = Vec::new();
                write_key(self.view, &self.layout, row, &mut key);
                by_key.entry(key).or_default().push(row, count);
            }
            let of_vnode: &mut Changes = passed.entry(*vnode).or_default();
            by_key
                .into_iter()
                .filter_map(|(key, rows)| self.sift(*vnode, key, rows))
                .for_each(|it| of_vnode.append(&it));
        }
        if let Some((last, _)) = piece.vnodes.last() {
            self.pass(passed, *last);
        }
    }

    /// All pieces have been taken.
    pub fn finish(&mut self) {
        self.advance(self.gap.end.expect("it has ended"));
        self.pass(BTreeMap::new(), Vnode::SHARED);
        assert!(self.withheld.is_empty(), "the doubts of {:?} do not reach its end", self.gap);
    }

    /// Gives the rows back if they pass as they are.
    fn sift(&mut self, vnode: Vnode, key: Key, rows: Changes) -> Option<Changes> {
        let sample = rows.iter().next().expect("a key has a row").0.to_vec();
        let is_of_failed_row = self.failed_keys.contains(&key_hash(&key))
            || (self.gap.cause, self.gap.start) == (GapCause::BadRow, self.at.0);
        let failing = failing_of(&mut self.failing, &self.layout, &sample);
        let (change, is_keyed) =
            (Change { rows, is_of_failed_row, is_withheld: failing.is_some() }, self.view.key.is_some());
        if let Some(failing) = failing {
            let earlier = self.withheld.remove(&key).inspect(|earlier| self.withheld_bytes -= earlier.bytes());
            failing.keys.extend(earlier.is_none().then(|| key.clone()));
            let mut withheld =
                earlier.unwrap_or(Withheld { vnode, sample, net: Changes::default(), may_be_sound: false });
            self.has_netted_sound_rows |= withheld.add(&change, is_keyed);
            self.withheld_bytes += withheld.bytes();
            self.has_overflowed |= self.withheld_bytes > WITHHELD_BYTES_MAX;
            self.withheld.insert(key, withheld);
        } else if let Some(due) = self.due.get_mut(&vnode).and_then(|due| due.get_mut(&key)) {
            self.has_netted_sound_rows |= due.add(&change, is_keyed);
        } else {
            return Some(change.rows);
        }
        None
    }

    /// Lets these rows out, together with what is due in the vnodes up to `last`.
    fn pass(&mut self, mut rows: BTreeMap<Vnode, Changes>, last: Vnode) {
        for (vnode, due) in self.due.extract_if(..=last, |_, _| true) {
            due.values().for_each(|withheld| rows.entry(vnode).or_default().append(&withheld.net));
        }
        let netted = rows.into_iter().map(|(vnode, rows)| (vnode, rows.consolidate().into_bytes()));
        let vnodes = Vec::from_iter(netted.filter(|(_, rows)| !rows.is_empty()));
        // Whoever goes on from here must read the gap from its beginning.
        let (span, time) = (Span { after: self.gap.before(), upto: self.at.0 }, self.at.1);
        self.passed.extend((!vnodes.is_empty()).then_some(Piece { span, time, vnodes }));
    }

    /// Begins each epoch up to this one that has doubts.
    fn advance(&mut self, upto: Epoch) {
        while let Some(&(at, _)) = self.unread.front().filter(|((epoch, _), _)| *epoch <= upto) {
            self.begin_epoch(at);
        }
    }

    fn begin_epoch(&mut self, at: (Epoch, Timestamp)) {
        self.pass(BTreeMap::new(), Vnode::SHARED);
        self.at = at;
        let is_last = self.gap.end == Some(at.0);
        let mut freed = self.read_doubts();
        if is_last {
            self.failing.clear();
            freed = self.withheld.keys().cloned().collect();
        }
        for key in freed {
            if let Some(other) = failing_of(&mut self.failing, &self.layout, &self.withheld[&key].sample) {
                other.keys.push(key);
                continue;
            }
            let withheld = self.withheld.remove(&key).expect("it was just read");
            self.withheld_bytes -= withheld.bytes();
            let vnode = if is_last && self.ends_regrouped { vnode_of(&key) } else { withheld.vnode };
            self.due.entry(vnode).or_default().insert(key, withheld);
        }
    }

    /// Takes those of this epoch, and gives the keys that were listed by the doubts which it has lifted.
    fn read_doubts(&mut self) -> Vec<Key> {
        let mut changes = BTreeMap::<DoubtedRows, i64>::new();
        while let Some((_, doubt)) = self.unread.pop_front_if(|((epoch, _), _)| *epoch == self.at.0) {
            if let Doubt::Errors(rows, count) = doubt {
                let sum = changes.entry(rows).or_default();
                *sum = sum.wrapping_add(count);
            }
        }
        let whole_keys =
            changes.keys().filter(|rows| !rows.are_shared && self.view.key.as_ref() == Some(&rows.columns));
        self.failed_keys = whole_keys.map(|rows| rows.hash).collect();
        let mut freed = Vec::new();
        for (DoubtedRows { columns, hash, .. }, count) in changes {
            self.has_doubted_all |= columns.is_empty();
            let by_hash = self.failing.entry(columns).or_default();
            let Failing { errors, keys } = by_hash.remove(&hash).unwrap_or_default();
            match errors.wrapping_add(count) {
                0 => freed.extend(keys),
                errors => _ = by_hash.insert(hash, Failing { errors, keys }),
            }
        }
        freed
    }
}

/// One of those that have the row in doubt.
fn failing_of<'f>(
    failing: &'f mut BTreeMap<Vec<usize>, BTreeMap<u64, Failing>>,
    layout: &RowLayout,
    row: &[u8],
) -> Option<&'f mut Failing> {
    failing.iter_mut().find_map(|(columns, by_hash)| {
        let mut values = Vec::new();
        layout.write_key(row, columns, &mut values);
        by_hash.get_mut(&key_hash(&values))
    })
}
