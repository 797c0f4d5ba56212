// Sends batches until its input is closed, and checks every state of a live collection meanwhile. See clients.rs.

import assert from "node:assert/strict";

const { Client, Live } = await import(process.argv[2]);

const FIRST_ID = 2n ** 53n;
const client = new Client(process.env.FRESHET_GATEWAY.split(","));
const [producer, acks] = [client.producer(), []];
let [stop, stopped] = [false, false];

async function produce() {
  while (!stop)
    acks.push(await producer.send("events", [{ id: FIRST_ID + BigInt(acks.length), odd: acks.length % 2 }]));
  stopped = true;
}

await assert.rejects(producer.send("events", [{ id: "no number" }]), { code: "bad_row" });
process.stdin.on("end", () => (stop = true)).resume();
produce();

const live = new Live();
const sorted = (numbers) => numbers.sort((a, b) => a - b);
let [snapshots, count] = [0, 0];
for await (const message of client.subscribe(["total", "newest", "parities"])) {
  snapshots += message.type === "snapshot";
  assert.equal(message.after ?? live.epoch, live.epoch);
  live.apply(message);
  count = live.rows("total")[0].n;
  const newest = [...Array(count).keys()].slice(-3);
  assert.deepEqual(sorted(live.rows("newest").map(({ id }) => Number(id - FIRST_ID))), newest);
  assert.deepEqual(sorted(live.rows("parities").map(({ odd }) => odd)), sorted(newest.map((n) => n % 2)));
  if (stopped && live.epoch >= acks.at(-1).epoch) break;
}
assert.deepEqual([count, snapshots], [acks.length, 1]);

await client.sql("CREATE TABLE t (k INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW ratio AS SELECT 6 / n AS q FROM t");
const states = client.live(["ratio", "total"]);
async function stateAt(epoch) {
  for (;;) {
    const { value } = await states.next();
    if (value.epoch >= epoch) return value;
  }
}
for (const n of [2, 0, 3]) {
  const state = await stateAt((await producer.send("t", [{ k: 1, n }])).epoch);
  if (n === 0) assert.throws(() => state.rows("ratio"), { code: "division_by_zero" });
  else assert.deepEqual(state.rows("ratio"), [{ q: 6 / n }]);
  assert.deepEqual(state.rows("total"), [{ n: count }]);
}
await client.sql("CREATE OR REPLACE MATERIALIZED VIEW ratio AS SELECT k, -n AS negated FROM t");
await client.sql("ALTER MATERIALIZED VIEW ratio RENAME TO negations");
const replaced = await stateAt((await producer.send("t", [{ k: 1, n: 5 }])).epoch);
assert.deepEqual(replaced.rows("ratio"), [{ k: 1, negated: -5 }]);
await states.return();

const ended = client.live(["parities"]);
await ended.next();
await client.sql("DROP MATERIALIZED VIEW parities");
await assert.rejects(drain(ended), { code: "view_dropped" });

async function drain(iterator) {
  while (!(await iterator.next()).done);
}
