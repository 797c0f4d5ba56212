//! Drafts a kernel's stores, and the lookups of each of its readers.

use std::collections::BTreeSet;

use freshet_plan::kernel::{Dimension, Expiry, Facts, Lookup, Retained};
use freshet_plan::{Expr, Fingerprint, Task, Type};
use freshet_protocol::Epoch;

use super::{Drafter, Tap, UNNAMED, position};
use crate::circuit::{Part, Via};
use crate::demand::{Place, Read};
use crate::kernel::{bare, origin, wiring};
use crate::sources::{Conjuncts, Retention, Rows, columns_of, fingerprint};

impl Drafter<'_> {
    /// The facts, joined to just the dimensions that this read needs.
    pub(super) fn kernel(&mut self, read: &Read, place: Place) -> Tap {
        let (sources, source) = (self.sources, read.rows.source);
        let mut tap = self.tap_of(place).clone();
        let mut columns = columns_of(&read.rows.filter);
        columns.extend(&read.columns);
        let origins: Vec<_> = columns.keys().map(|name| origin(sources, source, *name)).collect();
        // In this order, each path comes after those that it begins with.
        let paths = origins.iter().flat_map(|(path, _)| (1..=path.len()).map(|length| &path[..length]));
        let paths = Vec::from_iter(paths.collect::<BTreeSet<_>>());
        for path in &paths {
            let (alias, before) = path.split_last().expect("no path is empty");
            let (lookup, parent) = (&sources.lookups[alias], paths.binary_search(&before).ok());
            // A dimension has all columns of its table, so their names are their positions.
            let place = |expr: &Expr| if parent.is_some() { expr.clone() } else { tap.place(expr) };
            let key = lookup.keys.iter().map(|key| place(&key.left)).collect();
            let window = lookup.window.as_ref().map(|window| place(&window.term));
            tap.lookups.push((Lookup { parent, key, window }, self.kernel_dimension(source, *alias)));
        }
        for ((name, ty), (path, inner)) in columns.into_iter().zip(&origins) {
            if let Ok(lookup) = paths.binary_search(&&path[..]) {
                tap.looked_up.push((name, wiring::column(Some(lookup), *inner)));
                debug_assert_eq!(ty, self.draft[&tap.lookups[lookup].1].outputs[0][*inner]);
            }
        }
        tap
    }

    /// The store of a kernel's facts, without any lookup.
    pub(super) fn facts(&mut self, source: Fingerprint, window: Option<Fingerprint>) -> Tap {
        let (sources, shape) = (self.sources, &self.shapes.kernels[&source].0[&window]);
        let retention = sources.retentions.get(&source);
        let is_complete = retention.is_some_and(|it| !sources.context.completed_tables.contains(&it.table));
        let (input, columns, contents): (_, Vec<_>, _) = if is_complete {
            let table = self.tap_of(Place::Source(source));
            let (rows, columns) = (table.edge(Via::Whole), [&[(UNNAMED, Type::Int8)], &table.columns[..]].concat());
            let (stamp, types) =
                (fingerprint(&(Task::Stamp, source, rows.from)), columns.iter().map(|it| it.1).collect());
            (self.add(stamp, Task::Stamp, vec![rows], types), columns, stamp)
        } else {
            let columns = &shape.facts.columns;
            (
                self.select(&shape.facts, &bare(columns)),
                columns.clone().into_iter().collect(),
                fingerprint(&shape.facts),
            )
        };
        let place = |name| position(&columns, name);
        let task = Task::Facts(Facts {
            identity: sources
                .key(source)
                .map_or((0..columns.len()).collect(), |key| key.into_keys().map(place).collect()),
            expiry: shape.expiry.clone().map(|expiry| Expiry { term: expiry.term.remap(&place), ..expiry }),
            retained: retention.map(|&Retention { table, as_of }| Retained {
                table,
                as_of: Some(as_of),
                kept_since: (0..columns.len()).map(|column| (column, as_of)).collect(),
                first_epoch: (is_complete && shape.expiry.is_none()).then_some(Epoch(0)),
            }),
        });
        let (node, types) = (fingerprint(&(contents, &task)), columns.iter().map(|column| column.1).collect());
        self.draft
            .insert(node, Part { reason: Some(shape.reason.to_owned()), ..Part::new(task, vec![input], vec![types]) });
        Tap { columns, holds: shape.holds.clone(), ..self.whole(node, 0) }
    }

    /// The store of a lookup's dimension. It has all columns, so that no new view has it built again.
    ///
    /// A store answers only once the last of its kernels has asked. So kernels share one only at the same depth, and only if
    /// their facts are tables. Other facts might be computed from one of those kernels.
    fn kernel_dimension(&mut self, facts: Fingerprint, alias: Fingerprint) -> Fingerprint {
        let lookup = &self.sources.lookups[&alias];
        let key: Vec<&Expr> = lookup.keys.iter().map(|key| &key.right).collect();
        let owner = Some(facts).filter(|facts| !self.sources.is_table(*facts));
        let relation = self.tap_of(Place::Source(lookup.dimension)).node;
        let node = fingerprint(&("dimension of a kernel", lookup.dimension, relation, &key, owner));
        if !self.draft.contains_key(&node) {
            let types = self.draft[&relation].outputs[0].clone();
            let values = types.iter().enumerate().map(|(name, ty)| Expr::column(name, *ty));
            let columns: Vec<Expr> = key.iter().copied().cloned().chain(values).collect();
            let rows = Rows { source: lookup.dimension, filter: Conjuncts::new() };
            let input = self.select(&Read::new(&rows, &columns), &columns);
            self.add(node, Task::Dimension(Dimension { key_columns: key.len() }), vec![input], types);
        }
        node
    }
}
