//! The BI mix: 1,200 queries like those that dashboard tools generate, in 600 shapes with two sets of constants each.
//!
//! The mix was frozen before the engine was tuned, and a test pins its text, because any change here would make new
//! figures incomparable with old ones. Every `ORDER BY` in it is a total order, and every result is small enough for a
//! screen.

mod model;

use std::collections::BTreeSet;

use model::{Kind, MOVES, PINGS, SHIPMENT_FACTS, Source, VISITS};

use crate::{View, random::Choices};

const SEED: u64 = 4;
const SHAPES: u64 = 600;
const VIEWS: u64 = 1200;
/// Each fact table, and the percentage of the shapes that read it.
static FACTS: [(&Source, i64); 4] = [(&PINGS, 30), (&MOVES, 25), (&SHIPMENT_FACTS, 40), (&VISITS, 5)];

pub fn views() -> Vec<View> {
    let view = |n| {
        let (shape, constants) = (Choices::new(SEED, n % SHAPES), Choices::new(SEED + 1, n));
        let mut writer = Writer { shape, constants, fields: Vec::new(), used: Vec::new() };
        let (fact, query) = writer.query();
        View { name: format!("bi_{n}"), query, family: Some(fact) }
    };
    (0..VIEWS).map(view).collect()
}

type Field = (String, Kind);

struct Writer {
    shape: Choices,
    constants: Choices,
    /// The fields of all the tables that have been joined so far.
    fields: Vec<Field>,
    used: Vec<String>,
}

impl Writer {
    fn query(&mut self) -> (usize, String) {
        let weighted: Vec<_> = (0..FACTS.len()).flat_map(|fact| vec![fact; FACTS[fact].1 as usize]).collect();
        let fact = *self.shape.pick(&weighted);
        let source = FACTS[fact].0;
        let from = format!("{} f{}", source.table, self.joins(source, "f"));
        let conditions: Vec<_> = (0..*self.shape.pick(&[0, 1, 1, 1, 2, 2, 2, 3])).map(|_| self.condition()).collect();
        let (select, rest) = match self.shape.below(100) {
            0..10 if source.table == "shipments" => self.top_rows(),
            0..30 => self.top_groups(),
            _ => self.summary(),
        };
        let filter = clause("WHERE", &conditions, " AND ");
        (fact, format!("SELECT {} FROM {from}{filter}{rest}", select.join(", ")))
    }

    /// Brings a table's fields into scope, and joins some of its lookups.
    fn joins(&mut self, source: &Source, alias: &str) -> String {
        self.fields.extend(source.fields.iter().map(|(text, kind)| (text.replace('@', alias), *kind)));
        let mut joins = String::new();
        for lookup in source.lookups {
            if !self.shape.chance(40) {
                continue;
            }
            let kind = if self.shape.chance(35) { "LEFT JOIN" } else { "JOIN" };
            let (table, other) = (lookup.target.table, lookup.alias);
            joins += &format!(" {kind} {table} {other} ON {other}.{} = {alias}.{}", lookup.key, lookup.column);
            joins += &self.joins(lookup.target, other);
        }
        joins
    }

    /// Picks a field of a wanted kind, preferring one that the query has not used yet. Fields of tables that were
    /// joined later are more likely, so that most joins affect the result.
    fn field(&mut self, wanted: impl Fn(&Kind) -> bool) -> Field {
        let (used, fresh): (Vec<_>, Vec<_>) =
            self.fields.iter().filter(|(_, kind)| wanted(kind)).partition(|(text, _)| self.used.contains(text));
        let fields = if fresh.is_empty() { used } else { fresh };
        let count = fields.len() as i64;
        let field = fields[self.shape.below(count).max(self.shape.below(count)) as usize].clone();
        self.used.push(field.0.clone());
        field
    }

    fn condition(&mut self) -> String {
        match self.shape.below(100) {
            0..15 => format!("({} OR {})", self.comparison(), self.comparison()),
            15..20 => format!("({} OR ({} AND {}))", self.comparison(), self.comparison(), self.comparison()),
            20..30 => format!("NOT ({})", self.comparison()),
            _ => self.comparison(),
        }
    }

    fn comparison(&mut self) -> String {
        let (field, kind) =
            self.field(|kind| !matches!(kind, Kind::Name | Kind::Time | Kind::Bucket | Kind::Id(100_000..)));
        let form = self.shape.below(10);
        let constants = &mut self.constants;
        let (low, high) = match kind {
            Kind::Code(low, high) | Kind::Amount(low, high) | Kind::Reading(low, high) => (low, high),
            _ => (0, 0),
        };
        let mut value = || match kind {
            Kind::Word(words) => format!("'{}'", constants.pick(words)),
            Kind::Id(count) => constants.skewed(count).to_string(),
            _ => (low + constants.below(high - low + 1)).to_string(),
        };
        let mut list = |count: i64| Vec::from_iter((0..count).map(|_| value()).collect::<BTreeSet<_>>()).join(", ");
        match (kind, form) {
            (Kind::Flag, _) => field,
            (Kind::Word(_) | Kind::Id(_), 0..4) | (Kind::Code(..), 0..2) => format!("{field} = {}", list(1)),
            (Kind::Word(_), 4) => format!("{field} <> {}", list(1)),
            (Kind::Word(_), 5) | (Kind::Id(_), 4) => format!("{field} NOT IN ({})", list(2)),
            (Kind::Word(_), _) | (Kind::Code(..), 2..4) => format!("{field} IN ({})", list(2 + form % 2)),
            (Kind::Id(_), _) => format!("{field} IN ({})", list(form * 2 - 7)),
            (_, 0 | 1 | 4 | 5) => format!("{field} >= {}", list(1)),
            (_, 2 | 6) => format!("{field} < {}", list(1)),
            _ => {
                let from = low + constants.below((high - low) * 2 / 3);
                format!("{field} BETWEEN {from} AND {}", from + 1 + constants.below((high - low) / 3))
            }
        }
    }

    /// An aggregate that every engine computes exactly, so that ranking by it gives the same order in all of them.
    fn exact_aggregate(&mut self) -> String {
        match self.shape.below(10) {
            0..4 => "count(*)".to_owned(),
            4..9 => format!("sum({})", self.field(|kind| matches!(kind, Kind::Amount(..))).0),
            _ => format!("max({})", self.field(|kind| matches!(kind, Kind::Amount(..))).0),
        }
    }

    fn aggregate(&mut self) -> String {
        let quantity = |kind: &Kind| matches!(kind, Kind::Amount(..) | Kind::Reading(..));
        match self.shape.below(100) {
            0..40 => self.exact_aggregate(),
            40..55 => format!("avg({})", self.field(quantity).0),
            55..75 => {
                let function = *self.shape.pick(&["min", "max"]);
                format!("{function}({})", self.field(|kind| quantity(kind) || matches!(kind, Kind::Time)).0)
            }
            75..87 => format!("count(DISTINCT {})", self.field(|kind| matches!(kind, Kind::Id(_))).0),
            87..94 => format!("count(*) FILTER (WHERE {})", self.comparison()),
            _ => format!("sum(CASE WHEN {} THEN 1 ELSE 0 END)", self.comparison()),
        }
    }

    fn measures(&mut self, count: i64) -> Vec<String> {
        (0..count).map(|n| format!("{} AS m{n}", self.aggregate())).collect()
    }

    /// A plain aggregation, as for a single number, a chart or a pivot table.
    fn summary(&mut self) -> (Vec<String>, String) {
        let mut groups = Vec::new();
        for _ in 0..*self.shape.pick(&[0, 1, 1, 1, 1, 2, 2]) {
            let (group, _) = self.field(|kind| matches!(kind, Kind::Word(_) | Kind::Code(..) | Kind::Bucket));
            if !groups.contains(&group) {
                groups.push(group);
            }
        }
        let positions: Vec<_> = (1..=groups.len()).map(|position| position.to_string()).collect();
        let mut rest = clause("GROUP BY", &positions, ", ");
        if !groups.is_empty() && self.shape.chance(10) {
            rest += &format!(" HAVING count(*) > {}", self.constants.skewed(1000));
        }
        let count = 1 + self.shape.below(3);
        let groups = groups.iter().enumerate().map(|(n, group)| format!("{group} AS g{n}"));
        (groups.chain(self.measures(count)).collect(), rest)
    }

    /// A ranking of groups by an aggregate.
    fn top_groups(&mut self) -> (Vec<String>, String) {
        let (group, _) = self.field(|kind| matches!(kind, Kind::Id(_) | Kind::Name));
        let mut select = vec![format!("{group} AS g0"), format!("{} AS score", self.exact_aggregate())];
        let count = self.shape.below(2);
        select.extend(self.measures(count));
        let direction = if self.shape.chance(85) { " DESC" } else { "" };
        (select, format!(" GROUP BY 1 ORDER BY score{direction}, g0 LIMIT {}", self.constants.pick(&[5, 10, 20, 50])))
    }

    /// The first few shipments in some order, as for a work list.
    fn top_rows(&mut self) -> (Vec<String>, String) {
        let order = *self.shape.pick(&["f.value_usd DESC", "f.eta", "f.eta DESC", "f.due_at, f.value_usd DESC"]);
        let detail = self.field(|kind| matches!(kind, Kind::Word(_) | Kind::Name | Kind::Id(_))).0;
        let select = ["f.shipment_id", "f.value_usd", "f.eta", &format!("{detail} AS detail")].map(str::to_owned);
        (select.into(), format!(" ORDER BY {order}, f.shipment_id LIMIT {}", self.constants.pick(&[10, 20, 50])))
    }
}

fn clause(keyword: &str, parts: &[String], separator: &str) -> String {
    if parts.is_empty() { String::new() } else { format!(" {keyword} {}", parts.join(separator)) }
}
