//! Compares writes with the rows that the table has, where a record alone does not say whether it can be applied.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use freshet_delivery::Route;
use freshet_gateway::Gateway;
use freshet_plan::{Table, Type};
use freshet_protocol::Epoch;
use freshet_protocol::gateway::{Keys, Lock, LockId};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_rows::lookup::{Condition, Lookup, RowLayout, Test};
use freshet_rows::{Changes, Codec};
use freshet_uplink::Unread;
use futures::{StreamExt, stream};

use super::Topic;
use super::missed::Missed;
use super::spelling::{CONFLICT, Spelling, USUAL};

/// For the epoch, for a lookup, and for each round of pages.
const WAIT_MAX: Duration = Duration::from_secs(30);
const LOCK_TIME_MAX: Duration = Duration::from_secs(3);
const KEYS_PER_LOOKUP: usize = 16;
const LOOKUPS_AT_ONCE: usize = 1024;

const NO_VALUE: &str = "a large value is unavailable, and the table does not have it from an earlier record; have the \
    connector take a new snapshot, or set the source table's REPLICA IDENTITY to FULL";
const OUTDATED: &str = "a large value is unavailable, and an earlier record that may have changed it was refused; have the \
    connector take a new snapshot of the row, or set the source table's REPLICA IDENTITY to FULL";
const ALL_OUTDATED: &str = "a large value is unavailable, and Freshet can't tell for which rows all earlier refused records \
    were; have the connector take a new snapshot, and then run ALTER TABLE .. SET (kafka_trust_rows = 'true')";

/// Stands for the key of a refused record that does not tell its row. No encoded key is empty.
pub(super) const ANY_ROW: Vec<u8> = Vec::new();

/// One record's write to a key.
pub(super) struct KeyWrite {
    /// The record's partition and offset. A batch applies the writes to one key in this order.
    pub record: (i32, u64),
    /// As [`Codec::keys`] encodes it.
    pub key: Vec<u8>,
    pub spelling: Spelling,
    pub operation: Operation,
    /// The [`present`] values of its row.
    pub present: u64,
    /// Whether the record can't be decoded, so that its row misses this write.
    pub is_refused: bool,
}

impl KeyWrite {
    pub fn is_unusual(&self) -> bool {
        self.spelling.is_some() && self.spelling != USUAL
    }

    /// The bits of the columns that keep the values which the row has.
    pub fn kept(&self) -> u64 {
        if let Operation::Update { kept } = self.operation { kept } else { 0 }
    }
}

/// A bit for each of a row's first 64 columns that has the source's value. A NULL in an added column may only mean that the
/// row is older than the column.
pub(super) fn present(table: &Table, columns: &[ArrayRef], row: usize) -> u64 {
    let first_width = table.columns.len() - table.alterations.added.len();
    let bit = |(at, column): (usize, &ArrayRef)| u64::from(at < first_width || column.is_valid(row)) << at;
    columns.iter().enumerate().take(u64::BITS as usize).map(bit).sum()
}

/// The spellings and the [`present`] values of rows, by their encoded keys.
pub(super) type Stored = HashMap<Vec<u8>, (Spelling, u64)>;

/// Why records must be refused, by their partitions and offsets.
pub(super) type Conflicts = BTreeMap<(i32, u64), &'static str>;

/// The records that would replace or delete a row of another spelling, or keep a value that the table lacks or has `missed`
/// a change of. It brings that up to date. `rows` needs only the keys that can have such a conflict.
pub(super) fn conflicts(table: &Table, mut writes: Vec<KeyWrite>, mut rows: Stored, missed: &mut Missed) -> Conflicts {
    let values = table.live_columns().filter(|(at, _)| !table.key.iter().flatten().any(|key| key == at));
    let named: u64 = values.filter_map(|(at, _)| 1u64.checked_shl(at as u32)).sum();
    writes.sort_unstable_by_key(|write| write.record);
    let mut refused = Conflicts::new();
    for write in writes {
        let (kept, KeyWrite { record, key, spelling, operation, present, is_refused }) = (write.kept() & named, write);
        if key == ANY_ROW {
            missed.everywhere |= named & !kept;
            continue;
        }
        let mut unread = (None, u64::MAX);
        let row = rows.get_mut(&key).unwrap_or(&mut unread);
        let conflict = match kept {
            _ if is_refused => None,
            _ if row.0.zip(spelling).is_some_and(|(stored, new)| stored != new) => Some(CONFLICT),
            0 => None,
            _ if kept & !row.1 != 0 => Some(NO_VALUE),
            _ if kept & missed.everywhere != 0 => Some(ALL_OUTDATED),
            _ => (kept & missed.columns(&key) != 0).then_some(OUTDATED),
        };
        refused.extend(conflict.map(|why| (record, why)));
        if !is_refused && conflict.is_none() {
            *row = if operation == Operation::Delete { (None, 0) } else { (spelling, present | kept) };
            missed.clear(&key);
        } else if let changed @ 1.. = named & row.1 & !kept {
            missed.add(&key, changed);
        }
    }
    refused
}

/// Fills in the rows of these keys, as all sealed batches have left them.
///
/// Different keys may be read at different epochs. If another batch of the topic comes in between, the log refuses the
/// one that these writes are for. None is read before the epoch that this returns.
pub(super) async fn read(gateway: &Gateway, topic: &Topic, rows: &mut Stored) -> Result<Epoch, String> {
    gateway.uplink.sync().await.map_err(|_| "no coordinator answers")?;
    let first = gateway.uplink.cluster().sealed_epoch().unwrap_or_default();
    let mut least = first;
    let mut unread = lookups(&topic.table, rows);
    let (source, reader) = (Source::Table(topic.id), RowReader::new(topic));
    while !unread.is_empty() {
        let version = gateway
            .delivery
            .catalogs()
            .newest()
            .await
            .map_err(|error| freshet_gateway::Error::from(error).to_string())?;
        if !version.catalog.tables.contains_key(&topic.id) {
            return Err("the table has been dropped or truncated".to_owned());
        }
        let route = [Route::of(&version.catalog, source)];
        let at = patiently(gateway.delivery.until_readable(&route, least)).await?;
        let (version, mut needs_scan) = (&version, false);
        let look_up = |lookup: Lookup| {
            let at = at.clone();
            async move {
                (patiently(gateway.delivery.look_up(version, source, (&lookup, &Default::default()), at)).await, lookup)
            }
        };
        let mut answers = stream::iter(std::mem::take(&mut unread)).map(look_up).buffer_unordered(LOOKUPS_AT_ONCE);
        while let Some((answer, lookup)) = answers.next().await {
            match answer? {
                Some(Ok(found)) => reader.note(found.rows.as_bytes(), rows),
                Some(Err(why)) => unread.push(check_too_old(why).map(|()| lookup)?),
                // The key's type can't be looked up, or its rows are too large.
                None => {
                    needs_scan = true;
                    unread.push(lookup);
                }
            }
        }
        if needs_scan && scan(gateway, (source, &route[0]), at.epoch, |page| reader.note(page, rows)).await? {
            break;
        }
        least = at.epoch.next();
    }
    Ok(first)
}

/// Keeps other writers from these keys until the next batch is judged, or for [`LOCK_TIME_MAX`]. No outcome depends on that.
pub(super) async fn lock(gateway: &Gateway, topic: &Topic, keys: Keys) -> LockId {
    let (uplink, id) = (gateway.uplink.clone(), gateway.uplink.store().nonce());
    _ = uplink.lock(Lock { id, table: topic.id, keys }).await;
    tokio::spawn(async move {
        tokio::time::sleep(LOCK_TIME_MAX).await;
        uplink.unlock(id);
    });
    id
}

/// Passes on all rows of a table. Returns `false` if the workers have moved on from the epoch before the last.
async fn scan(
    gateway: &Gateway,
    (source, route): (Source, &Route),
    epoch: Epoch,
    mut take: impl FnMut(&[u8]),
) -> Result<bool, String> {
    let mut contents =
        gateway.uplink.among(route.teams()).contents(source, epoch).up_to(gateway.delivery.page_bytes_max());
    loop {
        match patiently(contents.next()).await? {
            Ok(Some(pages)) => pages.iter().for_each(|page| take(page)),
            Ok(None) => return Ok(true),
            Err(why) => return check_too_old(why).map(|()| false),
        }
    }
}

fn check_too_old(unread: Unread) -> Result<(), String> {
    match unread {
        Unread::TooOld => Ok(()),
        Unread::Failed(failure) => Err(freshet_gateway::Error::from(failure).to_string()),
        Unread::InError(error) => Err(freshet_gateway::Error::from(error).to_string()),
    }
}

async fn patiently<T>(wait: impl Future<Output = T>) -> Result<T, String> {
    let silent = |_| format!("its keys must be compared with the table's, and no worker has answered for {WAIT_MAX:?}");
    tokio::time::timeout(WAIT_MAX, wait).await.map_err(silent)
}

/// Lookups for exactly these keys. Those of one lookup differ only in their last column.
fn lookups(table: &Table, rows: &Stored) -> Vec<Lookup> {
    let key = table.key.as_deref().unwrap_or_default();
    let codec = Codec::keys(&Vec::from_iter(key.iter().map(|at| table.columns[*at].ty)));
    let mut by_prefix = BTreeMap::<Vec<&[u8]>, Vec<Vec<u8>>>::new();
    for mut rest in rows.keys().map(Vec::as_slice) {
        let mut values = Vec::new();
        for field in codec.fields() {
            values.extend(rest.split_off(..field.len(rest)));
        }
        let last = values.pop().expect("a key has a column");
        by_prefix.entry(values).or_default().push(last.to_vec());
    }
    let mut lookups = Vec::new();
    for (prefix, mut lasts) in by_prefix {
        lasts.sort_unstable();
        for lasts in lasts.chunks(KEYS_PER_LOOKUP) {
            let values = prefix.iter().map(|value| vec![value.to_vec()]).chain([lasts.to_vec()]);
            let conditions =
                key.iter().zip(values).map(|(&column, values)| Condition { column, test: Test::OneOf(values) });
            lookups.push(Lookup { conditions: conditions.collect(), ..Lookup::default() });
        }
    }
    lookups
}

/// Finds what [`Stored`] has in a table's encoded rows.
struct RowReader<'a> {
    table: &'a Table,
    layout: RowLayout,
    spelling: Option<usize>,
}

impl RowReader<'_> {
    fn new(topic: &Topic) -> RowReader<'_> {
        let types: Vec<Type> = topic.table.columns.iter().map(|column| column.ty).collect();
        RowReader { table: &topic.table, layout: RowLayout::new(&types), spelling: topic.source.spelling }
    }

    /// Fills in those of the page's rows whose keys are in `rows`.
    fn note(&self, page: &[u8], rows: &mut Stored) {
        let decode = |column: usize| -> ArrayRef {
            let fields = Changes::read(page).map(|(row, _)| self.layout.field(row, column));
            Codec::rows(&[self.table.columns[column].ty]).decode(fields).remove(0)
        };
        let key = self.table.key.as_deref().unwrap_or_default();
        let (types, values): (Vec<_>, Vec<_>) = key.iter().map(|at| (self.table.columns[*at].ty, decode(*at))).unzip();
        let spellings = self.spelling.map(decode);
        let columns = Vec::from_iter((0..self.table.columns.len().min(u64::BITS as usize)).map(decode));
        let keys = Codec::keys(&types).encode(&values, values[0].len());
        for (row, key) in keys.iter().enumerate() {
            if let Some(stored) = rows.get_mut(key) {
                let spelling = spellings.as_ref().filter(|all| all.is_valid(row));
                *stored = (
                    spelling.map(|all| all.as_primitive::<Int64Type>().value(row)),
                    present(self.table, &columns, row),
                );
            }
        }
    }
}
