//! What a task must claim, so that no other touches the vertices that it runs.
//!
//! A vertex has two claims. One is for whatever its input is pushed to, and the other for its receiving half and its tables.

use std::collections::BTreeSet;

use super::{Circuit, Entrance, Kind};

fn of_input(vertex: usize) -> u32 {
    2 * vertex as u32
}

fn of_state(vertex: usize) -> u32 {
    2 * vertex as u32 + 1
}

impl Circuit {
    /// Whether these claims let a task push to a vertex, or have it receive.
    pub fn is_claimed(&self, vertex: usize, claims: &[u32]) -> bool {
        claims.contains(&if self.vertices[vertex].has_state { of_state(vertex) } else { of_input(vertex) })
    }

    pub fn claim_sender(&self, vertex: usize, claims: &mut Vec<u32>) {
        claims.push(of_input(vertex));
    }

    pub fn claim_receiver(&self, vertex: usize, claims: &mut Vec<u32>) {
        let this = &self.vertices[vertex];
        claims.push(of_state(vertex));
        claims.extend(this.sender.is_none().then(|| of_input(vertex)));
        claims.extend((this.kind == Kind::Kernel).then(|| of_state(this.inputs[0].vertex)));
    }

    /// All that a vertex's output passes through, up to the sending halves.
    pub fn claim_readers(&self, vertex: usize, claims: &mut Vec<u32>) {
        claims.extend_from_slice(self.vertices[vertex].reach.get_or_init(|| {
            let (mut unvisited, mut reach) = (vec![vertex], BTreeSet::new());
            while let Some(vertex) = unvisited.pop() {
                let readers = self.vertices[vertex].outputs.iter().flat_map(|output| &output.readers);
                let readers = readers.map(|reader| reader.vertex);
                let new = readers.filter(|reader| reach.insert(of_input(*reader)));
                unvisited.extend(new.filter(|reader| !self.vertices[*reader].has_state));
            }
            reach.into_iter().collect()
        }));
    }

    /// For a table's live rows.
    pub fn claim_entrance(&self, entrance: &Entrance, claims: &mut Vec<u32>) {
        if entrance.keyed {
            return self.claim_sender(entrance.vertex, claims);
        }
        self.claim_readers(entrance.vertex, claims);
        entrance.late.inspect(|(_, source)| self.claim_readers(*source, claims));
    }
}
