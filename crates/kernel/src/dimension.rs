//! Stores a dimension, and keeps the copies of its rows up to date in the shards that follow them.
//!
//! In each epoch, shards begin to follow rows first, then rows are edited, and then shards stop following. So a shard has
//! every row that its facts reach before the epoch or after it, in both versions.

use freshet_operators::sizes::BATCH_ROWS;
use freshet_operators::{Context, Division, Emit, Operator, Outbox, OverBudget, Record, counts};
use freshet_plan::{NodeId, Type};
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_BYTES_MAX, Batch, Codec, varint, vnode_of};
use freshet_rowstore::{split, unread};
use freshet_state::{Index, Key, Map};

use crate::interner::Interner;
use crate::keys::KeyProgram;
use crate::message::{Audience, Messages, Request, Update, tag};
use crate::registry::{PathId, PlanChange, adapt, register};
use crate::shape::{Path, Shape};
use crate::values::decode;

/// The slots of its maps.
const ROWS: u8 = 0;
const REGISTRY: u8 = 1;
/// The slot of the index that lists, under each key, the number of a path and a shard, with its count of references.
const FOLLOWERS: u8 = 0;

pub struct Dimension {
    key: Codec,
    types: Vec<Type>,
    /// In the order of their outputs.
    lookups: Vec<Lookup>,
    /// For each of those, its number in the state. It is known from the first call on.
    numbers: Option<Vec<u64>>,
}

/// A path of some kernel that ends in this dimension.
struct Lookup {
    output: usize,
    /// Among its kernel's paths.
    position: usize,
    path: Path,
    /// The paths that go on from it, in the order of [`Path::children`].
    children: Vec<(PathId, KeyProgram)>,
}

/// What has happened to a row that a shard follows. A version is empty if there is no row.
#[derive(Clone, Copy)]
struct Event<'a> {
    shard: Vnode,
    key: &'a [u8],
    old: &'a [u8],
    new: &'a [u8],
}

/// A request, its key in the state, and the position of its lookup.
type Asked<'a> = (Request<'a>, Key<'a>, usize);

impl Dimension {
    pub fn new<'a>(
        id: NodeId,
        plan: &freshet_plan::kernel::Dimension,
        kernels: impl Iterator<Item = &'a Shape>,
        types: &[Type],
    ) -> Self {
        let mut lookups = Vec::new();
        for Shape { paths, .. } in kernels {
            for (position, path) in paths.iter().enumerate().filter(|(_, path)| path.dimension.node == id) {
                let child = |child: &usize| (paths[*child].id, KeyProgram::new(&paths[*child].key));
                let (path, output) = (path.clone(), path.dimension.output as usize);
                lookups.push(Lookup { output, position, children: path.children.iter().map(child).collect(), path });
            }
        }
        lookups.sort_by_key(|lookup| lookup.output);
        assert!(lookups.is_sorted_by(|a, b| a.output < b.output), "each lookup has an output of its own");
        let (key, values) = types.split_at(plan.key_columns);
        Self { key: Codec::keys(key), types: values.to_vec(), lookups, numbers: None }
    }

    /// The ids of its lookups, and then those of their children. A child may end here too, so its id is inverted.
    fn ids(&self) -> Vec<PathId> {
        let children = self.lookups.iter().flat_map(|lookup| &lookup.children).map(|(id, _)| !id);
        self.lookups.iter().map(|lookup| lookup.path.id).chain(children).collect()
    }

    /// Brings a vnode into line with the plan.
    fn adapt(
        &self,
        (rows, followers): (&Map, &mut Index),
        numbers: &[u64],
        (vnode, change): (Vnode, &PlanChange),
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let retired =
            change.retired_entries(|visit| followers.for_each_term(vnode, u64::MAX, visit), |_, row| row, out);
        retired.iter().for_each(|(key, row, count)| followers.discard(Key::new(vnode, key), row, *count));

        // A new path that goes on from an older one is requested for all rows that are followed already.
        let mut are_new = &change.is_new[self.lookups.len()..];
        for (at, lookup) in self.lookups.iter().enumerate() {
            let are_new = are_new.split_off(..lookup.children.len()).expect("each child is registered");
            if change.is_new[at] || !are_new.contains(&true) {
                continue;
            }
            let (listed, mut events) = (Vec::from_iter(followers.scan(vnode)), Vec::new());
            for listed in listed.chunks(rows.prefetch_keys()) {
                rows.prefetch(&Vec::from_iter(listed.iter().map(|(key, _)| Key::new(vnode, key))));
                for &(key, of_key) in listed {
                    let new = rows.get(Key::new(vnode, key)).unwrap_or_default();
                    let own =
                        of_key.iter().map(|(it, _)| read_follower(it)).filter(|(number, _)| *number == numbers[at]);
                    events.extend(own.map(|(_, shard)| Event { shard, key, old: &[], new }));
                }
            }
            out.has_read(listed.len(), rows.size(vnode) as usize);
            self.announce(lookup, None, &events, |child| are_new[child], out)?;
        }
        Ok(())
    }

    /// Counts the references of requests that all add some, or all take some away.
    fn follow(
        &self,
        (rows, followers): (&Map, &mut Index),
        numbers: &[u64],
        asked: &[Asked],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (mut events, mut follower) = (vec![Vec::new(); self.lookups.len()], Vec::new());
        let is_leaving = asked.first().is_some_and(|(request, ..)| request.references < 0);
        for asked in asked.chunks(followers.prefetch_keys()) {
            let keys: Vec<Key> = asked.iter().map(|(_, key, _)| *key).collect();
            followers.prefetch(&keys);
            rows.prefetch(&keys);
            for &(Request { shard, key, references }, place, lookup) in asked {
                follower.clear();
                varint::put(&mut follower, numbers[lookup]);
                follower.extend_from_slice(&shard.0.to_le_bytes());
                if references == Request::FOR_GOOD && followers.rows(place).count(&follower) != 0 {
                    continue;
                }
                let references = if references == Request::FOR_GOOD { 1 } else { references };
                let count = counts::add_to(followers, place, &follower, references);
                assert!(count >= 0, "a shard gives up only the references that it has");
                if count == references || count == 0 {
                    let row = rows.get(place).unwrap_or_default();
                    let (old, new) = if is_leaving { (row, &[][..]) } else { (&[][..], row) };
                    events[lookup].push(Event { shard, key, old, new });
                }
            }
            out.work(&[])?;
        }
        self.announce_all(if is_leaving { tag::DROP } else { tag::LOAD }, &events, out)
    }

    /// `edits` has each key once, with its new row.
    fn edit(
        &self,
        (rows, followers): (&mut Map, &Index),
        numbers: &[u64],
        edits: &[(Key, &[u8])],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let mut events = vec![Vec::new(); self.lookups.len()];
        for edits in edits.chunks(followers.prefetch_keys()) {
            let keys: Vec<Key> = edits.iter().map(|(key, _)| *key).collect();
            followers.prefetch(&keys);
            rows.prefetch(&keys);
            for &(key, new) in edits {
                let old = rows.get(key).unwrap_or_default();
                for (number, shard) in followers.rows(key).iter().map(|(follower, _)| read_follower(follower)) {
                    let lookup = numbers.iter().position(|it| *it == number).expect("retired paths were purged");
                    events[lookup].push(Event { shard, key: key.bytes(), old, new });
                }
            }
        }
        self.announce_all(tag::EDIT, &events, out)?;
        edits.iter().for_each(|&(key, new)| if new.is_empty() { rows.remove(key) } else { rows.put(key, new) });
        Ok(())
    }

    fn announce_all(&self, tag: u8, events: &[Vec<Event>], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut by_lookup = self.lookups.iter().zip(events);
        by_lookup.try_for_each(|(lookup, events)| self.announce(lookup, Some(tag), events, |_| true, out))
    }

    /// Tells the kernel of events, if there is a tag for that, and the dimensions of some children what they refer to.
    fn announce(
        &self,
        lookup: &Lookup,
        tag: Option<u8>,
        mut events: &[Event],
        tells_child: impl Fn(usize) -> bool,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let Lookup { output, position, path, children } = lookup;
        while !events.is_empty() {
            let size = |event: &Event| event.old.len() + event.new.len();
            let events = crate::batches::take_batch(&mut events, BATCH_ROWS.get(), BATCH_BYTES_MAX, size);
            // Only the versions that exist are split.
            let mut versions = Vec::with_capacity(events.len());
            let mut place = |row| (!<[u8]>::is_empty(row)).then(|| (versions.len(), versions.push(row)).0);
            let places: Vec<[Option<usize>; 2]> = events.iter().map(|it| [place(it.old), place(it.new)]).collect();
            let len = versions.len();
            let shards =
                events.iter().zip(&places).flat_map(|(event, places)| places.iter().flatten().map(|_| event.shard));
            let shards: Vec<Vnode> = shards.collect();
            let fields = split(&self.types, versions, |value| path.copied.contains(&value));
            // A row from before its table gained a column has no field for that.
            let field = |value: usize, place: usize| {
                Some(fields[value][place]).filter(|it| !it.is_empty()).unwrap_or(Interner::NULL)
            };

            if let Some(tag) = tag {
                let mut messages = Messages::new(*output, Audience::Kernel);
                for (&Event { shard, key, .. }, &[old, new]) in events.iter().zip(&places) {
                    let is_changed = |value: &usize| old.map(|it| field(*value, it)) != new.map(|it| field(*value, it));
                    if tag != tag::EDIT || path.copied.iter().any(is_changed) {
                        messages.add(shard, out, |bytes| {
                            Update { shard, key, row: &[] }.write(tag, *position, bytes);
                            if let Some(place) = if tag == tag::DROP { old } else { new } {
                                path.copied.iter().for_each(|value| freshet_state::append(bytes, field(*value, place)));
                            }
                        })?;
                    }
                }
                messages.flush(out)?;
            }
            for (at, (_, key)) in children.iter().enumerate().filter(|(at, _)| tells_child(*at) && len > 0) {
                // What a shard gives up and what it gains are not netted, since it needs both during the epoch.
                let mut copied = vec![unread(len); path.copied.len()];
                for &column in &key.columns {
                    copied[column] = decode(path.types[column], fields[path.copied[column]].iter().copied());
                }
                let keys = key.distinct(&copied, &shards);
                let mut references = vec![[0, 0]; keys.shards.len()];
                for places in &places {
                    let [old, new] = places.map(|place| Some(keys.of_row[place?] as usize));
                    old.filter(|_| old != new).inspect(|old| references[*old][0] -= 1);
                    new.filter(|_| old != new).inspect(|new| references[*new][1] += 1);
                }
                let mut messages = Messages::new(*output, Audience::Dimension(path.children[at]));
                for (at, shard, key) in keys.valid() {
                    for references in references[at].into_iter().filter(|references| *references != 0) {
                        messages.request(Request { shard, key, references }, out)?;
                    }
                }
                messages.flush(out)?;
            }
        }
        Ok(())
    }
}

/// The number of a path, and a shard.
fn read_follower(mut bytes: &[u8]) -> (u64, Vnode) {
    let number = varint::take(&mut bytes).expect("a follower names its path");
    (number, Vnode(u16::from_le_bytes([bytes[0], bytes[1]])))
}

/// Each key that these changes leave with another row than before, and that row.
fn net<'a>(mut changes: Vec<(Key<'a>, &'a [u8], i64)>) -> Vec<(Key<'a>, &'a [u8])> {
    changes.sort_unstable();
    let edit = |changes: &[(Key<'a>, &'a [u8], i64)]| {
        let count = |same: &[(Key, &[u8], i64)]| same.iter().fold(0, |sum, change| counts::add(sum, change.2));
        let netted = changes.chunk_by(|a, b| a.1 == b.1).map(|same| (count(same), same[0].1));
        let (count, row) = netted.filter(|(count, _)| *count != 0).max()?;
        Some((changes[0].0, if count > 0 { row } else { &[] }))
    };
    changes.chunk_by(|a, b| a.0 == b.0).filter_map(edit).collect()
}

impl Operator for Dimension {
    /// A record begins with the number of its input, counted from one.
    fn push(&mut self, input: usize, batch: &Batch, outbox: &mut Outbox) {
        let mut head = Vec::new();
        varint::put(&mut head, input as u64 + 1);
        if let Some(output) = input.checked_sub(1) {
            if let Ok(lookup) = self.lookups.binary_search_by_key(&output, |lookup| lookup.output) {
                Audience::Dimension(self.lookups[lookup].position).forward(batch, &head, outbox);
            }
            return;
        }
        let (key, values) = batch.columns.split_at(self.key.fields().len());
        let (keys, rows) = (self.key.encode(key, batch.len()), Codec::rows(&self.types).encode(values, batch.len()));
        for ((key, row), count) in keys.iter().zip(rows.iter()).zip(&batch.counts) {
            head.truncate(1);
            varint::put_signed(&mut head, *count);
            varint::put(&mut head, key.len() as u64);
            outbox.send(vnode_of(key), &[&head, key, row]);
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut rows, mut followers, mut due) = (context.tables.map(ROWS), context.tables.index(FOLLOWERS), None);
        if self.numbers.is_none() {
            let (numbers, change) = register(context.tables.map(REGISTRY), &self.ids());
            (self.numbers, due) = (Some(numbers), Some((change, followers.vnodes())));
        }
        let numbers = self.numbers.as_deref().unwrap_or_default();
        let records = adapt(due, records, out, |vnode, change, out| {
            self.adapt((&rows, &mut followers), numbers, (vnode, change), out)
        })?;
        let (mut changes, mut coming, mut leaving) = (Vec::new(), Vec::new(), Vec::new());
        for &Record { vnode, mut bytes } in &*records {
            let input = varint::take(&mut bytes).expect("a record names its input") as usize - 1;
            if let Some(output) = input.checked_sub(1) {
                let (request, lookup) = (Request::read(bytes), self.lookups.partition_point(|it| it.output < output));
                let asked = if request.references < 0 { &mut leaving } else { &mut coming };
                asked.push((request, Key::new(vnode, request.key), lookup));
            } else {
                let head = varint::take_signed(&mut bytes).zip(varint::take_bytes(&mut bytes));
                let (count, key) = head.expect("a change has a count and a key");
                changes.push((Key::new(vnode, key), bytes, count));
            }
        }
        self.follow((&rows, &mut followers), numbers, &coming, out)?;
        for edits in net(changes).chunks(BATCH_ROWS.get()) {
            self.edit((&mut rows, &followers), numbers, edits, out)?;
            out.work(&[])?;
        }
        self.follow((&rows, &mut followers), numbers, &leaving, out)
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }
}
