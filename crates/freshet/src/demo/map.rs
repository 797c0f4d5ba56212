//! The trucks on the console's map. They are those of the tutorial "Trucks on a map".

use std::time::Duration;

use anyhow::Result;
use freshet_client::Client;

const SCHEMA: &str = "
    CREATE TABLE harbours (name TEXT PRIMARY KEY, lon FLOAT8, lat FLOAT8, fence geometry(Polygon, 4326));
    CREATE TABLE fleet_pings (truck TEXT, at TIMESTAMPTZ, place geometry(Point, 4326));
    CREATE MATERIALIZED VIEW fleet AS SELECT DISTINCT ON (truck) truck, place FROM fleet_pings ORDER BY truck, at DESC;
    CREATE MATERIALIZED VIEW harbour_dwell AS
    WITH located AS (
        SELECT truck, at, name AS port, lag(name) OVER (PARTITION BY truck ORDER BY at) AS before
        FROM fleet_pings LEFT JOIN harbours ON ST_Covers(fence, place)
    ), stays AS (
        SELECT port, at AS arrived, lead(at) OVER (PARTITION BY truck ORDER BY at) AS departed
        FROM located WHERE port IS DISTINCT FROM before
    )
    SELECT port, count(*) - count(departed) AS there, count(departed) AS gone,
           round(avg(extract(epoch FROM departed - arrived)), 1) AS seconds
    FROM stays WHERE port IS NOT NULL GROUP BY port;
    INSERT INTO harbours SELECT name, lon, lat, ST_Buffer(ST_Point(lon, lat, 4326)::geography, 12000)::geometry
    FROM (VALUES ('Amsterdam', 4.8, 52.4), ('Antwerp', 4.3, 51.3), ('Duisburg', 6.7, 51.45), ('Rotterdam', 4.1, 51.95),
                 ('Zeebrugge', 3.2, 51.35)) AS ports (name, lon, lat)";

/// Ten trucks shuttle between each two ports.
const DRIVE: &str = "
    INSERT INTO fleet_pings
    SELECT a.name || '-' || b.name || '-' || n, now(),
           ST_Point(a.lon + (b.lon - a.lon) * way, a.lat + (b.lat - a.lat) * way + way * (1 - way) * (n - 5) / 8, 4326)
    FROM harbours a JOIN harbours b ON a.name < b.name, generate_series(1, 10) n,
         LATERAL (SELECT (1 + cos(date_part('epoch', now()) / (8 + n) + a.lat * b.lon)) / 2 AS way) w";

pub async fn set_up(client: &Client) -> Result<()> {
    let (definitions, rows) = SCHEMA.rsplit_once(';').expect("the rows come last");
    client.sql(definitions).await?;
    client.sql(rows).await?;
    Ok(())
}

pub async fn drive(client: &Client) -> std::convert::Infallible {
    loop {
        // While the visitor upsets the cluster, a ping may be lost.
        client.sql(DRIVE).await.ok();
        tokio::time::sleep(Duration::from_millis(400)).await;
    }
}
