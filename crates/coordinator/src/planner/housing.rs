//! The part of a plan that can't wait: new teams and new workers get homes, and homes that can't go on get workers.
//!
//! It goes by the teams' weights, since an idle team's time is mostly the fixed cost of epochs, and says nothing of its load.

use std::collections::BTreeMap;

use freshet_protocol::TeamId;
use freshet_protocol::team::{Replica, Twin};

use super::draft::Draft;
use super::{Group, Home, Layout, Survey, Team, Worker};

/// A worker serves one team for so many of its threads, and at most so many teams. Each costs it the barriers of every epoch.
const THREADS_PER_TEAM: usize = 2;
const TEAMS_PER_WORKER_MAX: usize = 3;

/// Teams share their workers only as far as that gives a group so many on average. Smaller groups can't be evened out by whole
/// workers, and wider teams cost more than the sharing gains.
const GROUP_WORKERS: usize = 6;
/// Twins end once the state takes this share of the memory of one of them.
const TWINS_MEMORY_SHARE_MAX: f64 = 0.7;

pub const TOO_FEW_WORKERS: &str = "the pool has too few workers";
pub const TOO_LITTLE_MEMORY: &str = "the workers lack the memory to hold the state twice";

pub fn house<'a>(survey: &'a Survey, before: &Layout) -> Draft<'a> {
    let weights = follow_weights(survey, &before.weights);
    let (groups, renumbered) = follow_groups(survey, before, &weights);
    let mut draft = Draft::new(survey, groups, weights);
    draft.is_shared = if before.groups.is_empty() { do_most_serve_all(&draft) } else { before.is_shared };
    for (number, worker) in survey.workers.iter().enumerate() {
        let kept = before.homes.get(&worker.name).map(|home| {
            // The first team takes the views of a team that has ended, so it takes its workers too.
            let group = renumbered[home.group].unwrap_or(0);
            Home { group, twin: if draft.groups[group].has_twins { home.twin } else { Twin::A } }
        });
        if let Some(home) = kept.or_else(|| present_home(&draft, worker)) {
            draft.settle(number, home);
        }
    }
    let residents = draft.homes.clone();
    house_newcomers(&mut draft);
    let has_stayed = |(before, now): (&Option<Home>, &Option<Home>)| before.is_none() || before == now;
    assert!(residents.iter().zip(&draft.homes).all(has_stayed), "a join has moved another worker");
    if survey.has_heard_all {
        mend(&mut draft);
    }
    draft
}

/// Changes what can't stay as it is. That comes to an end, since twins only end, and no donor is left without what it needs.
pub fn mend(draft: &mut Draft) {
    loop {
        let before = (draft.homes.clone(), draft.groups.clone());
        draft.is_shared = must_share(draft);
        keep_twins_apart(draft);
        end_impossible_twins(draft);
        if !draft.is_shared && draft.fit_workers > 0 {
            staff_empty_homes(draft);
            find_memory(draft);
        }
        if (&draft.homes, &draft.groups) == (&before.0, &before.1) {
            return;
        }
    }
}

/// Having all workers serve all teams moves nearly all state. So that begins only once a group can't have a worker, or lacks
/// memory that no other can spare, and ends only once each can have two.
fn must_share(draft: &Draft) -> bool {
    let is_pressed = draft.is_shared || draft.survey.teams.iter().any(|team| team.lacks_memory);
    draft.groups.len() > 1 && draft.fit_workers < (1 + usize::from(is_pressed)) * draft.groups.len()
}

/// From which a new leader knows that the last one had them share.
fn do_most_serve_all(draft: &Draft) -> bool {
    let members = || draft.survey.workers.iter().filter(|worker| !worker.member_of.is_empty());
    let serves_all = |it: &&Worker| draft.survey.teams.iter().all(|team| it.member_of.contains(&Replica::of(&team.id)));
    draft.groups.len() > 1 && 2 * members().filter(serves_all).count() > members().count()
}

/// A new team takes its weight from the first team, and one that has ended gives it back. Its share is mostly a guess from its
/// number of views, so it counts by its root, which is half way to even shares.
fn follow_weights(survey: &Survey, before: &BTreeMap<TeamId, f64>) -> BTreeMap<TeamId, f64> {
    let (mut weights, first) = (before.clone(), &survey.teams[0].id);
    if weights.is_empty() {
        let staffed = survey.teams.iter().filter(|team| team.starting_share.is_none());
        weights = staffed.map(|team| (team.id.clone(), cores_of_members(survey, &team.id).max(1.0))).collect();
    }
    let ended = weights.extract_if(.., |id, _| survey.teams.iter().all(|team| team.id != *id));
    let whole = ended.map(|(_, weight)| weight).sum::<f64>() + weights[first];
    let new = Vec::from_iter(survey.teams.iter().filter(|team| !weights.contains_key(&team.id)));
    let shares = Vec::from_iter(new.iter().map(|team| (&team.id, team.starting_share.map_or(0.0, f64::from))));
    let left = (1.0 - shares.iter().map(|(_, share)| share).sum::<f64>()).max(0.0);
    let tempered = || shares.iter().copied().chain([(first, left)]).map(|(team, share)| (team, share.sqrt()));
    let sum: f64 = tempered().map(|(_, share)| share).sum();
    weights.extend(tempered().map(|(team, share)| (team.clone(), whole * share / sum)));
    weights
}

fn cores_of_members(survey: &Survey, team: &TeamId) -> f64 {
    let members = survey.workers.iter().filter(|worker| worker.member_of.contains(&Replica::of(team)));
    members.map(|worker| f64::from(worker.threads) / worker.member_of.len() as f64).sum()
}

/// The groups of the present teams, and the new number of each former group.
fn follow_groups(
    survey: &Survey,
    before: &Layout,
    weights: &BTreeMap<TeamId, f64>,
) -> (Vec<Group>, Vec<Option<usize>>) {
    let (mut groups, mut renumbered) = (Vec::<Group>::new(), Vec::new());
    for group in &before.groups {
        let teams = Vec::from_iter(group.teams.iter().filter(|team| weights.contains_key(team)).cloned());
        renumbered.push((!teams.is_empty()).then_some(groups.len()));
        groups.extend((!teams.is_empty()).then_some(Group { teams, ..*group }));
    }
    let mut new = Vec::from_iter(survey.teams.iter().filter(|team| before.group_of(&team.id).is_none()));
    new.sort_by(|a, b| b.id.is_first().cmp(&a.id.is_first()).then(weights[&b.id].total_cmp(&weights[&a.id])));
    let size_max = teams_per_worker(survey);
    let size_wanted = (survey.teams.len() * GROUP_WORKERS).div_ceil(survey.workers.len().max(1)).min(size_max);
    for team in new {
        let with_room = (0..groups.len()).filter(|group| groups[*group].teams.len() < size_max);
        let weight = |group: &usize| groups[*group].teams.iter().map(|team| weights[team]).sum::<f64>();
        let group = match team.starting_share {
            None => with_room.into_iter().find(|group| have_same_members(survey, &groups[*group].teams[0], &team.id)),
            Some(_) if groups.len() < survey.teams.len().div_ceil(size_wanted) => None,
            Some(_) => with_room.min_by(|a, b| weight(a).total_cmp(&weight(b))),
        };
        match group {
            Some(group) => groups[group].teams.push(team.id.clone()),
            None => {
                groups.push(Group { teams: vec![team.id.clone()], has_twins: has_twins(team, &groups), obstacle: "" })
            }
        }
    }
    (groups, renumbered)
}

/// A team that is split off has twins if the first team has.
fn has_twins(team: &Team, groups: &[Group]) -> bool {
    team.has_twin || team.starting_share.is_some() && groups[0].has_twins
}

/// By the size of the median worker.
fn teams_per_worker(survey: &Survey) -> usize {
    let mut threads = Vec::from_iter(survey.workers.iter().map(|worker| usize::from(worker.threads)));
    threads.sort_unstable();
    (threads.get(threads.len() / 2).unwrap_or(&1) / THREADS_PER_TEAM).clamp(1, TEAMS_PER_WORKER_MAX)
}

/// Whether most workers that are members of one of these teams are members of both.
fn have_same_members(survey: &Survey, a: &TeamId, b: &TeamId) -> bool {
    let serves = |worker: &Worker, team| worker.member_of.contains(&Replica::of(team));
    let count = |counts: &dyn Fn(&&Worker) -> bool| survey.workers.iter().filter(counts).count();
    2 * count(&|it| serves(it, a) && serves(it, b)) > count(&|it| serves(it, a) || serves(it, b))
}

/// A member stays where it is. In a split it is a member of the first team too, which it is about to leave.
fn present_home(draft: &Draft, worker: &Worker) -> Option<Home> {
    let is_member = |home: &Home| {
        let Group { teams, has_twins, .. } = &draft.groups[home.group];
        let is_its = |seat: &Replica| (seat.twin == home.twin || !has_twins) && teams.contains(&seat.team);
        worker.member_of.iter().any(is_its)
    };
    let homes = || draft.all_homes().filter(is_member);
    draft.most_strained(homes().filter(|home| home.group > 0)).or_else(|| homes().next())
}

/// The home that needs this worker most.
fn neediest_home(draft: &Draft, worker: usize) -> Home {
    let open = || draft.all_homes().filter(|home| draft.may_live_in(worker, *home));
    let too_small = draft.most_strained(open().filter(|home| draft.lacks_workers(*home)));
    too_small.or_else(|| draft.most_strained(open())).expect("one twin of each group is on its side")
}

/// A worker that has never been fit counts for no team, so its home is chosen only once it is.
fn house_newcomers(draft: &mut Draft) {
    for worker in 0..draft.homes.len() {
        if draft.homes[worker].is_none() && draft.survey.workers[worker].is_fit {
            draft.settle(worker, neediest_home(draft, worker));
        }
    }
}

/// A machine has workers on both sides only if it used to have most of the pool's.
fn keep_twins_apart(draft: &mut Draft) {
    let mut moved = 0;
    for worker in 0..draft.homes.len() {
        if let Some(home) = draft.homes[worker].filter(|home| !draft.may_live_in(worker, *home)) {
            draft.settle(worker, Home { twin: home.twin.other(), ..home });
            moved += 1;
        }
    }
    if moved > 0 {
        draft
            .reasons
            .push(format!("{moved} of the workers changed twins, so that no machine serves both twins of a team"));
    }
}

/// Why this group can't have twins, whatever its load.
pub fn obstacle_to_twins(draft: &Draft, group: usize) -> Option<&'static str> {
    let obstacles = [
        (draft.is_shared, TOO_FEW_WORKERS),
        (draft.survey.teams.iter().any(|team| team.lacks_memory), TOO_LITTLE_MEMORY),
        (draft.teams(group).any(|team| team.has_straggling_twin), "a twin could not keep up"),
    ];
    draft.survey.twins_obstacle.or(obstacles.into_iter().find_map(|(holds, obstacle)| holds.then_some(obstacle)))
}

fn end_impossible_twins(draft: &mut Draft) {
    for group in 0..draft.groups.len() {
        let staffed = || draft.homes_of(group).filter(|home| draft.staff(*home).workers > 0);
        let is_full =
            draft.groups[group].has_twins && staffed().any(|home| draft.memory_share(home) > TWINS_MEMORY_SHARE_MAX);
        if let Some(obstacle) = obstacle_to_twins(draft, group).or(is_full.then_some(TOO_LITTLE_MEMORY)) {
            draft.end_twins(group, obstacle);
        }
    }
}

/// Those of new teams, and those that have lost all their workers.
fn staff_empty_homes(draft: &mut Draft) {
    let empty_homes = |draft: &Draft| Vec::from_iter(draft.all_homes().filter(|home| draft.staff(*home).workers == 0));
    // The other twin has the state, so it is cheaper to go on without twins than to take workers from others.
    for home in empty_homes(draft) {
        let has_other = draft.staff(Home { twin: home.twin.other(), ..home }).workers > 0;
        if draft.survey.is_small && has_other {
            draft.end_twins(home.group, TOO_FEW_WORKERS);
        }
    }
    let empty = empty_homes(draft);
    draft.fill(&empty);
    for &home in empty.iter().filter(|home| draft.staff(**home).workers > 0).collect::<Vec<_>>() {
        let (workers, name) = (draft.staff(home).workers, draft.name(home));
        draft.reasons.push(format!("{name} had no workers, and got {workers}"));
    }
    if !empty_homes(draft).is_empty() {
        (0..draft.groups.len()).for_each(|group| draft.end_twins(group, TOO_FEW_WORKERS));
        draft.fill(&empty_homes(draft));
    }
    // No other home can spare the memory of a worker, so the state of all teams has to be spread over all of them.
    draft.is_shared = draft.groups.len() > 1 && !empty_homes(draft).is_empty();
}

/// Gives workers to the homes that can't hold their state, as far as others can spare them.
fn find_memory(draft: &mut Draft) {
    for home in Vec::from_iter(draft.all_homes()) {
        let before = draft.staff(home).workers;
        while draft.teams(home.group).any(|team| team.lacks_memory)
            && !draft.fits(home.group, draft.staff(home).memory_bytes)
            && let Some((worker, _)) = draft.spare_worker(home)
        {
            draft.settle(worker, home);
        }
        if draft.staff(home).workers > before {
            let (workers, name) = (draft.staff(home).workers - before, draft.name(home));
            draft
                .reasons
                .push(format!("{name} lacked the memory for its state, and got {workers} more of the workers"));
        }
    }
}
