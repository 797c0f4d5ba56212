//! The moves of workers that could wait: a deal between homes, the end of twins, and new twins. At most one is made at a time.
//!
//! Producers keep the pace of the slowest team, so a pool's lag is that of its most strained home.

use super::Home;
use super::draft::Draft;
use super::housing::{TOO_FEW_WORKERS, TOO_LITTLE_MEMORY, obstacle_to_twins};
use super::lag::{DOUBT, Regrets, STRAIN_WITHOUT_LAG, TIDINESS_WORTH, TWINS_WORTH, lag, lag_caused};

/// The strain of new twins is forecast from half as many workers and twice the store's load, so it is doubted more.
const DOUBT_OF_TWINS: f64 = 1.25;
/// The backlog of a move looks like load, so a forecast that is made meanwhile is doubted most.
const DOUBT_WHILE_MOVING: f64 = 1.5;
/// Twins are made while the state would take no more than this share of the memory of either.
const TWINS_MEMORY_SHARE: f64 = 0.6;
/// Twins also crowd the machines and the store, so this share of the friction is expected to be left without them.
const FRICTION_WITHOUT_TWINS: f64 = 0.5;

const TOO_BUSY: &str = "the load needs over half of the workers";
const NOT_PAID_YET: &str = "the pool has not been calm for long enough";

pub fn choose(draft: &mut Draft, regrets: &mut Regrets) {
    let survey = draft.survey;
    regrets.forgive(survey.elapsed);
    let idle = || survey.teams.iter().map(|team| (team.id.clone(), 0.0)).collect();
    let is_free = survey.is_unused && regrets.twins_debt < survey.move_lag / 2.0 || survey.forces_twins;
    let Some(loads) = draft.measured_loads().or_else(|| is_free.then(idle)).filter(|_| !draft.is_shared) else {
        return;
    };
    (draft.loads, draft.friction_share) = (loads, 1.0);
    // A home without workers has an endless strain, which says nothing of the loads.
    if (STRAIN_WITHOUT_LAG..f64::INFINITY).contains(&peak_strain(draft)) && !survey.is_unused {
        draft.weights = draft.loads.clone();
    }
    let dealt = best_deal(draft);
    let chosen = fewer_twins(draft, &dealt, regrets).or_else(|| {
        let caused = lag_caused(survey, dealt.bytes_a_core_from(draft), peak_strain(&dealt));
        let saved = if survey.is_moving { lag_saved_beyond_doubt(draft, &dealt) } else { lag_saved(draft, &dealt) };
        regrets.deal.pays(survey.elapsed, saved, caused).then(|| explain_deal(draft, dealt))
    });
    if let Some(chosen) = chosen.or_else(|| more_twins(draft, regrets, is_free)) {
        (regrets.deal, regrets.ending_twins, regrets.making_twins) = Default::default();
        *draft = chosen;
    }
}

fn peak_strain(draft: &Draft) -> f64 {
    draft.all_homes().map(|home| draft.strain(home)).fold(0.0, f64::max)
}

/// Subscribers go by the twin that is ahead.
fn served_strain(draft: &Draft) -> f64 {
    let of_group = |group| draft.homes_of(group).map(|home| draft.strain(home)).fold(f64::INFINITY, f64::min);
    (0..draft.groups.len()).map(of_group).fold(0.0, f64::max)
}

fn missing_workers(draft: &Draft) -> f64 {
    draft.all_homes().map(|home| draft.least(home).saturating_sub(draft.staff(home).workers)).sum::<usize>() as f64
}

fn lag_saved(before: &Draft, after: &Draft) -> f64 {
    let (old, new) = (peak_strain(before), peak_strain(after));
    let forecast = if new < old { old.min(DOUBT * new) } else { new };
    lag(old) - lag(forecast) + TIDINESS_WORTH * (missing_workers(before) - missing_workers(after))
}

/// An overloaded team never ends the catching up that follows its last move, so a grave imbalance must count meanwhile.
fn lag_saved_beyond_doubt(before: &Draft, after: &Draft) -> f64 {
    let old = peak_strain(before);
    if old.is_finite() { lag(old) - lag(DOUBT_WHILE_MOVING * peak_strain(after)) } else { 0.0 }
}

/// Hands one worker after another to the neediest home, and gives the step that has saved the most.
fn best_deal<'a>(before: &Draft<'a>) -> Draft<'a> {
    let (mut draft, mut best, mut saved) = (before.clone(), before.clone(), 0.0);
    for _ in 0..draft.homes.len() {
        let is_needy = |home: &Home| {
            draft.lacks_workers(*home) || draft.strain(*home) >= peak_strain(&draft).max(STRAIN_WITHOUT_LAG / DOUBT)
        };
        if !draft.help_one_of(&Vec::from_iter(draft.all_homes().filter(is_needy))) {
            break;
        }
        if lag_saved(before, &draft) > saved {
            (saved, best) = (lag_saved(before, &draft), draft.clone());
        }
    }
    best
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

/// Ends the twins of the most strained groups, if no deal would do as well. Any deal that follows is a move of its own.
fn fewer_twins<'a>(before: &Draft<'a>, dealt: &Draft<'a>, regrets: &mut Regrets) -> Option<Draft<'a>> {
    let survey = before.survey;
    let present = lag(served_strain(before).min(DOUBT * served_strain(dealt)));
    let (mut draft, mut best, mut saved, mut lost) = (before.clone(), before.clone(), 0.0, 0.0);
    while present > lost + saved
        && !survey.forces_twins
        && let Some(home) = draft.most_strained(draft.all_homes().filter(|home| draft.groups[home.group].has_twins))
    {
        draft.end_twins(home.group, TOO_BUSY);
        lost += TWINS_WORTH / draft.groups.len() as f64;
        let after = best_deal(&draft.clone().with_friction(FRICTION_WITHOUT_TWINS));
        let saves = present - lag(DOUBT * served_strain(&after)) - lost;
        if saves > saved && lag(served_strain(before)) > TWINS_WORTH {
            (saved, best) = (saves, draft.clone());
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
fn more_twins<'a>(before: &mut Draft<'a>, regrets: &mut Regrets, is_free: bool) -> Option<Draft<'a>> {
    let survey = before.survey;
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
    let caused = lag_caused(survey, best.bytes_a_core_from(before), peak_strain(&best));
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
    let has_room = |draft: &Draft| draft.survey.forces_twins || lag(DOUBT_OF_TWINS * peak_strain(draft)) < TWINS_WORTH;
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
