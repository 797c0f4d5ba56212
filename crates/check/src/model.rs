//! The checker's tables and views, defined once in SQL for the cluster, and once in plain Rust as the reference model.

use std::{cmp::Reverse, collections::BTreeMap};

use rand::Rng;
use serde::{Deserialize, Serialize};

/// The number of accounts. It is enough for each of hundreds of workers to hold some.
const ACCOUNTS: i64 = 2000;
const TEAMS: i64 = 20;

/// Each view's name and query. In both, `@` stands for the run's prefix.
pub const VIEWS: [(&str, &str); 6] = [
    (
        "tally",
        "SELECT producer, count(*) AS n, sum(amount) AS total, max(seq) AS last FROM @payments GROUP BY producer",
    ),
    ("payers", "SELECT count(DISTINCT account) AS payers FROM @payments"),
    ("teams", "SELECT team, count(*) AS n, sum(credit) AS total, min(credit) AS least FROM @accounts GROUP BY team"),
    ("richest", "SELECT id, credit FROM @accounts ORDER BY credit DESC, id LIMIT 10"),
    (
        "spending",
        "SELECT a.team, count(*) AS n, sum(p.amount) AS total FROM @payments p JOIN @accounts a ON a.id = p.account \
         GROUP BY a.team",
    ),
    (
        "overdrawn",
        "SELECT a.team FROM @accounts a \
         LEFT JOIN (SELECT account, sum(amount) AS total FROM @payments GROUP BY account) p ON p.account = a.id \
         WHERE a.team < 3 AND coalesce(p.total, 0) > a.credit",
    ),
];

pub const CREATE_TABLES: &str = "CREATE TABLE @payments (producer INT, seq INT, account INT, amount INT);\
                                 CREATE TABLE @accounts (id INT PRIMARY KEY, team INT, credit INT);";

/// The rows of one batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Payments to append. Each is a producer, a `seq`, an account and an amount.
    Pay(Vec<[i64; 4]>),
    /// Accounts to insert or replace. Each is an id, a team and a credit.
    Upsert(Vec<[i64; 3]>),
    /// The ids of accounts to delete.
    Delete(Vec<[i64; 1]>),
}

impl Change {
    /// Draws a random batch for one of `producers` producers. Each account is written by only one producer, because
    /// Freshet does not promise an order between two producers' batches in one epoch.
    pub fn draw(rng: &mut impl Rng, producer: i64, producers: i64, seq: i64) -> Change {
        let rows = 0..rng.random_range(1..=100);
        let kind = rng.random_range(0..10);
        let mut below = |n: i64| rng.random_range(0..n);
        let own_accounts = (ACCOUNTS / producers).max(1);
        match kind {
            0..6 => Change::Pay(rows.map(|_| [producer, seq, below(ACCOUNTS), below(2001) - 1000]).collect()),
            6..9 => {
                let mut account = || [below(own_accounts) * producers + producer, below(TEAMS), below(4001) - 2000];
                Change::Upsert(rows.map(|_| account()).collect())
            }
            _ => Change::Delete(rows.map(|_| [below(own_accounts) * producers + producer]).collect()),
        }
    }

    /// The name of the batch's table, without the run's prefix.
    pub fn table(&self) -> &'static str {
        if matches!(self, Change::Pay(_)) { "payments" } else { "accounts" }
    }

    /// The values of each row.
    pub fn rows(&self) -> Vec<&[i64]> {
        match self {
            Change::Pay(rows) => rows.iter().map(|row| &row[..]).collect(),
            Change::Upsert(rows) => rows.iter().map(|row| &row[..]).collect(),
            Change::Delete(rows) => rows.iter().map(|row| &row[..]).collect(),
        }
    }

    /// The batch as CSV with a header.
    pub fn to_csv(&self) -> String {
        let header = match self {
            Change::Pay(_) => "producer,seq,account,amount\n",
            Change::Upsert(_) => "id,team,credit\n",
            Change::Delete(_) => "id\n",
        };
        let line = |row: &[i64]| row.iter().map(i64::to_string).collect::<Vec<_>>().join(",") + "\n";
        self.rows().into_iter().map(line).fold(header.to_owned(), |body, line| body + &line)
    }
}

/// The reference model: the tables' contents, in as much detail as the views need.
#[derive(Debug, Default)]
pub struct Model {
    /// For each producer, the number of its payments, their total, and its greatest `seq`.
    by_producer: BTreeMap<i64, [i64; 3]>,
    /// For each account, the number of its payments and their total.
    by_account: BTreeMap<i64, [i64; 2]>,
    /// For each account, its team and its credit.
    accounts: BTreeMap<i64, [i64; 2]>,
}

impl Model {
    /// Applies one batch.
    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Pay(rows) => {
                for &[producer, seq, account, amount] in rows {
                    let [count, total, last] = self.by_producer.entry(producer).or_default();
                    (*count, *total, *last) = (*count + 1, *total + amount, seq.max(*last));
                    let [count, total] = self.by_account.entry(account).or_default();
                    (*count, *total) = (*count + 1, *total + amount);
                }
            }
            Change::Upsert(rows) => self.accounts.extend(rows.iter().map(|&[id, team, credit]| (id, [team, credit]))),
            Change::Delete(rows) => self.accounts.retain(|id, _| !rows.contains(&[*id])),
        }
    }

    /// The rows of each of [`VIEWS`], sorted.
    pub fn views(&self) -> [Vec<Vec<i64>>; VIEWS.len()] {
        let (mut teams, mut spending, mut overdrawn) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for (id, &[team, credit]) in &self.accounts {
            let [count, total, least] = teams.entry(team).or_insert([0, 0, credit]);
            (*count, *total, *least) = (*count + 1, *total + credit, credit.min(*least));
            let [payments, paid] = self.by_account.get(id).copied().unwrap_or_default();
            if payments > 0 {
                let [count, total] = spending.entry(team).or_insert([0, 0]);
                (*count, *total) = (*count + payments, *total + paid);
            }
            if team < 3 && paid > credit {
                overdrawn.push(vec![team]);
            }
        }
        let mut richest: Vec<_> = self.accounts.iter().map(|(&id, &[_, credit])| (Reverse(credit), id)).collect();
        richest.sort_unstable();
        let richest = richest.iter().take(10).map(|&(Reverse(credit), id)| vec![id, credit]).collect();
        let payers = vec![vec![self.by_account.len() as i64]];
        let mut views = [grouped(&self.by_producer), payers, grouped(&teams), richest, grouped(&spending), overdrawn];
        for rows in &mut views {
            rows.sort_unstable();
        }
        views
    }
}

fn grouped<const N: usize>(groups: &BTreeMap<i64, [i64; N]>) -> Vec<Vec<i64>> {
    groups.iter().map(|(key, values)| [&[*key][..], values].concat()).collect()
}
