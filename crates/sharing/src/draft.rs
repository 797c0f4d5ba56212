//! Turns sources into nodes, and the names of columns back into positions.

use std::collections::HashMap;

use freshet_plan::{
    Aggregate, Cutoff, Expr, Fingerprint, Join, JoinKey, JoinKind, Op, Partial, Selection, Task, Totals, TotalsCall,
    Type,
};
use indexmap::IndexMap;

use crate::circuit::{Edge, Part, Via};
use crate::demand::{Read, Shapes, shapes};
use crate::leagues::{leagues, merge};
use crate::predicates::can_fail;
use crate::sources::{Columns, Conjuncts, Name, Query, Rows, Source, Sources, aliased, fingerprint};

/// Nodes by their contents, each after its inputs. Two nodes with the same contents have the same state, whatever
/// their inputs are.
pub type Draft = IndexMap<Fingerprint, Part<Fingerprint>>;

/// The nodes that these sources need.
pub fn draft(sources: &Sources, roots: impl IntoIterator<Item = Fingerprint>) -> Draft {
    let shapes = &shapes(sources);
    let leagues = leagues(sources, shapes);
    let mut drafter = Drafter { sources, shapes, leagues, taps: HashMap::new(), draft: Draft::new() };
    roots.into_iter().for_each(|root| _ = drafter.tap_of(root));
    drafter.draft
}

/// Where a source, or a lookup, can be read.
struct Tap {
    node: Fingerprint,
    output: u32,
    columns: Vec<(Name, Type)>,
    /// Conjuncts that its readers need not check.
    holds: Conjuncts,
}

impl Tap {
    fn edge(&self, via: Via) -> Edge<Fingerprint> {
        Edge { from: self.node, output: self.output, via }
    }

    fn place(&self, expr: &Expr) -> Expr {
        expr.remap(&|name| position(&self.columns, name))
    }

    fn filter(&self, read: &Read) -> Vec<Expr> {
        read.rows.filter.difference(&self.holds).map(|conjunct| self.place(conjunct)).collect()
    }
}

struct Drafter<'a> {
    sources: &'a Sources,
    shapes: &'a Shapes,
    leagues: HashMap<Fingerprint, Vec<Fingerprint>>,
    taps: HashMap<Fingerprint, Tap>,
    draft: Draft,
}

impl Drafter<'_> {
    /// `contents` name a source, or are the alias of a lookup.
    fn drafted(&mut self, contents: Fingerprint) -> Tap {
        let Some(source) = self.sources.sources.get(&contents) else { return self.join(contents) };
        let (node, part) = match source {
            Source::Join(_) => return self.join(contents),
            Source::Dimension { table, types, .. } => {
                let task = Task::Op(Op::Table(*table));
                (fingerprint(&(&task, types)), Part { task, inputs: Vec::new(), outputs: vec![types.clone()] })
            }
            Source::Step { task, inputs, types, .. } => {
                // Views of any age read one node of a table with these columns. It is their own nodes that hold different ranges of it.
                let node = if matches!(task, Task::Op(Op::Table(_) | Op::Late(_))) {
                    fingerprint(&(task, types))
                } else {
                    contents
                };
                let inputs = inputs.iter().map(|input| self.query(input)).collect();
                (node, Part { task: task.clone(), inputs, outputs: vec![types.clone()] })
            }
            Source::Sink(view, input) => (
                contents,
                Part { task: Task::Sink(*view), inputs: vec![self.query(input)], outputs: vec![input.types()] },
            ),
            Source::Aggregate { .. } if self.leagues.contains_key(&contents) => return self.league(contents),
            Source::Aggregate { parts, append_only, cutoff } => {
                let partials = parts.iter().map(|(rows, part)| self.partial(rows, part, *append_only)).collect();
                (contents, totals(partials, cutoff.iter().cloned().collect()))
            }
        };
        self.draft.insert(node, part);
        self.whole(node, 0)
    }

    /// An output whose columns are named by their positions.
    fn whole(&self, node: Fingerprint, output: usize) -> Tap {
        let columns = self.draft[&node].outputs[output].iter().copied().enumerate().collect();
        Tap { node, output: output as u32, columns, holds: Conjuncts::new() }
    }

    /// Returns it with the edge that it belongs on.
    fn partial(&mut self, rows: &Rows, aggregate: &Aggregate, append_only: bool) -> (Edge<Fingerprint>, Partial) {
        let (read, mut aggregate) = (Read::new(rows, aggregate.exprs()), aggregate.clone());
        let tap = self.tap_of(read.last_tap(self.sources, self.shapes));
        aggregate.exprs_mut().for_each(|expr| *expr = tap.place(expr));
        (tap.edge(Via::Whole), Partial { filter: tap.filter(&read), aggregate, append_only })
    }

    fn league(&mut self, member: Fingerprint) -> Tap {
        let (sources, members) = (self.sources, self.leagues[&member].clone());
        let placed = |member| {
            let Source::Aggregate { parts, append_only, cutoff: Some(cutoff) } = &sources.sources[member] else {
                unreachable!("a league is of aggregates with cutoffs")
            };
            let (edge, partial) = self.partial(&parts[0].0, &parts[0].1, *append_only);
            (edge, (partial, cutoff.clone()))
        };
        let (edges, placed): (Vec<_>, Vec<_>) = members.iter().map(placed).unzip();
        let (partial, cutoffs) = merge(placed);
        let part = totals(vec![(edges[0].clone(), partial)], cutoffs);
        // It also counts rows that no member wants. Which those are depends on what the join before it keeps.
        let node = fingerprint(&(&members, edges[0].from));
        self.draft.insert(node, part);
        for (output, other) in members.iter().enumerate() {
            self.taps.insert(*other, self.whole(node, output));
        }
        self.taps.remove(&member).expect("it is a member")
    }

    fn join(&mut self, name: Fingerprint) -> Tap {
        let shape = self.shapes.get(&name).expect("each join that is read has a shape");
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
        if matches!(shape.kind, JoinKind::Semi | JoinKind::Anti) {
            columns.truncate(left.len());
        }
        let node = fingerprint(shape);
        let task = Task::Op(Op::Join(Join { kind: shape.kind, keys, condition }));
        let outputs = vec![columns.iter().map(|column| column.1).collect()];
        self.draft.insert(node, Part { task, inputs: inputs.into(), outputs });
        Tap { node, output: 0, columns, holds: shape.holds.clone() }
    }

    fn query(&mut self, query: &Query) -> Edge<Fingerprint> {
        self.select(&Read::new(&query.rows, &query.columns), &query.columns)
    }

    fn select(&mut self, read: &Read, columns: &[Expr]) -> Edge<Fingerprint> {
        let tap = self.tap_of(read.first_tap(self.sources));
        let (filter, columns) = (tap.filter(read), columns.iter().map(|expr| tap.place(expr)).collect());
        let selection = Selection { lenient: read.lenient && filter.iter().any(can_fail), filter, columns };
        let is_whole = selection.filter.is_empty()
            && selection.columns.iter().map(Expr::as_column).eq((0..tap.columns.len()).map(Some));
        tap.edge(if is_whole { Via::Whole } else { Via::Select(selection) })
    }

    fn tap_of(&mut self, name: Fingerprint) -> &Tap {
        if !self.taps.contains_key(&name) {
            let tap = self.drafted(name);
            self.taps.insert(name, tap);
        }
        &self.taps[&name]
    }
}

fn totals(partials: Vec<(Edge<Fingerprint>, Partial)>, cutoffs: Vec<Cutoff>) -> Part<Fingerprint> {
    let Partial { aggregate, append_only, .. } = &partials[0].1;
    let totals = Totals {
        group: aggregate.group.iter().map(|expr| expr.ty).collect(),
        calls: aggregate.calls.iter().map(TotalsCall::of).collect(),
        append_only: *append_only,
        cutoffs,
    };
    let inputs = partials.into_iter().map(|(edge, partial)| Edge { via: Via::Partial(partial), ..edge }).collect();
    Part { outputs: totals.outputs(), task: Task::Totals(totals), inputs }
}

fn position(columns: &[(Name, Type)], name: Name) -> usize {
    columns.iter().position(|column| column.0 == name).expect("a join keeps what its readers need")
}
