// A paged grid with a total, as a React component. See clients.rs.

import assert from "node:assert/strict";

import { createElement } from "react";
import renderer from "react-test-renderer";

import { Client, identifier, sql } from "./freshet.js";
import { useLiveQueries, useLiveQuery } from "./react.js";

const HOSTILE = "x' OR '1' = '1";
const client = new Client([process.argv[2]]);
await client.sql('CREATE TABLE t (id INT PRIMARY KEY, desk TEXT, "la""te" INT)');
await client.sql(sql`INSERT INTO t VALUES (1, 'a', 30), (2, 'a', 20), (3, 'a', 10), (4, ${HOSTILE}, 5)`);
assert.deepEqual(await client.sql(sql`SELECT count(*) AS n FROM t WHERE id IN (${[]}) OR id IN (${[9n, null]})`), [{ n: 0 }]);

function Grid({ desk, column, page }) {
  const mine = sql`FROM t WHERE desk = ${desk}`;
  const { rows, total } = useLiveQueries(client, {
    rows: sql`SELECT id ${mine} ORDER BY ${identifier(column)} LIMIT 2 OFFSET ${2 * page}`,
    total: sql`SELECT count(*) AS n ${mine}`,
  });
  if (rows.loading) return "loading";
  return rows.error?.code ?? `${rows.rows.map(({ id }) => id).sort()} of ${total.rows[0].n}`;
}

const screen = renderer.create(createElement(Grid, { desk: "a", column: 'la"te', page: 0 }));
async function shows(text, props) {
  if (props) screen.update(createElement(Grid, { desk: "a", column: "id", page: 0, ...props }));
  for (const began = Date.now(); screen.toJSON() !== text; await new Promise((resolve) => setTimeout(resolve, 20))) {
    assert.ok(Date.now() < began + 60_000, `it shows ${screen.toJSON()}, not ${text}`);
  }
}

await shows("2,3 of 3");
await client.sql("INSERT INTO t VALUES (5, 'a', 1)");
await shows("3,5 of 4");
await shows("1,2 of 4", { column: 'la"te', page: 1 });
await shows("4 of 1", { desk: HOSTILE });
await shows("undefined_column", { column: "id; DROP TABLE t" });

// A map that is dragged without a pause gets rows all the while, and has at most two subscriptions.
await client.sql(`CREATE TABLE trucks (id INT PRIMARY KEY, place geometry(Point, 4326));
  INSERT INTO trucks SELECT i, ST_Point(i, 0, 4326) FROM generate_series(0, 9999) i`);
const [subscriptions, seen, live] = [[], new Set(), client.live.bind(client)];
client.live = (views, options) => {
  subscriptions.push(options.signal);
  assert.ok(subscriptions.filter((signal) => !signal.aborted).length <= 2);
  return live(views, options);
};
function Viewport({ west }) {
  const query = sql`SELECT id FROM trucks WHERE place && ST_MakeEnvelope(${west}, -1, ${west + 1}, 1, 4326)`;
  const { rows, loading } = useLiveQuery(client, query);
  const ids = `${rows.map(({ id }) => id).sort((a, b) => a - b)}`;
  seen.add(ids);
  return loading ? "loading" : ids;
}
for (let step = 0, began = Date.now(); seen.size < 5; step++) {
  renderer.act(() => screen.update(createElement(Viewport, { west: step % 9000 })));
  await new Promise(setImmediate);
  assert.ok(Date.now() < began + 60_000, "no rows come while it is dragged");
}
screen.update(createElement(Viewport, { west: 9500 }));
await shows("9500,9501");
await client.sql("UPDATE trucks SET place = ST_Point(9500.5, 0, 4326) WHERE id = 3; DELETE FROM trucks WHERE id = 9501");
await shows("3,9500");
// The process ends only if this hangs up.
screen.unmount();
