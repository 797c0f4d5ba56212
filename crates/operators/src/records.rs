//! Records on their way from the sending half of an operator to its receiving half.
//!
//! A payload is all that one worker has for another in one level. It is a run of items, each starting with a vnode: a
//! record's length and bytes follow, or after [`NEXT_NODE`] the node that the next records are for.

use bytes::Bytes;
use freshet_plan::NodeId;
use freshet_protocol::{Rank, Vnode};
use freshet_rows::{Malformed, key_hash, varint, vnode_of_hash};
use freshet_scalar::Error;

use crate::Errors;

const NEXT_NODE: u16 = u16::MAX;

/// Bytes whose meaning only the operator knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record<'a> {
    pub vnode: Vnode,
    pub bytes: &'a [u8],
}

/// One level's payloads while they are written, one for each rank.
pub struct Payloads(Vec<Payload>);

#[derive(Clone, Default)]
struct Payload {
    bytes: Vec<u8>,
    node: Option<NodeId>,
}

impl Payloads {
    pub fn new(members: usize) -> Self {
        Self(vec![Payload::default(); members])
    }

    pub fn finish(self) -> Vec<Bytes> {
        self.0.into_iter().map(|payload| payload.bytes.into()).collect()
    }
}

/// Where a sending half writes.
pub struct Outbox<'a> {
    node: NodeId,
    owners: &'a [Rank],
    payloads: &'a mut Payloads,
    errors: &'a mut dyn Errors,
    sent: usize,
}

impl<'a> Outbox<'a> {
    pub fn new(node: NodeId, owners: &'a [Rank], payloads: &'a mut Payloads, errors: &'a mut dyn Errors) -> Self {
        Self { node, owners, payloads, errors, sent: 0 }
    }

    /// Sends these parts, end to end, as one record. Every worker gets one for [`Vnode::SHARED`].
    #[inline]
    pub fn send(&mut self, vnode: Vnode, parts: &[&[u8]]) {
        let len = parts.iter().map(|part| part.len()).sum::<usize>();
        let payloads = match self.owners.get(vnode.index()) {
            Some(owner) => std::slice::from_mut(&mut self.payloads.0[owner.index()]),
            None => &mut self.payloads.0[..],
        };
        for Payload { bytes, node } in payloads {
            if node.replace(self.node) != Some(self.node) {
                bytes.extend_from_slice(&NEXT_NODE.to_le_bytes());
                bytes.extend_from_slice(&self.node.0.to_le_bytes());
            }
            bytes.extend_from_slice(&vnode.0.to_le_bytes());
            varint::put(bytes, len as u64);
            parts.iter().for_each(|part| bytes.extend_from_slice(part));
            self.sent += 3 + len;
        }
    }

    /// Places a key differently for each node, so that many nodes with the same few keys still use all workers.
    #[inline]
    pub fn own_vnode(&self, key: &[u8]) -> Vnode {
        vnode_of_hash(key_hash(key) ^ u64::from(self.node.0).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// About how many bytes went through it.
    pub fn sent(&self) -> usize {
        self.sent
    }
}

impl Errors for Outbox<'_> {
    fn error(&mut self, output: Option<u32>, error: &Error, count: i64) {
        self.errors.error(output, error, count);
    }
}

/// Reads a payload without copying it: a node, that node's records, the next node, and so on.
pub struct PayloadReader<'a>(pub &'a [u8]);

impl<'a> PayloadReader<'a> {
    pub fn next_node(&mut self) -> Result<Option<NodeId>, Malformed> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let rest = self.0.strip_prefix(&NEXT_NODE.to_le_bytes()).and_then(<[u8]>::split_first_chunk);
        let (node, rest) = rest.ok_or_else(|| Malformed("records for no node".into()))?;
        self.0 = rest;
        Ok(Some(NodeId(u32::from_le_bytes(*node))))
    }

    #[inline]
    pub fn next_record(&mut self) -> Result<Option<Record<'a>>, Malformed> {
        let Some((vnode, mut rest)) = self.0.split_first_chunk() else { return Ok(None) };
        let vnode = Vnode(u16::from_le_bytes(*vnode));
        if vnode > Vnode::SHARED {
            return Ok(None);
        }
        let bytes = varint::take_bytes(&mut rest).ok_or_else(|| Malformed("a record is cut short".into()))?;
        self.0 = rest;
        Ok(Some(Record { vnode, bytes }))
    }
}
