//! Live queries over shapes that move: viewports, radii and the nearest to a point.

use freshet_client::{Replica, Subscription};
use freshet_live::Query;
use freshet_plan::{Catalog, Reader};
use rand::prelude::*;

use crate::cluster::Cluster;
use crate::subscribe::follow;

const TABLE: &str =
    "CREATE TABLE t (id INT PRIMARY KEY, fleet INT, shape geometry, place geometry(Point, 4326), spot geography);";
/// `@` stands for the coordinates of a point, and `#` for a viewport.
const QUERIES: [&str; 11] = [
    "SELECT id, ST_X(place), ST_AsGeoJSON(place)::json FROM t WHERE place && #",
    "SELECT id FROM t WHERE fleet IN (1, 2) AND ST_Intersects(#, shape)",
    "SELECT id FROM t WHERE # && shape ORDER BY id LIMIT 3",
    "SELECT id FROM t WHERE ST_DWithin(place, ST_Point(@, 4326), 1)",
    "SELECT id FROM t WHERE ST_DWithin(spot, ST_Point(@, 4326)::geography, 120000)",
    "SELECT id, ST_Y(place) FROM t ORDER BY place <-> ST_Point(@, 4326), id LIMIT 3",
    "SELECT id FROM t WHERE fleet = 1 ORDER BY ST_Point(@, 4326) <-> shape LIMIT 2 OFFSET 1",
    "SELECT id, spot <-> ST_Point(@, 4326)::geography AS metres FROM t ORDER BY metres LIMIT 4",
    "SELECT id FROM t ORDER BY ST_Distance(spot, ST_Point(@, 4326)::geography), id DESC LIMIT 1",
    "SELECT id FROM t ORDER BY ST_Distance(place, ST_Point(@, 4326)) LIMIT 280",
    "SELECT id FROM t WHERE place && # ORDER BY place <-> ST_Point(@, 4326) LIMIT 2",
];

/// On a coarse grid at the date line, so that there are ties, and places on the edges of viewports.
fn coordinates(draws: &mut SmallRng) -> [f64; 2] {
    [177.0, 60.0].map(|least| least + f64::from(draws.random_range(0..12)) / 2.0)
}

fn filled(query: &str, [x, y]: [f64; 2]) -> String {
    query.replace('@', &format!("{x}, {y}")).replace('#', &format!("ST_MakeEnvelope({x}, {y}, {x} + 2, {y} + 1, 4326)"))
}

fn moves(draws: &mut SmallRng, ids: impl Iterator<Item = u32>) -> String {
    let row = |id| {
        let ([x, y], [other_x, other_y]) = (coordinates(draws), coordinates(draws));
        let (point, line) =
            (format!("'SRID=4326;POINT({x} {y})'"), format!("'SRID=4326;LINESTRING({x} {y}, {other_x} {other_y})'"));
        match draws.random_range(0..20) {
            0 => format!("({id}, 1, NULL, NULL, NULL)"),
            1 => format!("({id}, 1, 'SRID=4326;POLYGON EMPTY', 'POINT EMPTY', 'POINT EMPTY')"),
            2 => format!("({id}, 1, {line}, {point}, {line})"),
            fleet => format!("({id}, {}, {point}, {point}, {point})", fleet % 4),
        }
    };
    let set = "fleet = excluded.fleet, shape = excluded.shape, place = excluded.place, spot = excluded.spot";
    format!("INSERT INTO t VALUES {} ON CONFLICT (id) DO UPDATE SET {set}", Vec::from_iter(ids.map(row)).join(", "))
}

#[test]
fn they_are_found_by_their_boxes_and_hold_only_a_window() {
    let mut catalog = Catalog::default();
    freshet_sql::define(&mut catalog, &freshet_sql::parse(TABLE).unwrap()).unwrap();
    for sql in QUERIES {
        let [one, other] = [[1.0, 2.0], [3.0, 4.0]].map(|at| {
            let statement = &freshet_sql::parse(&filled(sql, at)).unwrap()[0];
            let select =
                freshet_sql::bind_live(&catalog, statement, &[], Reader::default(), false, &mut Default::default())
                    .unwrap();
            Query::new(&select.plan, select.source, catalog.describe(select.source.into()).1, None)
        });
        let has_limit = sql.contains("LIMIT");
        assert!(one.is_light && one.lookup.limit.is_some() == has_limit, "{sql}");
        let [one, other] = [one, other].map(|query| query.probe(has_limit));
        assert!(one.key() == other.key() && format!("{:?}", one.key()).contains("boxed: Some"), "{sql}");
    }
}

/// A view does not go by boxes. The policies hide rows by a condition that a lookup can test, and by one that it can't.
#[tokio::test(flavor = "multi_thread")]
async fn they_equal_views_of_the_same_queries() {
    let draws = &mut SmallRng::seed_from_u64(1);
    let policies = "CREATE POLICY a ON t TO ann USING (fleet = 1); CREATE POLICY b ON t TO bob USING (id % 3 = 0)";
    let cluster = Cluster::start(&format!("{TABLE} {policies}")).await;
    cluster.sql(&moves(draws, 0..300)).await;
    let (ann, bob) = (cluster.reader("ann", &["t"]).await, cluster.reader("bob", &["t"]).await);
    let mut screens = Vec::new();
    for (reader, (client, visible)) in
        [(cluster.client(1), "true"), (ann, "fleet = 1"), (bob, "id % 3 = 0")].iter().enumerate()
    {
        let queries =
            Vec::from_iter(QUERIES.iter().cycle().take(3 * QUERIES.len()).map(|it| filled(it, coordinates(draws))));
        let names = Vec::from_iter((0..queries.len()).map(|at| format!("v{reader}_{at}")));
        let (mut live, mut views) = (Subscription::new(client.clone(), &[""; 0]), String::new());
        for (name, query) in names.iter().zip(&queries) {
            let query_of_visible = query.replace("FROM t", &format!("FROM (SELECT * FROM t WHERE {visible}) t"));
            views += &format!("CREATE MATERIALIZED VIEW {name} AS {query_of_visible};");
            live = live.query(name, query);
        }
        cluster.sql(&views).await;
        screens
            .push((queries, [live, Subscription::new(cluster.client(0), &names)].map(|it| (it, Replica::default()))));
    }
    for round in 0..12 {
        let statement = match round {
            // One shape in another system is an error for all that measure it, however far away it is.
            4 => "UPDATE t SET fleet = 1, shape = 'POINT(0 0)' WHERE id = 3".to_owned(),
            5 => moves(draws, 0..100),
            8 => "DELETE FROM t WHERE id > 40".to_owned(),
            _ => moves(draws, (round..300).step_by(3)),
        };
        let epoch = cluster.sql(&statement).await;
        for (reader, (queries, pair)) in screens.iter_mut().enumerate() {
            for (screen, held) in pair.iter_mut() {
                follow(screen, held, epoch).await;
            }
            for (at, query) in queries.iter().enumerate() {
                let [live, view] = pair.each_ref().map(|(_, held)| {
                    let view = &held.views()[&format!("v{reader}_{at}")];
                    let mut rows = Vec::from_iter(view.rows().map(|row| format!("{row:?}")));
                    rows.sort();
                    (view.error.is_some(), rows)
                });
                assert_eq!(live, view, "round {round}, reader {reader}: {query}");
            }
        }
    }
}
