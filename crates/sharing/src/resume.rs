//! Plans the resumption of forgetful views, which can't be built again from their tables. See [`freshet_protocol::kept`].
//!
//! Such a view gets a private copy of the nodes that it had in the kept checkpoint, and the build first fills those with
//! their old state. From then on the view is sound but out of date, and to its readers it is like any older view. Gates
//! bring it up to date: an append-only table's with the kept input, and any other with the difference between the
//! relation's rows now and in the checkpoint.
//!
//! A team takes any running view over from another in the same way, from a loan of that team's checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, Graph, NodeId, Op, Plan, Relation, Seed, Task, TeamCatalog};
use freshet_protocol::kept::{InputAfter, Kept, Resumed};
use freshet_protocol::results::Source;
use freshet_protocol::{Timestamp, ViewId};

use crate::circuit::{Circuit, Edge, Part, prune, split};
use crate::sources::Context;
use crate::update::draft_of;

/// A [`Kept`], with the catalog of its checkpoint as that team saw it.
#[derive(Clone)]
pub struct Resumable {
    pub kept: Kept,
    pub catalog: Option<TeamCatalog>,
}

/// The forgetful views that `RESUME` has started again since `old`.
fn resumed_views<'a>(old: &'a Catalog, new: &'a Catalog) -> impl Iterator<Item = ViewId> {
    new.origins.keys().copied().filter(|id| {
        let is_fresh = !old.views.contains_key(id) && !new.left_stopped.contains_key(id);
        is_fresh && new.views.contains_key(id) && new.forgetful_tables(*id).next().is_some()
    })
}

/// Whether the log keeps something for a view that is resumed since `old`, and that is not among these.
pub fn lacks_kept(old: &Catalog, new: &Catalog, resumables: &[Resumable]) -> bool {
    resumed_views(old, new).any(|id| {
        let was_forgetful = |table| old.tables.get(&table).is_some_and(|it| it.retention.or(it.history).is_some());
        new.forgetful_tables(id).any(was_forgetful)
            && !resumables.iter().any(|it| it.kept.views.contains_key(&new.origin(id)))
    })
}

/// A resumed view, and a view that it reads and that the same build would take through rows which it has already seen.
///
/// The kept state has let go of the rows behind its inputs' watermarks, so those must not change again. They would if the
/// source began from nothing, or from an older checkpoint. The catalogs are as one team sees them.
pub fn source_behind_reader(old: &Catalog, new: &Catalog, resumables: &[Resumable]) -> Option<(ViewId, ViewId)> {
    let kept_epoch = |view| {
        let resumable = resumables.iter().find(|it| it.kept.views.contains_key(&new.origin(view)))?;
        resumable.kept.state.as_ref().map(|state| state.epoch)
    };
    let plan_of = |view| new.views.get(&view)?.materialized.as_ref().map(|view| &*view.plan);
    let has_watermark = |relation| match relation {
        Relation::Table(table) => new.tables[&table].watermark.is_some() || new.tables[&table].history.is_some(),
        Relation::View(view) => plan_of(view).is_some_and(reads_clock),
    };
    resumed_views(old, new).find_map(|reader| {
        let epoch = kept_epoch(reader)?;
        let is_behind = |source: &ViewId| {
            plan_of(*source).is_some()
                && !old.views.contains_key(source)
                && kept_epoch(*source) < Some(epoch)
                && new.sources_of(*source).into_iter().chain([Relation::View(*source)]).any(has_watermark)
        };
        let sources = new.sources_of(reader).into_iter();
        let mut sources = sources.filter_map(|it| if let Relation::View(id) = it { Some(id) } else { None });
        sources.find(is_behind).map(|source| (reader, source))
    })
}

fn reads_clock(plan: &Plan) -> bool {
    plan.op == Op::Now || plan.inputs.iter().any(reads_clock)
}

/// The resumed views that have one [`Resumable`]. They go on sharing what they shared.
pub(crate) struct Group<'a> {
    /// `None` if their tables get a retention only with this request, and so still have all their rows.
    resumable: Option<&'a Resumable>,
    pub views: Vec<ViewId>,
}

pub(crate) fn groups<'a>(old: &Catalog, new: &Catalog, resumables: &'a [Resumable]) -> Vec<Group<'a>> {
    let mut groups = BTreeMap::<_, Vec<ViewId>>::new();
    let loans = resumables.iter().filter(|it| it.kept.lent_until.is_some());
    let borrowed = loans.flat_map(|loan| loan.kept.views.values().copied());
    for id in BTreeSet::from_iter(resumed_views(old, new).chain(borrowed)) {
        groups
            .entry(resumables.iter().position(|it| it.kept.views.contains_key(&new.origin(id))))
            .or_default()
            .push(id);
    }
    groups.into_iter().map(|(at, views)| Group { resumable: at.map(|at| &resumables[at]), views }).collect()
}

/// Where a [`Group`] is added.
pub(crate) struct Site<'a> {
    pub catalog: &'a TeamCatalog,
    /// The circuits for after the build and during it. Both have every view's sink, the group's still without an input.
    pub circuit: &'a mut Circuit,
    pub scaffolding: &'a mut Circuit,
    pub placed_as: &'a mut BTreeMap<NodeId, freshet_plan::Placement>,
    pub next: &'a mut NodeId,
    pub resumed: &'a mut Resumed,
}

impl Group<'_> {
    fn kept_catalog(&self) -> Option<&TeamCatalog> {
        self.resumable?.catalog.as_ref()
    }

    /// The one that ran at the checkpoint.
    fn kept_graph(&self) -> Option<&Graph> {
        let (then, built) = (self.kept_catalog()?, self.resumable?.kept.state.as_ref()?.built);
        Some(then.build.as_ref().filter(|build| build.version > built).map_or(&then.graph, |build| &build.graph))
    }

    /// The nodes that the views had, or a new plan if they had none yet. It reads views only through [`Op::View`] leaves.
    /// The map gives the present id of each view whose sink is in it.
    fn former_circuit(&self, catalog: &TeamCatalog) -> (Circuit, BTreeMap<ViewId, ViewId>) {
        let (mut circuit, views): (Circuit, BTreeMap<_, _>) = match self.resumable.zip(self.kept_graph()) {
            Some((Resumable { kept, .. }, graph)) => {
                (split(graph), self.views.iter().map(|id| (kept.views[&catalog.origin(*id)], *id)).collect())
            }
            None => {
                let mut draft = draft_of(catalog, &self.views, &mut Context::default());
                for part in draft.values_mut() {
                    // They are fed the kept input, and not what a view of this version covers.
                    if let Task::Facts(facts) = &mut part.task {
                        facts.retained.iter_mut().for_each(|it| (it.as_of, it.kept_since) = Default::default());
                    }
                }
                let id = |contents| NodeId(draft.get_index_of(&contents).expect("a node of the draft") as u32);
                let parts = draft.iter().map(|(contents, part)| (id(*contents), part.renamed(id)));
                (parts.collect(), self.views.iter().map(|id| (*id, *id)).collect())
            }
        };
        let mut unused = circuit.last_key_value().map_or(NodeId(0), |(last, _)| NodeId(last.0 + 1));
        let leaves: BTreeMap<NodeId, _> = (circuit.iter())
            .filter_map(|(id, part)| {
                let Task::Sink(view) = part.task else { return None };
                Some((*id, (unused.take(), Part::new(Task::Op(Op::View(view)), Vec::new(), part.outputs.clone()))))
            })
            .collect();
        for edge in circuit.values_mut().flat_map(|part| &mut part.inputs) {
            edge.from = leaves.get(&edge.from).map_or(edge.from, |(leaf, _)| *leaf);
        }
        circuit.extend(leaves.into_values());
        prune(&mut circuit, |_, task| matches!(task, Task::Sink(view) if views.contains_key(view)));
        (circuit, views)
    }

    /// Adds the group's nodes, and says how the workers are to fill them.
    pub fn graft(&self, site: Site) -> Seed {
        let Site { catalog, circuit, scaffolding, placed_as, next, resumed } = site;
        let (former, views) = self.former_circuit(catalog);
        let sinks =
            circuit.iter().filter_map(|(id, it)| if let Task::Sink(view) = it.task { Some((view, *id)) } else { None });
        let sinks: BTreeMap<ViewId, NodeId> = sinks.collect();
        let sources: BTreeSet<Relation> = self.views.iter().flat_map(|id| catalog.sources_of(*id)).collect();
        let then = self.kept_catalog();
        // A source that has been resumed or replaced has another id, but the same place in its readers' plans.
        let successors: BTreeMap<ViewId, ViewId> = (views.iter())
            .flat_map(|(old, new)| views_read(then.unwrap_or(catalog), *old).into_iter().zip(views_read(catalog, *new)))
            .collect();
        let kept = self.resumable.map(|it| &it.kept);
        resumed.views.extend(kept.iter().flat_map(|kept| self.views.iter().map(|id| (catalog.origin(*id), kept.id))));
        let logged: BTreeSet<_> = self.views.iter().flat_map(|id| catalog.logged_tables(*id)).collect();
        let mut seed = Seed { kept: then.and(kept).map(|kept| kept.id), ..Seed::default() };

        // For each former node, what stands for it after the build and during it.
        let mut ids = BTreeMap::<NodeId, (NodeId, NodeId)>::new();
        for (&old, part) in &former {
            let mut add = |task| {
                let (id, part) = (next.take(), Part::new(task, Vec::new(), part.outputs.clone()));
                circuit.insert(id, part.clone());
                scaffolding.insert(id, part);
                id
            };
            // A shared star join also has the lookups of other views. The group has no use for their columns, so those
            // relations are given no changes, and need not exist any more.
            let (relation, stored) = match part.task {
                Task::Op(Op::Table(table) | Op::Late(table)) => match catalog.tables.get(&table) {
                    Some(it) if it.key.is_none() => (Some(add(part.task.clone())), None),
                    _ if !sources.contains(&Relation::Table(table)) => (None, None),
                    _ if part.task == Task::Op(Op::Late(table)) => {
                        (Some(add(part.task.clone())), Some(Source::Late(table)))
                    }
                    _ => (Some(add(part.task.clone())), Some(Source::Table(table))),
                },
                Task::Op(Op::View(view)) => {
                    let then = then.unwrap_or(catalog);
                    let sink = successors.get(&view).map(|successor| sinks[successor]);
                    (sink, Some(Source::View(then.stored_as(view))))
                }
                Task::Sink(view) => {
                    seed.views.extend(then.map(|then| (then.stored_as(view), views[&view])));
                    ids.insert(old, (sinks[&views[&view]], sinks[&views[&view]]));
                    seed.nodes.extend(then.map(|_| (old, sinks[&views[&view]])));
                    continue;
                }
                _ => {
                    let id = next.take();
                    ids.insert(old, (id, id));
                    seed.nodes.extend(then.map(|_| (old, id)));
                    placed_as.extend(self.kept_graph().map(|graph| (id, graph.placed_as(old))));
                    continue;
                }
            };
            let Some(relation) = relation else {
                let id = add(Task::Op(Op::Values(Vec::new())));
                ids.insert(old, (id, id));
                continue;
            };
            let gate = next.take();
            let inputs = vec![Edge::whole(relation)];
            scaffolding.insert(gate, Part::new(Task::Gate, inputs, part.outputs.clone()));
            ids.insert(old, (relation, gate));
            if let Some(stored) = stored {
                seed.relations.extend(then.map(|_| (gate, stored)));
            } else if let Task::Op(Op::Table(table) | Op::Late(table)) = part.task {
                let after = kept.map_or(Some(InputAfter::BEGINNING), |kept| kept.input.0.get(&table).copied());
                let after = after.filter(|_| logged.contains(&table)).inspect(|it| resumed.input.add(table, *it));
                seed.logs.insert(gate, after.unwrap_or(Timestamp(i64::MAX)));
            }
        }
        for (old, part) in former.iter().filter(|(_, part)| !is_relation(&part.task)) {
            let task = if let Task::Sink(view) = part.task { Task::Sink(views[&view]) } else { part.task.clone() };
            circuit.insert(ids[old].0, Part { task: task.clone(), ..part.renamed(|input| ids[&input].0) });
            scaffolding.insert(ids[old].1, Part { task, ..part.renamed(|input| ids[&input].1) });
        }
        seed
    }
}

/// Each view that a view's plan reads, once for each place in which it does.
fn views_read(catalog: &Catalog, view: ViewId) -> Vec<ViewId> {
    let mut unvisited = Vec::from_iter(catalog.views[&view].materialized.as_ref().map(|view| &*view.plan));
    let mut views = Vec::new();
    while let Some(plan) = unvisited.pop() {
        if let Op::View(view) = plan.op {
            views.push(view);
        }
        unvisited.extend(&plan.inputs);
    }
    views
}

fn is_relation(task: &Task) -> bool {
    matches!(task, Task::Op(Op::Table(_) | Op::Late(_) | Op::View(_)))
}
