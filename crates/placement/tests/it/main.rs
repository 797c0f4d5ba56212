mod membership;
mod skew;

use freshet_placement::{Candidate, place};
use freshet_protocol::{Name, Rank};

/// The owner of each vnode, together with the candidates that the owners are indexes into.
#[derive(Clone, Default)]
struct Table {
    members: Vec<Candidate>,
    owners: Vec<Rank>,
}

impl Table {
    fn new(weights: impl IntoIterator<Item = u32>) -> Self {
        Self::default().with(weights.into_iter().enumerate().map(|(id, weight)| candidate(id, weight)).collect())
    }

    fn with(&self, members: Vec<Candidate>) -> Self {
        let names: Vec<Name> = self.members.iter().map(|member| member.name.clone()).collect();
        Self { owners: place(&names, &self.owners, &members), members }
    }

    fn without(&self, rank: usize) -> Self {
        let mut members = self.members.clone();
        members.remove(rank);
        self.with(members)
    }

    fn names(&self) -> impl Iterator<Item = &Name> {
        self.owners.iter().map(|owner| &self.members[owner.index()].name)
    }

    fn counts(&self) -> Vec<usize> {
        let mut counts = vec![0; self.members.len()];
        self.owners.iter().for_each(|owner| counts[owner.index()] += 1);
        counts
    }
}

fn candidate(id: usize, weight: u32) -> Candidate {
    Candidate { name: format!("w{id}").into(), weight }
}
