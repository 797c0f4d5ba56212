//! The same join in a real PostGIS, on one core, in temporary tables.

use std::time::Instant;

use anyhow::{Result, ensure};
use futures::SinkExt;
use tokio_postgres::{Client, NoTls};

use crate::world::{BATCHES_A_SECOND, World};

const TABLES: &str = "
    CREATE EXTENSION IF NOT EXISTS postgis;
    SET temp_buffers = '1GB'; SET jit = off;
    CREATE TEMP TABLE fences (id INT PRIMARY KEY, area geometry(Polygon, 4326));
    CREATE TEMP TABLE pings (id INT, batch INT, place geometry(Point, 4326));
    CREATE TEMP TABLE trucks (id INT PRIMARY KEY, batch INT, place geometry(Point, 4326));";
const JOIN: &str =
    "SELECT count(*), sum(t.id::int8 * f.id)::int8 FROM pings t JOIN fences f ON ST_Covers(f.area, t.place)";
const UPSERT: &str = "INSERT INTO trucks TABLE pings
    ON CONFLICT (id) DO UPDATE SET batch = excluded.batch, place = excluded.place WHERE excluded.batch >= trucks.batch";

/// Prints the best of three times for one second's positions. Neither includes reading them, or a log.
pub async fn measure(address: &str, world: World) -> Result<()> {
    let (client, connection) = tokio_postgres::connect(address, NoTls).await?;
    tokio::spawn(connection);
    client.batch_execute(TABLES).await?;
    copy(&client, "fences", world.fences(0..world.fences)).await?;
    for batch in 0..BATCHES_A_SECOND {
        copy(&client, "pings", world.positions(batch)).await?;
    }
    client.batch_execute(&format!("CREATE INDEX ON fences USING gist (area); ANALYZE fences, pings; {UPSERT}")).await?;
    let row = client.query_one(JOIN, &[]).await?;
    let totals = [0, 1].map(|column| row.get::<_, i64>(column) as u64);
    ensure!(totals == world.totals(BATCHES_A_SECOND - 1), "PostGIS has another answer");
    for (name, statement) in [("storing", UPSERT), ("the join", JOIN)] {
        let mut best = f64::INFINITY;
        for _ in 0..3 {
            let began = Instant::now();
            client.batch_execute(statement).await?;
            best = best.min(began.elapsed().as_secs_f64() / world.trucks as f64);
        }
        println!("PostGIS, {name}: {:.2} µs a position, which is {:.0} a second", best * 1e6, 1.0 / best);
    }
    Ok(())
}

async fn copy(client: &Client, table: &str, csv: String) -> Result<()> {
    let mut sink = Box::pin(client.copy_in(&format!("COPY {table} FROM STDIN (FORMAT csv, HEADER)")).await?);
    sink.send(std::io::Cursor::new(csv)).await?;
    sink.as_mut().finish().await?;
    Ok(())
}
