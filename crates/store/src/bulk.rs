//! Reads of many objects, as when vnodes are loaded.
//!
//! A bucket serves everybody from one queue. So a read that can wait keeps fewer requests in flight whenever answers come
//! later than they can, and leaves the store to the input and to recoveries.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::persist::Urgency;

/// The requests that a read which can wait has in flight at first, and at the least.
const WINDOW_START: usize = 4;
const WINDOW_MIN: usize = 2;

/// What calls of [`Store::read_bulk`](crate::Store::read_bulk) share with whoever waits for them.
#[derive(Default)]
pub struct Bulk {
    answered: AtomicBool,
    can_wait: AtomicBool,
}

impl Bulk {
    /// Whether the store has answered since the last call. That tells a large read that makes progress from one that is stuck.
    pub fn take_answered(&self) -> bool {
        self.answered.swap(false, Relaxed)
    }

    /// That of its requests, if the store's handle has this one.
    pub(crate) fn urgency(&self, of_handle: Urgency) -> Urgency {
        if self.can_wait.load(Relaxed) { Urgency::Patient } else { of_handle }
    }

    /// It also applies to the reads that have begun.
    pub fn set_can_wait(&self, can_wait: bool) {
        self.can_wait.store(can_wait, Relaxed);
    }
}

/// How many requests one read may have in flight.
pub(crate) struct Window<'a> {
    bulk: &'a Bulk,
    of_handle: Urgency,
    patient: usize,
    urgent: usize,
}

impl Window<'_> {
    pub fn new(bulk: &Bulk, of_handle: Urgency, urgent: usize) -> Window<'_> {
        Window { bulk, of_handle, patient: WINDOW_START, urgent }
    }

    pub fn size(&self) -> usize {
        if self.bulk.urgency(self.of_handle) == Urgency::Patient { self.patient } else { self.urgent }
    }

    pub fn note_reply(&mut self, has_queued: bool) {
        self.bulk.answered.store(true, Relaxed);
        self.patient = if has_queued { self.patient - 1 } else { self.patient + 1 }.clamp(WINDOW_MIN, self.urgent);
    }
}
