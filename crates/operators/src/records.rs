//! Records on their way from the sending half of an operator to its receiving half.
//!
//! A payload is all that one worker has for another in one level. It is a series of runs, each of them a node, a
//! length, and so many bytes of records for that node. A record is its vnode, its length and its bytes. So payloads
//! concatenate, and a receiver need not touch a record until just before its operator does.

use bytes::Bytes;
use freshet_plan::NodeId;
use freshet_protocol::{Rank, Vnode};
use freshet_rows::{Malformed, key_hash, varint, vnode_of_hash};
use freshet_scalar::Error;

use crate::Errors;

/// Bytes whose meaning only the operator knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record<'a> {
    pub vnode: Vnode,
    pub bytes: &'a [u8],
}

/// One level's payloads while they are written, one for each rank.
pub struct Payloads(Vec<Payload>);

struct Payload {
    bytes: Vec<u8>,
    /// The node of the last run, and where its records start.
    run: Option<(NodeId, usize)>,
}

impl Payload {
    #[cold]
    fn start_run(&mut self, node: NodeId) {
        self.end_run();
        self.bytes.extend_from_slice(&node.0.to_le_bytes());
        self.bytes.extend_from_slice(&[0; 4]);
        self.run = Some((node, self.bytes.len()));
    }

    fn end_run(&mut self) {
        if let Some((_, start)) = self.run {
            let len = u32::try_from(self.bytes.len() - start).expect("a run under 4 GiB");
            self.bytes[start - 4..start].copy_from_slice(&len.to_le_bytes());
        }
    }
}

impl Payloads {
    /// `bytes` are about how many each will have.
    pub fn new(members: usize, bytes: usize) -> Self {
        Self((0..members).map(|_| Payload { bytes: Vec::with_capacity(bytes), run: None }).collect())
    }

    pub fn finish(mut self) -> Vec<Bytes> {
        self.0.iter_mut().for_each(Payload::end_run);
        self.0.into_iter().map(|payload| payload.bytes.into()).collect()
    }
}

/// Where a sending half writes.
pub struct Outbox<'a> {
    node: NodeId,
    owners: &'a [Rank],
    local: Option<Vnode>,
    payloads: &'a mut Payloads,
    errors: &'a mut dyn Errors,
    sent: usize,
}

impl<'a> Outbox<'a> {
    /// `local` is a vnode that this thread owns, if there is any.
    pub fn new(
        node: NodeId,
        owners: &'a [Rank],
        local: Option<Vnode>,
        payloads: &'a mut Payloads,
        errors: &'a mut dyn Errors,
    ) -> Self {
        Self { node, owners, local, payloads, errors, sent: 0 }
    }

    /// Where to send records that should stay on this thread. It is the same throughout a generation, and is some other
    /// thread's vnode only if this one owns none.
    pub fn local_vnode(&self) -> Vnode {
        self.local.unwrap_or_default()
    }

    /// Whether records for [`Outbox::local_vnode`] come back to this very operator.
    pub fn owns_local_vnode(&self) -> bool {
        self.local.is_some()
    }

    /// Counts bytes that the operator keeps in place of a record, until its receiving half runs, as if they had been sent.
    pub fn hold(&mut self, bytes: usize) {
        self.sent += bytes;
    }

    /// Sends these parts, end to end, as one record. Every worker gets one for [`Vnode::SHARED`].
    #[inline]
    pub fn send(&mut self, vnode: Vnode, parts: &[&[u8]]) {
        let len = parts.iter().map(|part| part.len()).sum::<usize>();
        let payloads = match self.owners.get(vnode.index()) {
            Some(owner) => std::slice::from_mut(&mut self.payloads.0[owner.index()]),
            None => &mut self.payloads.0[..],
        };
        for payload in payloads {
            if payload.run.is_none_or(|(node, _)| node != self.node) {
                payload.start_run(self.node);
            }
            let bytes = &mut payload.bytes;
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

    /// How many workers there are in this generation.
    pub fn workers(&self) -> usize {
        self.payloads.0.len()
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

/// Records for one node, still unread.
#[derive(Clone, Copy)]
pub struct Records<'a>(&'a [u8]);

impl<'a> Records<'a> {
    /// Their size.
    pub fn bytes(self) -> usize {
        self.0.len()
    }

    /// Takes the first run off a payload.
    pub fn take(payload: &mut &'a [u8]) -> Result<(NodeId, Self), Malformed> {
        let mut number = || Some(u32::from_le_bytes(payload.split_off(..4)?.try_into().ok()?));
        let run = number().zip(number()).and_then(|(node, len)| Some((node, payload.split_off(..len as usize)?)));
        run.map(|(node, records)| (NodeId(node), Self(records)))
            .ok_or_else(|| Malformed("a payload is cut short".into()))
    }

    #[inline]
    pub fn visit(mut self, mut visit: impl FnMut(Record<'a>)) -> Result<(), Malformed> {
        while let Some((vnode, mut rest)) = self.0.split_first_chunk() {
            let vnode = Vnode(u16::from_le_bytes(*vnode));
            let Some(bytes) = varint::take_bytes(&mut rest).filter(|_| vnode <= Vnode::SHARED) else { break };
            visit(Record { vnode, bytes });
            self.0 = rest;
        }
        if self.0.is_empty() { Ok(()) } else { Err(Malformed("a record is cut short, or for no vnode".into())) }
    }
}
