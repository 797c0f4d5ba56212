//! What the operators of a kernel say to each other.
//!
//! A message leaves a receiving half as a row of [`freshet_plan::kernel::MESSAGE`]: an address and some bytes. Several nodes
//! read that stream, and the one that the address names sends the bytes on, as a record for the address's vnode.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int64Array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::Int64Type;
use freshet_operators::{Emit, Outbox, OverBudget};
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, varint};
use freshet_rowstore::StoredRow;

/// The node that a message is for.
#[derive(Clone, Copy)]
pub enum Audience {
    Kernel,
    /// The one that serves the path at this position.
    Dimension(usize),
}

impl Audience {
    fn address(self, vnode: Vnode) -> i64 {
        let node = if let Self::Dimension(path) = self { path as i64 + 1 } else { 0 };
        node << u16::BITS | i64::from(vnode.0)
    }

    /// Sends on a batch of messages if they are for this node, each after a prefix.
    pub fn forward(self, messages: &Batch, prefix: &[u8], outbox: &mut Outbox) {
        let addresses = messages.columns[0].as_primitive::<Int64Type>().values();
        if addresses.first().is_some_and(|first| *first == self.address(Vnode(*first as u16))) {
            for (address, bytes) in addresses.iter().zip(messages.columns[1].as_binary::<i32>().iter().flatten()) {
                outbox.send(Vnode(*address as u16), &[prefix, bytes]);
            }
        }
    }
}

/// Gathers messages for one node into batches.
pub struct Messages {
    output: u32,
    audience: Audience,
    addresses: Vec<i64>,
    lengths: Vec<usize>,
    bytes: Vec<u8>,
}

impl Messages {
    pub fn new(output: usize, audience: Audience) -> Self {
        Self { output: output as u32, audience, addresses: Vec::new(), lengths: Vec::new(), bytes: Vec::new() }
    }

    #[inline]
    pub fn add(
        &mut self,
        vnode: Vnode,
        out: &mut dyn Emit,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), OverBudget> {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.lengths.push(self.bytes.len() - start);
        self.addresses.push(self.audience.address(vnode));
        if self.lengths.len() < BATCH_ROWS_MAX && self.bytes.len() < BATCH_BYTES_MAX { Ok(()) } else { self.flush(out) }
    }

    #[inline]
    pub fn request(&mut self, request: Request, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.add(freshet_rows::vnode_of(request.key), out, |bytes| {
            bytes.extend_from_slice(&request.shard.0.to_le_bytes());
            varint::put_signed(bytes, request.references);
            bytes.extend_from_slice(request.key);
        })
    }

    pub fn forget(&mut self, shard: Vnode, block: u64, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.add(shard, out, |bytes| {
            bytes.push(tag::FORGET);
            varint::put(bytes, block);
        })
    }

    pub fn flush(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let len = self.lengths.len();
        if len == 0 {
            return Ok(());
        }
        let (offsets, bytes) = (OffsetBuffer::from_lengths(self.lengths.drain(..)), std::mem::take(&mut self.bytes));
        let addresses: ArrayRef = Arc::new(Int64Array::from(std::mem::take(&mut self.addresses)));
        let columns = vec![addresses, Arc::new(BinaryArray::new(offsets, bytes.into(), None))];
        out.emit(self.output, Batch::inserts(columns, len))
    }
}

/// Tells a dimension that a shard has more or fewer references to a key. The shard follows the key while it has any.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub shard: Vnode,
    pub key: &'a [u8],
    /// Or else [`Request::FOR_GOOD`].
    pub references: i64,
}

impl<'a> Request<'a> {
    /// The shard will never stop following the key, so its references need not be counted.
    pub const FOR_GOOD: i64 = 0;

    pub fn read(bytes: &'a [u8]) -> Self {
        let (shard, mut key) = bytes.split_first_chunk().expect("a request names its shard");
        let references = varint::take_signed(&mut key).expect("a request has a count");
        Self { shard: Vnode(u16::from_le_bytes(*shard)), key, references }
    }
}

/// The first byte of a message for a kernel. It works on an epoch's messages in this order.
pub mod tag {
    /// An [`super::Update`] with a row that the shard begins to follow, as it was before the epoch.
    pub const LOAD: u8 = 1;
    /// A replay that was cut short: its path, the id from which it goes on, and its edits.
    pub const CURSOR: u8 = 2;
    /// An [`super::Update`] with a row's new version.
    pub const EDIT: u8 = 3;
    /// A block of appended facts.
    pub const BLOCK: u8 = 4;
    /// Some [`super::FactChange`]s. They are netted, and those of one fact are together, in the order of their counts.
    pub const CHANGES: u8 = 5;
    /// The number of a block that has expired.
    pub const FORGET: u8 = 6;
    /// An [`super::Update`] with the last version of a row that the shard no longer follows.
    pub const DROP: u8 = 7;
}

/// A version of the copy that a shard has for a key.
#[derive(Clone, Copy)]
pub struct Update<'a> {
    pub shard: Vnode,
    pub key: &'a [u8],
    /// The copied values. It is empty if the dimension has no such row.
    pub row: &'a [u8],
}

impl<'a> Update<'a> {
    /// The length of the tag and the path, with which its message begins.
    pub const HEAD_BYTES: usize = 3;

    pub fn head(tag: u8, path: usize) -> [u8; Update::HEAD_BYTES] {
        let [high, low] = u16::try_from(path).expect("a kernel has under 65,536 lookups").to_be_bytes();
        [tag, high, low]
    }

    pub fn path(message: &[u8]) -> usize {
        u16::from_be_bytes([message[1], message[2]]).into()
    }

    pub fn write(self, tag: u8, path: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(&Self::head(tag, path));
        varint::put_bytes(out, self.key);
        out.extend_from_slice(self.row);
    }

    pub fn read(shard: Vnode, message: &'a [u8]) -> Self {
        let mut row = &message[Self::HEAD_BYTES..];
        Self { shard, key: varint::take_bytes(&mut row).expect("an update has a key"), row }
    }
}

/// A change of facts that may be retracted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FactChange<'a> {
    /// Until the directory has placed the fact, this is its home.
    pub shard: Vnode,
    /// Of the fact's identity.
    pub hash: u32,
    pub row: StoredRow<'a>,
}

impl<'a> FactChange<'a> {
    pub fn write(self, out: &mut Vec<u8>) {
        varint::put_signed(out, self.row.count);
        out.extend_from_slice(&self.hash.to_le_bytes());
        varint::put_bytes(out, self.row.bytes);
    }

    /// Those that were written one after another.
    pub fn read(shard: Vnode, mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let count = varint::take_signed(&mut bytes)?;
            let hash = u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?);
            Some(Self { shard, hash, row: StoredRow { count, bytes: varint::take_bytes(&mut bytes)? } })
        })
    }
}
