//! Says under which name each barrier of an epoch goes through the exchange.
//!
//! The exchange carries each stage's epochs in order. When an epoch turns out to need a second step, some members have already
//! sent later epochs' barriers, so that step can't use the same channels. But only the oldest open epoch can have
//! finished a step, and it has one barrier at a time. So those barriers are simply numbered, and go on the channel of stage 0, to which nothing else is sent.

use freshet_protocol::{Epoch, Stage};

#[derive(Clone, Copy)]
pub struct Barrier {
    pub epoch: Epoch,
    pub stage: Stage,
}

/// Counts a generation's barriers that follow an epoch's first step. All members count alike.
#[derive(Default)]
pub struct LaterBarriers(u64);

impl LaterBarriers {
    pub fn next(&mut self) -> Barrier {
        self.0 += 1;
        Barrier { epoch: Epoch(self.0), stage: Stage(0) }
    }
}
