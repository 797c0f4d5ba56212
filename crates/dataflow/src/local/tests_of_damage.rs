//! The guards notice state that has gone wrong. Here a table's row is changed behind the back of its views, which is what an
//! edit looks like that a kernel has failed to replay.

use freshet_plan::{Relation, Type};
use freshet_state::Key;

use super::*;
use crate::circuit::{NEVER_ADDED, node_of};

const ROWS: i64 = 100;

struct Damaged {
    local: Local,
    table: TableId,
}

impl Damaged {
    /// The table `t` has the rows `(n, n)`, and the last of them is to be damaged.
    fn before(mut local: Local, query: &str) -> Damaged {
        let sql = format!(
            "CREATE TABLE t (id INT PRIMARY KEY, v INT);
             CREATE MATERIALIZED VIEW hurt AS {query};
             CREATE MATERIALIZED VIEW spared AS SELECT count(*) FROM t"
        );
        local.alter(|catalog| freshet_sql::define_or_stage(catalog, &freshet_sql::parse(&sql).unwrap())).unwrap();
        let Some(Relation::Table(table)) = local.catalog().find("t") else { unreachable!() };
        let mut this = Damaged { local, table };
        this.write_all(Operation::Insert);
        this.local.checkpoint();
        this
    }

    fn write_all(&mut self, operation: Operation) {
        self.local.write(self.table, operation, &Vec::from_iter((1..=ROWS).map(|id| vec![Value::Int(id); 2])));
        self.local.settle();
    }

    /// Gives the last row another value, and has the journal file that under this epoch.
    fn damage(&mut self, epoch: Epoch) {
        let (node, codec) = (node_of(self.local.catalog(), Source::Table(self.table)), Codec::rows(&[Type::Int4; 2]));
        let [old, new] = [ROWS, 1000].map(|v| codec.encode_values(&[Value::Int(ROWS), Value::Int(v)]));
        let mut engines = Vec::from_iter(self.local.cluster.engines.iter().map(crate::Dataflow::lanes));
        for lane in engines.iter_mut().flat_map(|lanes| lanes.iter_mut()) {
            let mut rows = lane.state.tables(node, epoch).map(0);
            for vnode in rows.vnodes() {
                let key = rows.scan(vnode).find(|(_, row)| *row == old).map(|(key, _)| key.to_vec());
                key.inspect(|key| rows.put(Key::new(vnode, key), &new));
            }
        }
    }

    fn view(&self, name: &str) -> ViewId {
        let Some(Relation::View(view)) = self.local.catalog().find(name) else { panic!("no view {name}") };
        view
    }
}

#[test]
fn a_view_that_loses_a_row_which_it_never_had_is_stopped_and_no_other() {
    let queries = [
        "SELECT v FROM t",
        "SELECT id, v FROM t",
        "SELECT v, count(*) FROM t GROUP BY v",
        "SELECT id, sum(v) FROM t GROUP BY id",
        "SELECT DISTINCT v FROM t",
        "SELECT count(DISTINCT v) FROM t",
        "SELECT v, count(*) AS n FROM t GROUP BY v ORDER BY n DESC, v LIMIT 3",
    ];
    for (query, is_divided) in queries.into_iter().flat_map(|query| [(query, false), (query, true)]) {
        let local = Local::with_budget(2, 0, 1 << 30);
        let mut test = Damaged::before(if is_divided { local.in_tiny_steps() } else { local }, query);
        let epoch = test.local.seal();
        test.damage(epoch);
        test.local.checkpoint();
        test.write_all(Operation::Delete);
        let (hurt, spared) = (test.view("hurt"), test.view("spared"));
        let stop = Failure::stopped(hurt, NEVER_ADDED.0, NEVER_ADDED.1);
        assert_eq!(test.local.rows(Source::View(hurt)), Err(stop), "{query}, divided: {is_divided}");
        assert_eq!(test.local.rows(Source::View(spared)), Ok(vec![(vec![Value::Int(0)], 1)]), "{query}");
    }
}

#[test]
#[should_panic(expected = "differs from a reload")]
fn a_change_that_no_checkpoint_has_shows_in_the_next_rollback() {
    let mut test = Damaged::before(Local::new(1, 0).strict(1), "SELECT v FROM t");
    test.damage(test.local.log.last());
    test.local.roll_back();
}

#[test]
fn twins_have_equal_digests_until_one_has_gone_wrong_and_never_again() {
    let twins = [Local::new(1, 0), Local::spilling(3, 0).in_tiny_steps()];
    let mut twins = twins.map(|local| Damaged::before(local, "SELECT sum(v) FROM t"));
    let are_equal = |twins: &mut [Damaged; 2]| {
        let digests = twins.each_mut().map(|twin| {
            twin.local.crash(2);
            let (epoch, mut sums) = (twin.local.log.last(), BTreeMap::<ViewId, u64>::new());
            for engine in twin.local.engines() {
                let Reply::Digests(shares) = engine.answer(&Question::Digests { epoch }) else { panic!("no digests") };
                for (view, share) in shares {
                    sums.entry(view).and_modify(|sum| *sum = sum.wrapping_add(share)).or_insert(share);
                }
            }
            ["hurt", "spared"].map(|name| sums[&twin.view(name)])
        });
        [0, 1].map(|view| digests[0][view] == digests[1][view])
    };
    assert_eq!(are_equal(&mut twins), [true, true]);

    let epoch = twins.each_mut().map(|twin| twin.local.seal())[0];
    twins[0].damage(epoch);
    // The first round mends the table and spoils the sum. The second changes neither.
    for _ in 0..2 {
        for twin in &mut twins {
            twin.write_all(Operation::Insert);
            twin.local.checkpoint();
        }
        assert_eq!(are_equal(&mut twins), [false, true]);
    }
}
