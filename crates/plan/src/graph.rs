//! The one dataflow that computes all views.

use std::collections::BTreeMap;

use freshet_protocol::ViewId;
use serde::{Deserialize, Serialize};

use crate::{Op, Type};

/// Names a node and its state for as long as it lives. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

/// One of a node's outputs. Only a node that serves several views at once has more than one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub node: NodeId,
    pub output: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Graph {
    pub nodes: BTreeMap<NodeId, Node>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Node {
    pub task: Task,
    pub inputs: Vec<Stream>,
    /// The columns of each output.
    pub outputs: Vec<Vec<Type>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Task {
    Op(Op),
    /// Keeps a view's rows, recent changes and errors, and yields its net changes.
    Sink(ViewId),
}
