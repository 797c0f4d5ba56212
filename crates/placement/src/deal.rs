//! How many of a pool's workers each of its teams gets.

/// Divides the workers so that the highest load on one worker is as low as it can be, and each team has `least` if there are enough.
pub fn deal(workers: usize, loads: &[f64], least: usize) -> Vec<usize> {
    let least = least.min(workers / loads.len());
    let mut sizes = vec![least; loads.len()];
    for _ in least * loads.len()..workers {
        let team = neediest(0..loads.len(), loads, &sizes).expect("there is a team");
        sizes[team] += 1;
    }
    sizes
}

/// The one of these teams whose workers have the most to do. A team without workers comes first.
pub fn neediest(teams: impl Iterator<Item = usize>, loads: &[f64], sizes: &[usize]) -> Option<usize> {
    let need = |team: usize| if sizes[team] == 0 { f64::INFINITY } else { loads[team] / sizes[team] as f64 };
    teams.max_by(|a, b| need(*a).total_cmp(&need(*b)))
}

#[cfg(test)]
mod tests {
    use freshet_protocol::team::team_workers_min;

    use super::*;

    #[test]
    fn workers_follow_the_load_and_no_worker_owns_more_than_a_leave_may_move() {
        assert_eq!(deal(300, &[1.0, 2.0, 3.0, 4.0], 2), [30, 60, 90, 120]);
        for workers in 20..400 {
            for teams in 2..=(workers / 4 + 1).min(13) {
                let loads = Vec::from_iter((0..teams).map(|team| (team as f64).powi(4)));
                let sizes = deal(workers, &loads, team_workers_min(workers, teams));
                assert_eq!(sizes.iter().sum::<usize>(), workers);
                let owned = 1.0 / (sizes.iter().min().unwrap() * teams) as f64;
                assert!(owned <= 1.0 / workers as f64 + 0.05 + 1e-12, "{sizes:?}");
            }
        }
    }
}
