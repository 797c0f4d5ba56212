//! An instant goes out with its `Z` on every way, and is taken again as it went out.

use serde_json::json;

use crate::cluster::{Cluster, answer};

const AT: &str = "2027-01-05T03:00:00.5Z";

fn encoded(parameters: &[(&str, &str)]) -> String {
    form_urlencoded::Serializer::new(String::new()).extend_pairs(parameters).finish()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_instant_goes_out_with_its_zone_and_comes_back() {
    let ddl = "CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY, stops TIMESTAMPTZ[], local TIMESTAMP);
        CREATE MATERIALIZED VIEW v AS SELECT * FROM t";
    let cluster = Cluster::start(ddl).await;
    let insert = "INSERT INTO t VALUES ('2027-01-04 22:00:00.5-05', '{2027-01-05 04:00:00.5+01}', '2027-01-04 22:00')";
    let rows = json!([[AT, [AT], "2027-01-04T22:00:00"]]);
    assert_eq!(cluster.select("TABLE v", cluster.sql(insert).await).await, rows);

    let (query, values) = ("SELECT * FROM v WHERE at >= $1", json!([AT]).to_string());
    let url = cluster.url(0, &format!("/v1/sql?{}", encoded(&[("params", &values)])));
    assert_eq!(answer(reqwest::Client::new().post(url).body(query)).await.1["rows"], rows);
    let polls = [
        (encoded(&[("views", "v"), ("filter.at", AT), ("filter.stops", &values)]), "v"),
        (encoded(&[("query.q", query), ("params.q", &values)]), "q"),
    ];
    let mut after = json!(0);
    for (poll, name) in &polls {
        let (_, reply) = cluster.get(0, &format!("/v1/fetch?{poll}&wait_ms=60000")).await;
        assert_eq!(reply["messages"][0]["views"][name]["rows"], rows, "{reply}");
        after = reply["epoch"].clone();
    }
    let delete = reqwest::Client::new().post(cluster.url(0, "/v1/tables/t/rows?op=delete"));
    answer(delete.header("content-type", "application/x-ndjson").body(json!({"at": AT}).to_string())).await;
    for (poll, name) in &polls {
        let (_, reply) = cluster.get(0, &format!("/v1/fetch?{poll}&after={after}&wait_ms=60000")).await;
        assert_eq!(reply["messages"][0]["views"][name], json!({"delete": [[AT]]}), "{reply}");
    }
}
