//! The moves of workers that could wait: a deal between homes, the end of twins, and new twins. At most one is made at a time.
//!
//! Producers keep the pace of the slowest team, so a pool's lag is that of its most strained home.

use super::Home;
use super::draft::Draft;
use super::housing::{TOO_FEW_WORKERS, TOO_LITTLE_MEMORY, obstacle_to_twins};
use super::lag::{DOUBT, GROWTH, Regrets, STRAIN_WITHOUT_LAG, TIDINESS_WORTH, TWINS_WORTH, lag, lag_caused, loading};

/// The backlog of a move looks like load, so a forecast that is made meanwhile is doubted most.
const DOUBT_WHILE_MOVING: f64 = 1.25;
/// The last workers of the best deal gain next to nothing, and use up the slack of their former teams. So it stops at this share.
const ENOUGH: f64 = 0.8;
/// Twins are made while the state would take no more than this share of the memory of either.
const TWINS_MEMORY_SHARE: f64 = 0.6;
/// Twins also crowd the machines and the store, so this share of the friction is expected to be left without them.
const FRICTION_WITHOUT_TWINS: f64 = 0.5;

pub const TOO_BUSY: &str = "the load needs over half of the workers";
const NOT_PAID_YET: &str = "the pool has not been calm for long enough";

pub fn choose(draft: &mut Draft, regrets: &mut Regrets) {
    let survey = draft.survey;
    regrets.forgive(survey.elapsed);
    let is_free = survey.is_unused && regrets.twins_debt < survey.move_lag / 2.0 || survey.forces_twins;
    if draft.is_shared {
        return;
    }
    draft.forecast_from_here(1.0);
    // A team whose load is not known yet must not keep the others' twins from giving way.
    let is_known = survey.teams.iter().all(|team| team.load.is_some() && team.starting_share.is_none());
    // A home without workers has an endless strain, which says nothing of the loads.
    if is_known && (STRAIN_WITHOUT_LAG..f64::INFINITY).contains(&peak_strain(draft)) && !survey.is_unused {
        draft.weigh_by_loads();
    }
    let dealt = if is_known || is_free { best_deal(draft) } else { draft.clone() };
    let chosen = fewer_twins(draft, &dealt, regrets, is_known).or_else(|| deal(draft, dealt, regrets));
    if let Some(chosen) = chosen.or_else(|| more_twins(draft, regrets, is_free, is_known)) {
        (regrets.deal, regrets.ending_twins, regrets.making_twins) = Default::default();
        *draft = chosen;
    }
}

/// Makes the deal if it has paid for itself.
fn deal<'a>(before: &Draft<'a>, dealt: Draft<'a>, regrets: &mut Regrets) -> Option<Draft<'a>> {
    let survey = before.survey;
    let takers = Vec::from_iter(before.all_homes().filter(|it| dealt.staff(*it).workers > before.staff(*it).workers));
    if !takers.iter().any(|taker| regrets.takers.contains(taker)) {
        regrets.deal = Default::default();
    }
    regrets.takers = takers;
    let caused = lag_of_move(before, &dealt);
    let saved = if survey.is_moving { lag_saved_beyond_doubt(before, &dealt) } else { lag_saved(before, &dealt) };
    regrets.deal.pays(survey.elapsed, saved, caused).then(|| explain_deal(before, dealt))
}

fn peak_strain(draft: &Draft) -> f64 {
    draft.all_homes().map(|home| draft.strain(home)).fold(0.0, f64::max)
}

/// Subscribers go by the twin that is ahead.
fn served_strain(draft: &Draft) -> f64 {
    let of_group = |group| draft.homes_of(group).map(|home| draft.strain(home)).fold(f64::INFINITY, f64::min);
    (0..draft.groups.len()).map(of_group).fold(0.0, f64::max)
}

/// Twins that a growing state would soon end are not worth their moves.
fn growth(draft: &Draft) -> f64 {
    if draft.survey.is_young { GROWTH } else { 1.0 }
}

fn missing_workers(draft: &Draft) -> f64 {
    draft.all_homes().map(|home| draft.least(home).saturating_sub(draft.staff(home).workers)).sum::<usize>() as f64
}

fn lag_of_move(before: &Draft, after: &Draft) -> f64 {
    let of_home = |(home, bytes_a_core)| lag_caused(after.survey, bytes_a_core, after.strain(home));
    after.loads_from(before).into_iter().map(of_home).fold(after.survey.move_lag, f64::max)
}

/// Whether loading takes no longer than the pause that any move has.
fn is_light(before: &Draft, after: &Draft) -> bool {
    after.loads_from(before).into_iter().all(|(_, bytes_a_core)| loading(bytes_a_core) <= after.survey.pause)
}

/// A deal will never again be as cheap as while the load is young. So it is then judged by the load that would take the present
/// homes to their limit.
fn lag_saved(before: &Draft, after: &Draft) -> f64 {
    let (old, new) = (peak_strain(before), peak_strain(after));
    let forecast = if new < old { old.min(DOUBT * new) } else { new };
    let looks_ahead = before.survey.is_young && (STRAIN_WITHOUT_LAG..1.0).contains(&old) && is_light(before, after);
    let scale = if looks_ahead { old.recip() } else { 1.0 };
    lag(scale * old) - lag(scale * forecast) + TIDINESS_WORTH * (missing_workers(before) - missing_workers(after))
}

/// An overloaded team never ends the catching up that follows its last move, so a grave imbalance must count meanwhile.
fn lag_saved_beyond_doubt(before: &Draft, after: &Draft) -> f64 {
    let old = peak_strain(before);
    if old.is_finite() { lag(old) - lag(DOUBT_WHILE_MOVING * peak_strain(after)) } else { 0.0 }
}

/// Hands one worker after another to the neediest home, and gives the first step that saves nearly as much as the best.
fn best_deal<'a>(before: &Draft<'a>) -> Draft<'a> {
    let (mut draft, mut steps) = (before.clone(), vec![(0.0, before.clone())]);
    for _ in 0..draft.homes.len() {
        let is_needy = |home: &Home| {
            draft.lacks_workers(*home) || draft.strain(*home) >= peak_strain(&draft).max(STRAIN_WITHOUT_LAG / DOUBT)
        };
        if !draft.help_one_of(&Vec::from_iter(draft.all_homes().filter(is_needy))) {
            break;
        }
        let saved = lag_saved(before, &draft);
        if saved > steps[steps.len() - 1].0 {
            steps.push((saved, draft.clone()));
        }
    }
    let (most, missing) =
        steps.last().map(|(saved, best)| (*saved, missing_workers(best))).expect("it begins with one");
    let is_enough = |(saved, step): &(f64, Draft)| *saved >= ENOUGH * most && missing_workers(step) <= missing;
    steps.into_iter().find(is_enough).map_or(draft, |(_, step)| step)
}

fn explain_deal<'a>(before: &Draft<'a>, mut dealt: Draft<'a>) -> Draft<'a> {
    for home in before.all_homes() {
        let (had, has) = (before.staff(home).workers, dealt.staff(home).workers);
        let [was, is] = [before, &dealt].map(|draft| 100.0 * draft.strain(home));
        let why = match before.lacks_workers(home) {
            true => "since each had too large a share of the pool's vnodes".to_owned(),
            false => format!("since its load was {was:.0}% of what they could carry, and would be {is:.0}%"),
        };
        if has > had {
            dealt.reasons.push(format!("{} went from {had} to {has} workers, {why}", before.name(home)));
        }
    }
    dealt
}

/// Ends the twins of the most strained groups, if no deal would do as well, or all twins if the load is not fully known:
/// while producers wait for the workers, or if it is young and will outgrow them.
///
/// The deal that follows is a move of its own, unless there is so little state that two pauses would cost more.
fn fewer_twins<'a>(before: &Draft<'a>, dealt: &Draft<'a>, regrets: &mut Regrets, is_known: bool) -> Option<Draft<'a>> {
    let survey = before.survey;
    let lag = |strain| lag(growth(before) * strain);
    let coming = lag(served_strain(before));
    let is_swamped = survey.holds_back && coming > TWINS_WORTH || survey.is_young && coming >= 1.0;
    let present = lag(served_strain(before).min(DOUBT * served_strain(dealt)));
    let (mut draft, mut best, mut saved, mut lost) = (before.clone(), before.clone(), 0.0, 0.0);
    while (is_swamped || present > lost + saved)
        && !survey.forces_twins
        && let Some(home) = draft.most_strained(draft.all_homes().filter(|home| draft.groups[home.group].has_twins))
    {
        draft.end_twins(home.group, TOO_BUSY);
        lost += TWINS_WORTH / draft.groups.len() as f64;
        let mut ended = draft.clone();
        ended.forecast_from_here(FRICTION_WITHOUT_TWINS);
        let after = best_deal(&ended);
        let saves = if is_swamped { coming } else { present - lag(DOUBT * served_strain(&after)) - lost };
        if is_swamped || saves > saved && coming > TWINS_WORTH {
            let is_cheap = is_known && is_light(&ended, &after);
            let is_due = is_cheap && lag_saved(&ended, &after) > TIDINESS_WORTH;
            (saved, best) = (saves, if is_due { explain_deal(&ended, after) } else { draft.clone() });
        }
    }
    // The workers of a twin that has ended have nothing else to do, so their loading holds nobody up.
    let pays = regrets.ending_twins.pays(survey.elapsed, saved, survey.move_lag);
    pays.then(|| {
        regrets.note_ended_twins(survey.move_lag);
        best
    })
}

/// Gives twins to as many groups as the workers that are left over can carry, the lightest first. Notes why the others get none.
fn more_twins<'a>(before: &mut Draft<'a>, regrets: &mut Regrets, is_free: bool, is_known: bool) -> Option<Draft<'a>> {
    let survey = before.survey;
    if !is_free && !is_known {
        return None;
    }
    let mut groups = Vec::from_iter((0..before.groups.len()).filter(|group| !before.groups[*group].has_twins));
    groups.sort_by(|a, b| before.load(*a).total_cmp(&before.load(*b)));
    let (mut best, mut made) = (before.clone(), Vec::new());
    for group in groups {
        let obstacle = match with_twins(&best, group) {
            Ok(draft) => {
                best = draft;
                made.push(before.name(Home { group, ..Home::default() }));
                NOT_PAID_YET
            }
            Err(obstacle) => obstacle,
        };
        (before.groups[group].obstacle, best.groups[group].obstacle) = (obstacle, obstacle);
    }
    let waited = regrets.making_twins + TWINS_WORTH * survey.elapsed.as_secs_f64();
    regrets.making_twins = if made.is_empty() { 0.0 } else { waited };
    let caused = lag_of_move(before, &best);
    let pays = regrets.making_twins >= caused + regrets.twins_debt;
    (!made.is_empty() && (is_free || pays && !survey.is_moving)).then(|| {
        best.reasons.push(format!("{} got twins, since the pool had the workers to spare", made.join(", ")));
        best
    })
}

fn with_twins<'a>(before: &Draft<'a>, group: usize) -> Result<Draft<'a>, &'static str> {
    if let Some(obstacle) = obstacle_to_twins(before, group).or(before.survey.is_small.then_some(TOO_FEW_WORKERS)) {
        return Err(obstacle);
    }
    if before.survey.has_just_grown {
        return Err("the pool has only just got enough workers");
    }
    let has_room =
        |draft: &Draft| draft.survey.forces_twins || lag(growth(draft).powi(2) * peak_strain(draft)) < TWINS_WORTH;
    if !has_room(before) {
        return Err(TOO_BUSY);
    }
    let mut draft = before.clone();
    if !draft.make_twins(group) {
        return Err(TOO_FEW_WORKERS);
    }
    if !has_room(&draft) {
        draft = best_deal(&draft);
    }
    let holds_state = |home: Home| {
        draft.memory_share(home) <= TWINS_MEMORY_SHARE && draft.fits(home.group, draft.staff(home).memory_bytes)
    };
    if !draft.all_homes().filter(|home| draft.groups[home.group].has_twins).all(holds_state) {
        return Err(TOO_LITTLE_MEMORY);
    }
    if has_room(&draft) { Ok(draft) } else { Err(TOO_BUSY) }
}
