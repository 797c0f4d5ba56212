//! How a run gets at its lane's state.

use freshet_plan::NodeId;
use freshet_protocol::step::Step;
use freshet_state::{Loan, Tables};

use crate::blame::Probe;
use crate::lane::Lane;
use crate::lanes::Lanes;

pub enum Hold<'a> {
    /// It keeps the lane locked.
    Whole(&'a mut Lane, Step),
    /// Other threads are working in the lane, so it borrows the nodes that it has claimed, and locks the lane only for moments.
    Part(LanePart<'a>),
}

#[derive(Clone, Copy)]
pub struct LanePart<'a> {
    pub lanes: &'a Lanes,
    pub index: usize,
    pub step: Step,
    pub probe: &'a Probe,
}

/// Gives a node back even if its operator unwinds.
struct Borrowed<'a>(Option<Loan>, LanePart<'a>);

impl LanePart<'_> {
    fn lock<T>(self, task: impl FnOnce(&mut Lane) -> T) -> T {
        let mut lane = self.lanes.lock(self.index);
        lane.state.enter(self.step);
        self.probe.in_the_way(|| task(&mut lane))
    }
}

impl Hold<'_> {
    /// For what operators have in common: the history, the backlogs, and the epoch's own state.
    pub fn lane<T>(&mut self, task: impl FnOnce(&mut Lane) -> T) -> T {
        match self {
            Hold::Whole(lane, _) => task(lane),
            Hold::Part(part) => part.lock(task),
        }
    }

    pub fn tables<T>(&mut self, node: NodeId, task: impl FnOnce(Tables) -> T) -> T {
        match *self {
            Hold::Whole(ref mut lane, step) => task(lane.state.tables(node, step)),
            Hold::Part(part) => match &Borrowed(part.lock(|lane| lane.state.lend(node, part.step)), part).0 {
                Some(loan) => task(loan.tables()),
                // It has spilled since the stage was opened.
                None => part.lock(|lane| task(lane.state.tables(node, part.step))),
            },
        }
    }
}

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        if let Some(loan) = self.0.take() {
            self.1.lock(|lane| lane.state.take_back(loan));
        }
    }
}
