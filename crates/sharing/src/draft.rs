//! Turns sources into nodes, and the names of columns back into positions.

use std::collections::HashMap;

use freshet_plan::{
    Expr, Fingerprint, Join, JoinKey, JoinKind, Op, Partial, Selection, Task, Totals, TotalsCall, Type,
};
use indexmap::IndexMap;

use crate::circuit::{Edge, Part, Via};
use crate::demand::{Read, Shape, shapes};
use crate::predicates::can_fail;
use crate::sources::{Columns, Conjuncts, Name, Query, Source, Sources, aliased, fingerprint};

/// Nodes by their contents, each after its inputs. Two nodes with the same contents have the same state, whatever
/// their inputs are.
pub type Draft = IndexMap<Fingerprint, Part<Fingerprint>>;

/// The nodes that these sources need.
pub fn draft(sources: &Sources, roots: impl IntoIterator<Item = Fingerprint>) -> Draft {
    let mut drafter = Drafter { sources, shapes: shapes(sources), taps: HashMap::new(), draft: Draft::new() };
    roots.into_iter().for_each(|root| _ = drafter.tap_of(root));
    drafter.draft
}

/// Where a source, or a lookup, can be read.
struct Tap {
    node: Fingerprint,
    columns: Vec<(Name, Type)>,
    /// Conjuncts that its readers need not check.
    holds: Conjuncts,
}

impl Tap {
    fn place(&self, expr: &Expr) -> Expr {
        expr.remap(&|name| position(&self.columns, name))
    }

    fn filter(&self, read: &Read) -> Vec<Expr> {
        read.rows.filter.difference(&self.holds).map(|conjunct| self.place(conjunct)).collect()
    }
}

struct Drafter<'a> {
    sources: &'a Sources,
    shapes: HashMap<Fingerprint, Shape>,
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
                (fingerprint(&task), Part { task, inputs: Vec::new(), types: types.clone() })
            }
            Source::Step { task, inputs, types, .. } => {
                // Views of any age read one node of a table. It is their own nodes that hold different ranges of it.
                let node =
                    if matches!(task, Task::Op(Op::Table(_) | Op::Late(_))) { fingerprint(task) } else { contents };
                let inputs = inputs.iter().map(|input| self.query(input)).collect();
                (node, Part { task: task.clone(), inputs, types: types.clone() })
            }
            Source::Sink(view, input) => {
                (contents, Part { task: Task::Sink(*view), inputs: vec![self.query(input)], types: input.types() })
            }
            Source::Aggregate { parts, append_only, cutoff } => {
                let mut inputs = Vec::new();
                for (rows, part) in parts {
                    let read = Read::new(rows, part.exprs());
                    let tap = self.tap(&read);
                    let mut aggregate = part.clone();
                    aggregate.exprs_mut().for_each(|expr| *expr = tap.place(expr));
                    let partial = Partial { filter: tap.filter(&read), aggregate, append_only: *append_only };
                    inputs.push(Edge { from: tap.node, via: Via::Partial(partial) });
                }
                let totals = Totals {
                    group: parts[0].1.group.iter().map(|expr| expr.ty).collect(),
                    calls: parts[0].1.calls.iter().map(TotalsCall::of).collect(),
                    append_only: *append_only,
                    cutoff: cutoff.clone(),
                };
                (contents, Part { types: totals.types(), task: Task::Totals(totals), inputs })
            }
        };
        let columns = part.types.iter().copied().enumerate().collect();
        self.draft.insert(node, part);
        Tap { node, columns, holds: Conjuncts::new() }
    }

    fn join(&mut self, name: Fingerprint) -> Tap {
        let shape = self.shapes.remove(&name).expect("each join that is read has a shape");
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
        let node = fingerprint(&shape);
        let task = Task::Op(Op::Join(Join { kind: shape.kind, keys, condition }));
        self.draft
            .insert(node, Part { task, inputs: inputs.into(), types: columns.iter().map(|column| column.1).collect() });
        Tap { node, columns, holds: shape.holds }
    }

    fn query(&mut self, query: &Query) -> Edge<Fingerprint> {
        self.select(&Read::new(&query.rows, &query.columns), &query.columns)
    }

    fn select(&mut self, read: &Read, columns: &[Expr]) -> Edge<Fingerprint> {
        let tap = self.tap(read);
        let (filter, columns) = (tap.filter(read), columns.iter().map(|expr| tap.place(expr)).collect());
        let selection = Selection { lenient: read.lenient && filter.iter().any(can_fail), filter, columns };
        let is_whole = selection.filter.is_empty()
            && selection.columns.iter().map(Expr::as_column).eq((0..tap.columns.len()).map(Some));
        Edge { from: tap.node, via: if is_whole { Via::Whole } else { Via::Select(selection) } }
    }

    fn tap(&mut self, read: &Read) -> &Tap {
        let lookup = read.last_lookup(self.sources).and_then(|index| self.sources.lookups.get_index(index));
        self.tap_of(lookup.map_or(read.rows.source, |(alias, _)| *alias))
    }

    fn tap_of(&mut self, name: Fingerprint) -> &Tap {
        if !self.taps.contains_key(&name) {
            let tap = self.drafted(name);
            self.taps.insert(name, tap);
        }
        &self.taps[&name]
    }
}

fn position(columns: &[(Name, Type)], name: Name) -> usize {
    columns.iter().position(|column| column.0 == name).expect("a join keeps what its readers need")
}
