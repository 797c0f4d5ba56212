//! Divides the workers of a pool with twins into two *sides*. One side runs every twin A, and the other every twin B.
//!
//! A machine's workers are all on one side, so that no fault of a machine hits both twins of a team. That is given up
//! only if one machine has over two thirds of the workers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use freshet_protocol::Name;
use freshet_protocol::team::{Replica, Twin};

use super::Hand;

/// Workers change sides only once one side has more than this many times the workers of the other.
const RATIO_MAX: f64 = 1.25;

#[derive(Default)]
pub struct Sides(BTreeMap<Name, Twin>);

/// Workers that are on one side together.
struct Group<'a> {
    workers: Vec<&'a Hand>,
    /// How many of them are fit.
    size: usize,
    side: Option<Twin>,
}

impl Sides {
    /// Until the first review, every worker is on side A.
    pub fn of(&self, worker: &Name) -> Twin {
        self.0.get(worker).copied().unwrap_or_default()
    }

    /// Halves a pool that has had no twins. As far as the machines allow, every team keeps half of its workers.
    pub fn halve<'a>(hands: &[Hand], home: impl Fn(&Name) -> Option<&'a Replica>) -> Sides {
        let mut groups = groups(hands, |_| None);
        groups.sort_by_key(|group| home(&group.workers[0].name));
        Sides::place(groups, false)
    }

    /// Gives each new worker a side: that of its machine, that of a replica which `has` it as a member, or the smaller one.
    pub fn review(&mut self, hands: &[Hand], has: impl Fn(&Name) -> Option<Twin>, may_even_out: bool) {
        *self = Sides::place(groups(hands, |worker| self.0.get(worker).copied().or_else(|| has(worker))), may_even_out);
    }

    fn place(mut groups: Vec<Group>, may_even_out: bool) -> Sides {
        groups.sort_by_key(|group| (group.side.is_none(), Reverse(group.size)));
        let smaller = |sizes: [usize; 2]| if sizes[1] < sizes[0] { Twin::B } else { Twin::A };
        let mut sizes = [0; 2];
        for group in &mut groups {
            sizes[*group.side.get_or_insert(smaller(sizes)) as usize] += group.size;
        }
        let (to, from) = (smaller(sizes), smaller(sizes).other());
        if may_even_out && sizes[from as usize] as f64 > RATIO_MAX * sizes[to as usize] as f64 {
            for group in groups.iter_mut().filter(|group| group.side == Some(from) && group.size > 0) {
                if sizes[to as usize] + group.size < sizes[from as usize] {
                    sizes[to as usize] += group.size;
                    sizes[from as usize] -= group.size;
                    group.side = Some(to);
                }
            }
        }
        let workers = groups.iter().flat_map(|group| group.workers.iter().map(move |hand| (hand, group.side)));
        Sides(workers.map(|(hand, side)| (hand.name.clone(), side.unwrap_or_default())).collect())
    }
}

/// Each machine's workers, or each worker by itself, with the side that most of them are on.
fn groups<'a>(hands: &'a [Hand], side: impl Fn(&Name) -> Option<Twin>) -> Vec<Group<'a>> {
    let mut machines = BTreeMap::<&Name, Vec<&Hand>>::new();
    hands.iter().for_each(|hand| machines.entry(&hand.machine).or_default().push(hand));
    let group = |workers: Vec<&'a Hand>| {
        let [a, b] = Twin::BOTH.map(|twin| workers.iter().filter(|hand| side(&hand.name) == Some(twin)).count());
        let side = (a + b > 0).then_some(if b > a { Twin::B } else { Twin::A });
        Group { size: workers.iter().filter(|hand| hand.is_fit).count(), workers, side }
    };
    if machines.values().any(|workers| 3 * workers.len() > 2 * hands.len()) {
        hands.iter().map(|hand| group(vec![hand])).collect()
    } else {
        machines.into_values().map(group).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hands(machines: &[usize]) -> Vec<Hand> {
        let hand = |machine: usize, number| Hand {
            name: format!("w{machine}-{number}").into(),
            machine: machine.to_string().into(),
            is_fit: true,
        };
        machines.iter().enumerate().flat_map(|(machine, size)| (0..*size).map(move |it| hand(machine, it))).collect()
    }

    /// How many fit workers of each machine are on side B.
    fn on_b(sides: &Sides, hands: &[Hand]) -> Vec<usize> {
        let count = |machine: &[Hand]| machine.iter().filter(|it| it.is_fit && sides.of(&it.name) == Twin::B).count();
        hands.chunk_by(|a, b| a.machine == b.machine).map(count).collect()
    }

    #[test]
    fn a_machine_is_on_one_side_unless_it_has_most_workers() {
        for (machines, expected) in
            [(&[24][..], &[12][..]), (&[12, 12], &[0, 12]), (&[8, 8, 8], &[0, 8, 0]), (&[20, 2], &[10, 1])]
        {
            let hands = hands(machines);
            assert_eq!(on_b(&Sides::halve(&hands, |_| None), &hands), expected);
        }
    }

    #[test]
    fn a_second_machine_gets_a_side_of_its_own() {
        let (mut sides, grown) = (Sides::halve(&hands(&[20]), |_| None), hands(&[20, 20]));
        sides.review(&grown, |_| None, true);
        assert_eq!(on_b(&sides, &grown), [0, 20]);
    }

    #[test]
    fn workers_change_sides_only_after_several_losses() {
        let mut hands = hands(&[24]);
        let mut sides = Sides::halve(&hands, |_| None);
        for left_on_b in [11, 10, 10] {
            hands.iter_mut().find(|hand| hand.is_fit && sides.of(&hand.name) == Twin::B).unwrap().is_fit = false;
            sides.review(&hands, |_| None, true);
            assert_eq!(on_b(&sides, &hands), [left_on_b]);
        }
    }
}
