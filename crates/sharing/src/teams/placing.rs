//! Chooses the teams that serve and compute each view, and where a team gets a view's state from.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, Purpose, Relation, Replica, SinkView, TeamPhase, View, assigned_pools};
use freshet_protocol::kept::Kept;
use freshet_protocol::{Name, TeamId, ViewId};

use super::facts::Facts;
use super::forks::{has_backlogs_for, review_backlogs};
use crate::{Resumable, Unplannable};

/// For each materialized view, the team that is to serve it in each of its pools.
type Homes = BTreeMap<ViewId, Vec<TeamId>>;

/// The loans that there are, and what each team is to copy from them.
pub(crate) struct Loans<'a> {
    kept: &'a [Resumable],
    stopped: BTreeMap<TeamId, Vec<ViewId>>,
    /// By the borrower and the loan's position in `kept`, as [`Kept::views`].
    borrowed: BTreeMap<(TeamId, usize), BTreeMap<ViewId, ViewId>>,
    /// The teams from which a loan is needed and missing.
    lacking: BTreeSet<TeamId>,
}

impl<'a> Loans<'a> {
    pub fn new(old: &Catalog, kept: &'a [Resumable], stopped: impl Fn(&TeamId) -> Vec<ViewId>) -> Self {
        let stopped = old.plans.by_team.keys().map(|team| (team.clone(), stopped(team))).collect();
        Loans { kept, stopped, borrowed: BTreeMap::new(), lacking: BTreeSet::new() }
    }

    /// All that a team may continue views from: its loans, each with the views that it takes, and what is kept of stopped views.
    pub fn resumables_of(&self, team: &TeamId) -> Vec<Resumable> {
        let loans = self.borrowed.iter().filter(|((borrower, _), _)| borrower == team).map(|((_, at), views)| {
            let Resumable { kept, catalog } = self.kept[*at].clone();
            Resumable { kept: Kept { views: views.clone(), ..kept }, catalog }
        });
        loans.chain(self.kept.iter().filter(|it| it.kept.lent_until.is_none()).cloned()).collect()
    }

    /// Takes the view from the newest loan that has it. Every loan has the sources of its views too, so no source
    /// is then behind its reader.
    fn borrow(&mut self, old: &Catalog, view: ViewId, borrower: &TeamId) -> Result<(), Unplannable> {
        let mut running = old.replicas(view).into_owned();
        running.retain(|replica| self.stopped.get(&replica.team).is_none_or(|stopped| !stopped.contains(&view)));
        let epoch_with_view = |Resumable { kept, catalog }: &Resumable| {
            let (state, then) = (kept.lent_until.and(kept.state.as_ref())?, catalog.as_ref()?);
            let replica = running.iter().find(|replica| replica.team == state.team)?;
            (then.views.get(&view)?.created == replica.since && replica.since <= state.built).then_some(state.epoch)
        };
        match self.kept.iter().enumerate().filter_map(|(at, loan)| Some((epoch_with_view(loan)?, at))).max() {
            Some((_, at)) => {
                _ = self.borrowed.entry((borrower.clone(), at)).or_default().insert(old.origin(view), view)
            }
            None => {
                let lender =
                    running.iter().min_by_key(|replica| (replica.team.pool() != borrower.pool(), replica.since));
                self.lacking.insert(lender.ok_or(Unplannable::IsStopped { view })?.team.clone());
            }
        }
        Ok(())
    }
}

/// Sets the replicas of `new`, and brings its teams into line with them.
pub(crate) fn place_views(old: &Catalog, new: &mut Catalog, loans: &mut Loans) -> Result<(), Unplannable> {
    // The change may have ended a move, so what is still leaving is judged by the draft.
    let drafted = std::mem::take(&mut new.pools.replicas);
    let drafted = |view| drafted.get(&view).cloned().unwrap_or_else(|| old.replicas(view).into_owned());
    let homes = homes(new, drafted);
    let stateless = new.with_readers(&Vec::from_iter(new.left_stopped.keys().copied()));
    // The teams in which each view is read, and whether by a view that they borrow.
    let mut read_in: BTreeMap<ViewId, BTreeMap<TeamId, bool>> = BTreeMap::new();
    // Youngest first, so that all readers of a view come before it.
    for (&id, view) in new.views.iter().rev() {
        let mut borrowing = read_in.remove(&id).unwrap_or_default();
        if let Some(materialized) = &view.materialized {
            let mut purposes = BTreeMap::from_iter(borrowing.keys().map(|team| (team.clone(), Purpose::Input)));
            let served = drafted(id).into_iter().filter(|replica| replica.purpose != Purpose::Input);
            purposes.extend(served.map(|replica| (replica.team, Purpose::Leaving)));
            purposes.extend(homes[&id].iter().map(|team| (team.clone(), Purpose::Serving)));
            let (before, mut replicas) = (old.replicas(id), Vec::new());
            for (team, purpose) in purposes {
                let is_borrowed = borrowing.entry(team.clone()).or_default();
                let ancestor = old.pools.teams.ancestor(&team);
                if let Some(replica) = before.iter().find(|replica| replica.team == ancestor) {
                    replicas.push(Replica { team, purpose, ..*replica });
                    continue;
                }
                if before.is_empty() {
                    replicas.push(Replica { team, since: view.created, stored_as: id, purpose });
                    continue;
                }
                let forgetful = new.expiring_pasts(&materialized.plan).next();
                if before.iter().any(|replica| replica.team.pool() == team.pool()) {
                    // A loan is read whole, so a copy that is only an input is backfilled if it can be.
                    *is_borrowed |= forgetful.is_some() || purpose == Purpose::Serving;
                } else if let Some(table) = forgetful {
                    return Err(Unplannable::WouldLoseRows { view: id, table, pool: team.pool().into() });
                }
                if *is_borrowed && !stateless.contains(&id) {
                    loans.borrow(old, id, &team)?;
                }
                replicas.push(Replica { team, since: new.version, stored_as: ViewId(new.next_id), purpose });
                new.next_id += 1;
            }
            if replicas != [Replica::original(id, view.created)] {
                new.pools.replicas.insert(id, replicas);
            }
        }
        for read in views_among(view.reads.iter().copied()) {
            for (team, is_borrowed) in &borrowing {
                *read_in.entry(read).or_default().entry(team.clone()).or_default() |= is_borrowed;
            }
        }
    }
    if !loans.lacking.is_empty() {
        return Err(Unplannable::LacksLoans(std::mem::take(&mut loans.lacking)));
    }
    review_backlogs(new);
    forget_ended_moves(new);
    Ok(())
}

fn forget_ended_moves(catalog: &mut Catalog) {
    let freshet_plan::Pools { replicas, moves, teams, .. } = &mut catalog.pools;
    let leaves_pool = |replicas: &Vec<Replica>| {
        let is_served_in = |pool| replicas.iter().any(|it| it.purpose == Purpose::Serving && it.team.pool() == pool);
        replicas.iter().any(|replica| replica.purpose == Purpose::Leaving && !is_served_in(replica.team.pool()))
    };
    moves.retain(|view, _| replicas.get(view).is_some_and(leaves_pool));
    teams.by_id.retain(|id, team| {
        let has = |replicas: &[Replica], team: &str, purpose| {
            replicas.iter().any(|replica| replica.team.as_str() == team && replica.purpose == purpose)
        };
        let is_arriving =
            |it: &Vec<Replica>| has(it, id.as_str(), Purpose::Serving) && has(it, id.pool(), Purpose::Leaving);
        if matches!(team.phase, TeamPhase::Starting { .. }) && !replicas.values().any(is_arriving) {
            team.phase = TeamPhase::Running;
        }
        replicas.values().flatten().any(|replica| replica.team == *id) || catalog.sinks.forks().any(|fork| fork == id)
    });
}

fn homes(catalog: &Catalog, drafted: impl Fn(ViewId) -> Vec<Replica>) -> Homes {
    let (facts, teams, mut homes) = (LazyCell::new(|| Facts::of(catalog)), &catalog.pools.teams, Homes::new());
    for (&id, view) in catalog.views.iter().filter(|(_, view)| view.materialized.is_some()) {
        let home = |pool: &Name| {
            teams.of_pool(pool).next()?;
            let present = drafted(id).into_iter().filter(|replica| *replica.team.pool() == **pool);
            let present = present.max_by_key(|replica| replica.purpose == Purpose::Serving).map(|replica| replica.team);
            let home = present.or_else(|| fork_of_source(catalog, &homes, id, pool));
            let home = home.or_else(|| first_home(catalog, &facts, &homes, id, pool))?;
            let home = if teams.is_merging(&home) { teams.successor(&home) } else { home };
            (home.is_fork() || !has_sink(catalog, id, pool)).then_some(home)
        };
        let pools = assigned_pools(named_pools(catalog, view));
        homes.insert(id, pools.iter().map(|pool| home(pool).unwrap_or_else(|| TeamId::first(pool))).collect());
    }
    homes
}

/// A new view goes to the fork of a view that it reads, since a copy of that one would hold up any other team.
fn fork_of_source(catalog: &Catalog, homes: &Homes, view: ViewId, pool: &str) -> Option<TeamId> {
    let sources = catalog.sources_of(view);
    let mut teams = views_among(sources.iter().copied()).filter_map(|source| homes.get(&source)).flatten();
    let fork = teams.find(|team| team.is_fork() && team.pool() == pool && has_backlogs_for(catalog, team, view))?;
    let lacks = &catalog.pools.teams.by_id.get(fork)?.lacks;
    lacks.iter().all(|table| !sources.contains(&Relation::Table(*table))).then(|| fork.clone())
}

/// For a view that is new to the pool: the team that serves a view through which it reads its facts, or else their team.
fn first_home(catalog: &Catalog, facts: &Facts, homes: &Homes, view: ViewId, pool: &str) -> Option<TeamId> {
    let teams = &catalog.pools.teams;
    let team_of = |table| teams.of_pool(pool).find(|(_, team)| team.facts == Some(table)).map(|(id, _)| id);
    let main_facts = |view| facts.main(view, |table| team_of(table).is_some());
    let (table, sources) = (main_facts(view)?, catalog.sources_of(view));
    let through = views_among(sources.iter().copied()).filter(|source| main_facts(*source) == Some(table));
    let home =
        through.flat_map(|source| &homes[&source]).filter(|team| team.pool() == pool).last().or(team_of(table))?;
    let lacks = &teams.by_id.get(home)?.lacks;
    lacks.iter().all(|table| !sources.contains(&Relation::Table(*table))).then(|| home.clone())
}

/// Whether a sink of the pool [follows](is_followed) the view. Only a first team has sinks.
pub(super) fn has_sink(catalog: &Catalog, view: ViewId, pool: &str) -> bool {
    let mut followed = catalog.sinks.by_name.values().filter(|sink| *sink.pool == *pool).flat_map(|sink| &sink.views);
    followed.any(|followed| is_followed(catalog, followed, view))
}

/// Whether a sink gets this view's changes, or will once the view has replaced another.
pub(super) fn is_followed(catalog: &Catalog, followed: &SinkView, view: ViewId) -> bool {
    followed.view == view || followed.name == catalog.name_after_swap(view)
}

/// Has the draft of a catalog move these views to these teams, unless the teams compute them already. Tells whether any moves.
pub fn move_views(catalog: &mut Catalog, views: &[(ViewId, TeamId)]) -> bool {
    let mut has_changed = false;
    for (view, team) in views.iter().cloned() {
        let mut replicas =
            if catalog.views.contains_key(&view) { catalog.replicas(view).into_owned() } else { continue };
        if replicas.iter().all(|replica| replica.team != team)
            && let Some(old) =
                replicas.iter_mut().find(|it| it.team.pool() == team.pool() && it.purpose == Purpose::Serving)
        {
            (old.purpose, has_changed) = (Purpose::Leaving, true);
            replicas.push(Replica { team, since: catalog.version, stored_as: view, purpose: Purpose::Serving });
            catalog.pools.replicas.insert(view, replicas);
        }
    }
    has_changed
}

fn views_among(relations: impl Iterator<Item = Relation>) -> impl Iterator<Item = ViewId> {
    relations.filter_map(|relation| if let Relation::View(view) = relation { Some(view) } else { None })
}

/// An index is kept wherever the view is that it is on.
fn named_pools<'a>(catalog: &'a Catalog, view: &'a View) -> &'a [Name] {
    let view = match view.reads[..] {
        [Relation::View(indexed)] if view.index.is_some() => &catalog.views[&indexed],
        _ => view,
    };
    view.materialized.as_ref().map_or(&[], |materialized| &materialized.pools)
}
