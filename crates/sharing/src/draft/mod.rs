//! Turns sources into nodes, and the names of columns back into positions.

mod kernel;

use std::borrow::Cow;
use std::collections::HashMap;

use freshet_plan::kernel::Lookup;
use freshet_plan::{
    Aggregate, Expr, Fingerprint, Join, JoinKey, Op, Partial, Ranking, Selection, Task, Totals, TotalsCall, Type,
};
use freshet_scalar::can_fail;

use crate::circuit::{Edge, Part, Via};
use crate::demand::{Place, Read, Shapes};
use crate::shared_rankings::{merge, shared_rankings};
use crate::sources::{
    Columns, Conjuncts, IndexMap, Name, Query, Rows, Source, Sources, aliased, columns_of, fingerprint,
};

/// Nodes by their contents, each after its inputs. Two nodes with the same contents have the same state, whatever
/// their inputs are.
pub type Draft = IndexMap<Fingerprint, Part<Fingerprint>>;

/// In a tap's columns, for those that no expression names.
const UNNAMED: Name = Name::MAX >> 1;

/// The nodes that these sources need.
pub fn draft(sources: &Sources, shapes: &Shapes, roots: impl IntoIterator<Item = Fingerprint>) -> Draft {
    let shared_rankings = shared_rankings(sources, shapes);
    let mut drafter = Drafter { sources, shapes, shared_rankings, taps: HashMap::new(), draft: Draft::default() };
    roots.into_iter().for_each(|root| _ = drafter.tap_of(Place::Source(root)));
    drafter.draft
}

/// Where a source, or a lookup, can be read.
#[derive(Clone)]
struct Tap {
    node: Fingerprint,
    output: u32,
    columns: Vec<(Name, Type)>,
    /// Conjuncts that its readers need not check.
    holds: Conjuncts,
    /// As [`Edge::lookups`].
    lookups: Vec<(Lookup, Fingerprint)>,
    /// The columns that those add, each with its number.
    looked_up: Vec<(Name, usize)>,
}

impl Tap {
    fn edge(&self, via: Via) -> Edge<Fingerprint> {
        Edge { from: self.node, output: self.output, via, lookups: self.lookups.clone() }
    }

    fn place(&self, expr: &Expr) -> Expr {
        let looked_up = |name| self.looked_up.iter().find(|column| column.0 == name).map(|column| column.1);
        expr.remap(&|name| looked_up(name).unwrap_or_else(|| position(&self.columns, name)))
    }
}

struct Drafter<'a> {
    sources: &'a Sources,
    shapes: &'a Shapes,
    shared_rankings: HashMap<Fingerprint, Vec<Fingerprint>>,
    taps: HashMap<Place, Tap>,
    draft: Draft,
}

impl Drafter<'_> {
    fn source(&mut self, contents: Fingerprint) -> Tap {
        let source = &self.sources.sources[&contents];
        let (node, part) = match source {
            Source::Join(_) => return self.join(contents),
            Source::Dimension { table, types, .. } => {
                let task = Task::Op(Op::Table(*table));
                (fingerprint(&(&task, types)), Part::new(task, Vec::new(), vec![types.clone()]))
            }
            Source::Step { task, inputs, types, .. } => {
                // Views of any age read one node of a table with these columns. It is their own nodes that hold different ranges of it.
                let node = if matches!(task, Task::Op(Op::Table(_) | Op::Late(_))) {
                    fingerprint(&(task, types))
                } else {
                    contents
                };
                let inputs = inputs.iter().map(|input| self.query(input)).collect();
                (node, Part::new(task.clone(), inputs, vec![types.clone()]))
            }
            Source::Sink(view, input) => {
                (contents, Part::new(Task::Sink(*view), vec![self.query(input)], vec![input.types()]))
            }
            Source::Aggregate { .. } if self.shared_rankings.contains_key(&contents) => {
                return self.shared_ranking(contents);
            }
            Source::Aggregate { parts, append_only, ranking, only_counted } => {
                let partials =
                    parts.iter().map(|(rows, part)| self.partial(rows, part, *append_only, &Columns::new())).collect();
                (contents, totals(partials, ranking.iter().cloned().collect(), *only_counted))
            }
        };
        self.draft.insert(node, Part { reason: self.sources.reasons.get(&contents).cloned(), ..part });
        self.whole(node, 0)
    }

    /// An output whose columns are named by their positions.
    fn whole(&self, node: Fingerprint, output: usize) -> Tap {
        let columns = self.draft[&node].outputs[output].iter().copied().enumerate().collect();
        Tap {
            node,
            output: output as u32,
            columns,
            holds: Conjuncts::new(),
            lookups: Vec::new(),
            looked_up: Vec::new(),
        }
    }

    /// Returns it with the edge that it belongs on. That edge also has the lookups that the `others` need.
    fn partial(
        &mut self,
        rows: &Rows,
        aggregate: &Aggregate,
        append_only: bool,
        others: &Columns,
    ) -> (Edge<Fingerprint>, Partial) {
        let (mut read, mut aggregate) = (Read::new(rows, aggregate.exprs()), aggregate.clone());
        let place = read.tap(self.sources, self.shapes);
        read.columns.extend(others);
        let (tap, filter) = self.read(&read, place);
        aggregate.exprs_mut().for_each(|expr| *expr = tap.place(expr));
        (tap.edge(Via::Whole), Partial { filter, aggregate, append_only, is_distinct: false })
    }

    fn shared_ranking(&mut self, member: Fingerprint) -> Tap {
        let (sources, members) = (self.sources, self.shared_rankings[&member].clone());
        let ranked = |member| match &sources.sources[member] {
            Source::Aggregate { parts, append_only, ranking: Some(ranking), .. } => (&parts[0], *append_only, ranking),
            _ => unreachable!("only aggregates that are ranked share a ranking"),
        };
        let ranked: Vec<_> = members.iter().map(ranked).collect();
        let columns = columns_of(ranked.iter().flat_map(|((rows, part), ..)| rows.filter.iter().chain(part.exprs())));
        let placed = ranked.into_iter().map(|((rows, part), append_only, ranking)| {
            let (edge, partial) = self.partial(rows, part, append_only, &columns);
            (edge, (partial, ranking.clone()))
        });
        let (edges, placed): (Vec<_>, Vec<_>) = placed.unzip();
        let (partial, rankings) = merge(placed);
        let part = totals(vec![(edges[0].clone(), partial)], rankings, false);
        // Which of the members' calls are merged depends on what the join before it has already filtered.
        let node = fingerprint(&(&members, &part.task));
        self.draft.insert(node, part);
        for (output, other) in members.iter().enumerate() {
            self.taps.insert(Place::Source(*other), self.whole(node, output));
        }
        self.taps.remove(&Place::Source(member)).expect("it is a member")
    }

    fn join(&mut self, name: Fingerprint) -> Tap {
        let shape = self.shapes.joins.get(&name).expect("each join that is read has a shape");
        let listed = |columns: &Columns| columns.iter().map(|(name, ty)| (*name, *ty)).collect::<Vec<_>>();
        let (left, right) = (listed(&shape.left.columns), listed(&shape.right.columns));
        let inputs = [(&shape.left, &left), (&shape.right, &right)].map(|(read, columns)| {
            self.select(read, &columns.iter().map(|&(name, ty)| Expr::column(name, ty)).collect::<Vec<_>>())
        });
        let place = |key: &JoinKey| JoinKey {
            left: key.left.remap(&|name| position(&left, name)),
            right: key.right.remap(&|name| position(&right, name)),
            ..*key
        };
        let keys = shape.keys.iter().map(place).collect();

        let mut columns = left.clone();
        columns.extend(right.iter().map(|&(inner, ty)| (aliased(shape.alias, inner), ty)));
        let condition = shape.condition.as_ref().map(|condition| condition.remap(&|name| position(&columns, name)));
        if !shape.yields_right {
            columns.truncate(left.len());
        }
        let node = fingerprint(shape);
        let task = Task::Op(Op::Join(Join { kind: shape.kind, keys, condition }));
        let outputs = vec![columns.iter().map(|column| column.1).collect()];
        let reason = self
            .sources
            .lookups
            .contains_key(&name)
            .then(|| "too few views share this lookup for a kernel to pay".to_owned());
        self.draft.insert(node, Part { reason, ..Part::new(task, inputs.into(), outputs) });
        Tap { node, output: 0, columns, holds: shape.holds.clone(), lookups: Vec::new(), looked_up: Vec::new() }
    }

    /// Adds a node with one output, and returns an edge from it.
    fn add(
        &mut self,
        node: Fingerprint,
        task: Task,
        inputs: Vec<Edge<Fingerprint>>,
        types: Vec<Type>,
    ) -> Edge<Fingerprint> {
        self.draft.insert(node, Part::new(task, inputs, vec![types]));
        Edge::whole(node)
    }

    /// Where a read is served, and what is left of its filter there.
    fn read(&mut self, read: &Read, place: Place) -> (Cow<'_, Tap>, Vec<Expr>) {
        let tap = match place {
            Place::Kernel(..) => Cow::Owned(self.kernel(read, place)),
            place => Cow::Borrowed(self.tap_of(place)),
        };
        let filter = read.rows.filter.difference(&tap.holds).map(|conjunct| tap.place(conjunct)).collect();
        (tap, filter)
    }

    fn query(&mut self, query: &Query) -> Edge<Fingerprint> {
        self.select(&Read::new(&query.rows, &query.columns), &query.columns)
    }

    fn select(&mut self, read: &Read, columns: &[Expr]) -> Edge<Fingerprint> {
        let (tap, filter) = self.read(read, read.tap(self.sources, self.shapes));
        let columns = columns.iter().map(|expr| tap.place(expr)).collect();
        let selection = Selection { lenient: read.lenient && filter.iter().any(can_fail), filter, columns };
        let is_whole = selection.filter.is_empty()
            && tap.lookups.is_empty()
            && selection.columns.iter().map(Expr::as_column).eq((0..tap.columns.len()).map(Some));
        tap.edge(if is_whole { Via::Whole } else { Via::Select(selection) })
    }

    fn tap_of(&mut self, place: Place) -> &Tap {
        if !self.taps.contains_key(&place) {
            let tap = match place {
                Place::Source(contents) => self.source(contents),
                Place::Lookup(alias) => self.join(alias),
                Place::Kernel(source, window) => self.facts(source, window),
            };
            self.taps.insert(place, tap);
        }
        &self.taps[&place]
    }
}

fn totals(
    partials: Vec<(Edge<Fingerprint>, Partial)>,
    rankings: Vec<Ranking>,
    only_counted: bool,
) -> Part<Fingerprint> {
    let Partial { aggregate, append_only, .. } = &partials[0].1;
    let totals = Totals {
        group: aggregate.group.iter().map(|expr| expr.ty).collect(),
        calls: aggregate.calls.iter().map(TotalsCall::of).collect(),
        append_only: *append_only,
        rankings,
        only_counted,
    };
    let via = |partial| Via::Partial(Partial { is_distinct: totals.is_distinct(), ..partial });
    let inputs = partials.into_iter().map(|(edge, partial)| Edge { via: via(partial), ..edge }).collect();
    let outputs = totals.outputs();
    Part::new(Task::Totals(totals), inputs, outputs)
}

fn position(columns: &[(Name, Type)], name: Name) -> usize {
    columns.iter().position(|column| column.0 == name).expect("a join keeps what its readers need")
}
