//! Placement by load, with costs that are known exactly.

use freshet_placement::{Candidate, Cost, Size, place, relieve};
use freshet_protocol::{Name, Rank, VNODES};

fn even(workers: usize) -> Vec<Rank> {
    (0..VNODES).map(|vnode| Rank((vnode % workers) as u16)).collect()
}

/// Moves until nothing more is worth moving. `cost` is given a vnode and its owner. Returns the number of moves.
fn settle(owners: &mut Vec<Rank>, cost: impl Fn(usize, usize) -> Cost) -> usize {
    let threads = vec![Size::of_threads(1); owners.iter().max().unwrap().index() + 1];
    for moves in 0..10 {
        let costs: Vec<_> = owners.iter().enumerate().map(|(vnode, owner)| cost(vnode, owner.index())).collect();
        let Some(relief) = relieve(owners, &costs, &threads) else { return moves };
        assert!(relief.owners.iter().zip(&*owners).filter(|(new, old)| new != old).count() <= VNODES / 20);
        *owners = relief.owners;
    }
    panic!("it does not settle");
}

fn count(owners: &[Rank], worker: usize) -> usize {
    owners.iter().filter(|owner| owner.index() == worker).count()
}

fn time(time: f64) -> Cost {
    Cost { time, state: 1.0 }
}

#[test]
fn an_even_load_moves_nothing() {
    for workers in [1, 4, 300, 1000] {
        assert_eq!(settle(&mut even(workers), |vnode, _| time(1.0 + (vnode % 7) as f64 / 20.0)), 0);
    }
}

#[test]
fn a_machine_of_half_the_speed_gets_about_half_a_share_and_later_gets_more_back() {
    for workers in [4, 64, 300] {
        let mut owners = even(workers);
        settle(&mut owners, |_, owner| time(if owner == 0 { 2.0 } else { 1.0 }));
        let share = count(&owners, 0) as f64 * workers as f64 / VNODES as f64;
        assert!((0.45..0.7).contains(&share), "{share} of a share among {workers}");
    }
    let mut owners = even(8);
    settle(&mut owners, |_, owner| time(if owner == 0 { 2.5 } else { 1.0 }));
    settle(&mut owners, |_, _| time(1.0));
    assert!(count(&owners, 0) > 400, "{}", count(&owners, 0));
}

#[test]
fn a_hot_vnode_is_left_alone_on_its_worker() {
    let mut owners = even(300);
    settle(&mut owners, |vnode, _| time(if vnode == 5 { 30.0 } else { 1.0 }));
    assert_eq!((owners[5], count(&owners, 5)), (Rank(5), 1));
}

#[test]
fn state_is_evened_out_too() {
    let mut owners = even(16);
    let state = |vnode: usize| if vnode % 16 == 3 && vnode < 160 { 60.0 } else { 1.0 };
    assert_eq!(settle(&mut owners, |vnode, _| Cost { time: 0.0, state: state(vnode) }), 1);
    let held: f64 = (0..VNODES).filter(|&vnode| owners[vnode] == Rank(3)).map(state).sum();
    assert!(held < 1.3 * (0..VNODES).map(state).sum::<f64>() / 16.0);
}

#[test]
fn with_weights_by_their_counts_a_join_moves_vnodes_only_to_the_newcomer() {
    let mut owners = even(30);
    settle(&mut owners, |_, owner| time(if owner < 3 { 2.0 } else { 1.0 }));
    let names: Vec<Name> = (0..31).map(|worker| format!("w{worker}").into()).collect();
    let candidate = |worker: usize| {
        let vnodes = if worker < 30 { count(&owners, worker) } else { VNODES / 30 };
        Candidate { name: names[worker].clone(), weight: 73 * vnodes as u32 }
    };
    assert_eq!(place(&names[..30], &owners, &(0..30).map(candidate).collect::<Vec<_>>()), owners);
    let after = place(&names[..30], &owners, &(0..31).map(candidate).collect::<Vec<_>>());
    assert!(after.iter().zip(&owners).all(|(new, old)| new == old || *new == Rank(30)));
}

/// Some of the hot vnode's work, such as receiving its rows, is measured as its neighbours'.
#[test]
fn hot_vnode_flaps() {
    let mut owners = even(3);
    for _ in 0..10 {
        let cost = |vnode: usize| match vnode {
            0 => 10_000.0,
            _ if owners[vnode] == owners[0] => 1.0,
            _ => 0.1,
        };
        let costs: Vec<_> = (0..VNODES).map(|vnode| Cost { time: cost(vnode), state: 0.0 }).collect();
        owners = relieve(&owners, &costs, &[Size::of_threads(1); 3]).map_or(owners, |relief| relief.owners);
        assert_eq!(owners[0], Rank(0));
    }
}

#[test]
fn two_hot_vnodes_of_one_worker_are_parted() {
    let mut owners = even(3);
    settle(&mut owners, |vnode, _| time(if vnode == 0 || vnode == 3 { 10_000.0 } else { 1.0 }));
    assert_ne!(owners[0], owners[3]);
}
