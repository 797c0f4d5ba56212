//! The sets of views that a benchmark can run, and which of them each subscriber follows.
//!
//! A *family* is a set of views that differ only in their constants. A *one-off* is a view that is in no family.

use std::str::FromStr;

use crate::{
    Table, bi,
    random::Choices,
    standard::{self, FAMILIES, Family},
};

/// A standing query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    pub name: String,
    pub query: String,
    /// The index of the view's family, or `None` for a one-off. Subscribers choose their views by family.
    pub family: Option<usize>,
}

/// A set of tables and views.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mix {
    /// All 1,200 views.
    Standard,
    /// The one-offs and one member of each family: 27 views.
    Core,
    /// The one-offs, and this many family views. Once every port and carrier has its views, the rest are views of
    /// customers.
    Families(usize),
    /// The standard views whose state stops growing early, over tables that keep five minutes of history.
    Bounded,
    /// 1,200 views in hundreds of shapes, as BI tools write them, over three more tables.
    Bi,
}

impl Mix {
    /// The tables that the mix sends rows to.
    pub fn tables(self) -> &'static [Table] {
        use Table::*;
        match self {
            Mix::Bi => &[Ports, Pings, Moves, Shipments, Carriers, Customers, Trucks],
            // Leave out shipments: that table and the views over it grow for hours, towards 20 million keys.
            Mix::Bounded => &[Ports, Pings, Moves],
            _ => &[Ports, Pings, Moves, Shipments],
        }
    }

    /// The `CREATE TABLE` statements, one on each line.
    pub fn create_tables(self) -> String {
        let schema = include_str!("../sql/schema.sql");
        match self {
            Mix::Bi => [schema, include_str!("../sql/dimensions.sql")].concat(),
            Mix::Bounded => schema.replace("MINUTE);", "MINUTE) WITH (retention = '5 minutes');"),
            _ => schema.to_owned(),
        }
    }

    /// The `CREATE VIEW` statements for the plain views that other views read, one on each line. They are not
    /// materialized, because each would grow as large as its input.
    pub fn create_building_blocks(self) -> &'static str {
        include_str!("../sql/building_blocks.sql")
    }

    /// The materialized views. Each comes after the views that it reads.
    pub fn views(self) -> Vec<View> {
        let with_members = |counts: [usize; FAMILIES.len()]| {
            let members =
                FAMILIES.iter().zip(counts).flat_map(|(family, count)| (0..count).map(|n| family.0.member(n)));
            standard::one_offs().chain(members).collect::<Vec<_>>()
        };
        match self {
            Mix::Standard => with_members(FAMILIES.map(|(_, _, count)| count)),
            Mix::Core => with_members([1; FAMILIES.len()]),
            Mix::Families(total) => with_members(family_sizes(total)),
            Mix::Bounded => {
                let growing = ["shipments", "late_by_port", "container_now", "yard_stock", "date_trunc", "DISTINCT"];
                let mut views = Mix::Standard.views();
                views.retain(|view| !growing.iter().any(|word| view.query.contains(word)));
                views
            }
            Mix::Bi => bi::views(),
        }
    }

    /// One script that creates the tables, the plain views and the materialized views.
    pub fn script(self) -> String {
        let views: String = self.views().iter().map(View::create).collect();
        [&self.create_tables(), self.create_building_blocks(), &views].concat()
    }
}

/// Divides `total` views among the families in the standard proportions, up to the most that each family can have.
fn family_sizes(total: usize) -> [usize; FAMILIES.len()] {
    let standard: usize = FAMILIES.iter().map(|(_, _, count)| count).sum();
    let mut sizes = FAMILIES.map(|(family, _, count)| (count * total / standard).min(family.members_max()));
    sizes[Family::LateCustomer as usize] += total - sizes.iter().sum::<usize>();
    sizes
}

impl View {
    /// The statement that creates the view.
    pub fn create(&self) -> String {
        format!("CREATE MATERIALIZED VIEW {} AS {};\n", self.name, self.query)
    }

    /// Returns a function from a subscriber's number to the views that it follows. Those are three family views, drawn
    /// with the same skew as the events. One subscriber in ten also follows a one-off.
    pub fn draw_dashboards(views: &[View], seed: u64) -> impl Fn(u64) -> Vec<String> {
        let of_family = |family| views.iter().filter(|view| view.family == family).collect::<Vec<_>>();
        let family_count = views.iter().filter_map(|view| view.family).max().map_or(0, |last| last + 1);
        let families: Vec<_> =
            (0..family_count).map(|family| of_family(Some(family))).filter(|members| !members.is_empty()).collect();
        let one_offs = of_family(None);
        let wanted = families.iter().map(Vec::len).sum::<usize>().min(3);
        move |subscriber| {
            let mut choices = Choices::new(seed, subscriber);
            let mut names = Vec::new();
            while names.len() < wanted {
                let members = choices.pick(&families);
                let name = &members[choices.skewed(members.len() as i64) as usize].name;
                if !names.contains(name) {
                    names.push(name.clone());
                }
            }
            if !one_offs.is_empty() && (subscriber % 10 == 0 || names.is_empty()) {
                names.push(choices.pick(&one_offs).name.clone());
            }
            names
        }
    }
}

impl FromStr for Mix {
    type Err = String;

    fn from_str(text: &str) -> Result<Mix, String> {
        match (text, text.strip_prefix("families-").and_then(|count| count.parse().ok())) {
            ("standard", _) => Ok(Mix::Standard),
            ("core", _) => Ok(Mix::Core),
            ("bounded", _) => Ok(Mix::Bounded),
            ("bi", _) => Ok(Mix::Bi),
            (_, Some(count)) => Ok(Mix::Families(count)),
            _ => Err(format!("{text:?} is not one of standard, core, families-N, bounded and bi")),
        }
    }
}
