//! No statement takes rows that nothing can compute again from under a name, unless it says that they may go.

use crate::sessions::{Link, Scene};

const TOTAL: &str = "AS SELECT sum(n) FROM sales";
const EDITED: &str = "AS SELECT sum(n) FROM sales WHERE n > 0";
const SWAP: &str = "ALTER SCHEMA green SWAP WITH prod";

/// `prod.total` covers a row that has left its table.
async fn start() -> (Scene, Link) {
    let tables = "CREATE TABLE sales (n INT) WITH (retention = '1 second'); CREATE SCHEMA prod; CREATE SCHEMA green";
    let scene = Scene::start(&format!("{tables}; CREATE MATERIALIZED VIEW prod.total {TOTAL}")).await;
    let link = scene.administrator().await;
    link.run("INSERT INTO sales VALUES (7)").await;
    link.comes_to_get("TABLE sales", "").await;
    (scene, link)
}

#[tokio::test(flavor = "multi_thread")]
async fn swap_discards_history() {
    let (_scene, link) = start().await;
    let (create, aside) =
        (format!("CREATE MATERIALIZED VIEW green.total {EDITED}"), "ALTER TABLE prod.total RENAME TO old");
    link.gets(&format!("{create}; {SWAP}; DROP SCHEMA green CASCADE"), "55000").await;
    link.gets(&format!("CREATE VIEW green.total {TOTAL}; {SWAP}"), "55000").await;
    link.gets(&format!("{aside}; CREATE OR REPLACE MATERIALIZED VIEW prod.old {EDITED}"), "55000").await;
    link.run(&create).await;
    let take_over = "ALTER TABLE green.total SET SCHEMA prod";
    for request in [
        SWAP,
        &format!("{aside}; {take_over}"),
        &format!("BEGIN; {aside}; SELECT 1; {take_over}; DROP MATERIALIZED VIEW prod.old; COMMIT"),
    ] {
        link.gets(request, "55000").await;
    }
    link.run(aside).await;
    link.gets(take_over, "55000").await;
    link.gets("ALTER TABLE prod.old RENAME TO total; TABLE prod.total", "7").await;

    link.run(&format!("CREATE OR REPLACE MATERIALIZED VIEW green.total WITH (history = 'discard') {EDITED}")).await;
    for total in ["NULL", "7"] {
        link.run(SWAP).await;
        link.gets("TABLE prod.total", total).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_swap_discards_no_history_of_a_view_behind_the_name() {
    let (_scene, link) = start().await;
    link.run(&format!("CREATE MATERIALIZED VIEW green.other {TOTAL}")).await;
    link.run("CREATE MATERIALIZED VIEW prod.shown AS TABLE prod.total; CREATE MATERIALIZED VIEW green.shown AS TABLE green.other").await;
    link.gets(SWAP, "55000").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unchanged_copy_cannot_be_replaced() {
    let (_scene, link) = start().await;
    link.run(&format!("CREATE MATERIALIZED VIEW green.total {TOTAL}")).await;
    for (change, query) in [
        (SWAP, TOTAL),
        ("DROP SCHEMA green CASCADE", TOTAL),
        ("ALTER TABLE sales ADD note TEXT", "AS SELECT sum(s.n) FROM sales s"),
    ] {
        link.run(change).await;
        link.run(&format!("CREATE OR REPLACE MATERIALIZED VIEW prod.total {query}")).await;
        link.gets("TABLE prod.total", "7").await;
    }
    link.gets(&format!("CREATE OR REPLACE MATERIALIZED VIEW prod.total {EDITED}"), "55000").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn added_key_erases_as_of_matches() {
    let ddl = "CREATE TABLE rates (lane INT PRIMARY KEY, price INT) WITH (history = '1 second');
        CREATE TABLE loads (id INT, lane INT, at TIMESTAMPTZ);
        CREATE MATERIALIZED VIEW invoices AS
            SELECT id, price FROM loads JOIN rates FOR SYSTEM_TIME AS OF loads.at ON rates.lane = loads.lane";
    let scene = Scene::start(ddl).await;
    let link = scene.administrator().await;
    link.gets("ALTER TABLE loads ADD PRIMARY KEY (id)", "55000").await;
    link.run("TRUNCATE loads").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_schema_renames_discard_history() {
    let (_scene, link) = start().await;
    link.run(&format!("CREATE MATERIALIZED VIEW green.total {EDITED}")).await;
    link.run("ALTER SCHEMA prod RENAME TO old").await;
    link.gets("ALTER SCHEMA green RENAME TO prod", "55000").await;
    link.gets(&format!("CREATE SCHEMA prod; CREATE MATERIALIZED VIEW prod.total {EDITED}"), "55000").await;
    link.gets("ALTER SCHEMA old RENAME TO prod; TABLE prod.total", "7").await;
    link.run("ALTER SCHEMA prod RENAME TO old").await;
    link.run("DROP SCHEMA old CASCADE").await;
    link.run("ALTER SCHEMA green RENAME TO prod").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_renames_of_plain_views_discard_history() {
    let (_scene, link) = start().await;
    link.run(&format!("CREATE MATERIALIZED VIEW green.total {EDITED}")).await;
    link.run("CREATE VIEW shown AS TABLE prod.total; CREATE VIEW newer AS TABLE green.total").await;
    link.run("ALTER VIEW shown RENAME TO old").await;
    link.gets("ALTER VIEW newer RENAME TO shown", "55000").await;
    link.gets("CREATE VIEW shown AS TABLE green.total", "55000").await;
    link.run("CREATE VIEW shown AS TABLE prod.total").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn swap_to_plain_view_discards_history() {
    let (_scene, link) = start().await;
    link.run(&format!("CREATE MATERIALIZED VIEW prod.shown AS TABLE prod.total; CREATE VIEW green.shown {TOTAL}"))
        .await;
    link.gets(SWAP, "55000").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn plain_view_takes_renamed_views_name() {
    let (_scene, link) = start().await;
    link.run(&format!("CREATE VIEW prod.newer {TOTAL}; COMMIT; ALTER MATERIALIZED VIEW prod.total RENAME TO old"))
        .await;
    link.gets(&format!("CREATE VIEW prod.total {TOTAL}"), "55000").await;
    link.gets("ALTER VIEW prod.newer RENAME TO total", "55000").await;
    link.gets("CREATE VIEW prod.total AS TABLE prod.old; TABLE prod.total", "7").await;
    link.run("ALTER MATERIALIZED VIEW prod.old RENAME TO older").await;
    link.run(&format!("CREATE VIEW prod.old WITH (history = 'discard') {TOTAL}")).await;
}
