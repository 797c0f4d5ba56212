// Sends values through the TypeScript client. Run by clients.rs, with the compiled client and a gateway's address.

import assert from "node:assert/strict";
import { runInNewContext } from "node:vm";

const { Client, sql } = await import(process.argv[2]);
const client = new Client([process.argv[3]]);
await client.sql("CREATE TABLE t (id INT PRIMARY KEY, doc JSONB, name TEXT)");

const long = 9007199254740993n;
const doc = { id: long, ids: [1, -long], near: 0.12345678901234568, text: `[${long}]` };
const { epoch } = await client.producer().send("t", [{ id: 1, doc, name: long }, { id: 2 }]);
const stored = await client.sql("SELECT doc, name, jsonb_typeof(doc -> 'id') AS kind FROM t WHERE id = 1", epoch);
assert.deepEqual(stored, [{ doc, name: `${long}`, kind: "number" }]);

// Fractions keep their digits too, on the way there and back.
const fractions = '{"a": 0.12345678901234567891, "b": 1e-400, "c": 0.5}';
const [{ read }] = await client.sql(sql`SELECT ${fractions}::jsonb AS read`);
assert.deepEqual([`${read.a}`, read.a.toFixed(2), read.c], ["0.12345678901234567891", "0.12", 0.5]);
assert.deepEqual(await client.sql(sql`SELECT ${fractions}::jsonb = ${read}::jsonb AS same`), [{ same: true }]);

// A reply with millions of escapes in one string, beside a long integer.
const lines = "string_agg(repeat(chr(10), 1000000), '') || '\"9007199254740993\\' AS text";
const [many] = await client.sql(`SELECT ${lines}, '${long}'::jsonb AS long FROM generate_series(1, 6)`);
assert.ok(many.text === `${"\n".repeat(6_000_000)}"${long}\\` && many.long === long);

for (const [condition, count] of [
  [sql`id IN (${[]})`, 0],
  [sql`id NOT IN (${[]})`, 2],
  [sql`NOT (name IN (${[]}))`, 2],
  [sql`id NOT IN (${[]}, ${[1]}, ${[]})`, 1],
  [sql`id <> ALL (ARRAY[${[]}])`, 2],
  [sql`ARRAY[id] @> ARRAY[${[]}] AND ARRAY[${[]}] <@ ARRAY[id]`, 2],
  [sql`cardinality(ARRAY[${[]}]::int[]) = 0`, 2],
]) {
  const query = sql`SELECT id FROM t WHERE ${condition}`;
  assert.equal((await client.sql(query, epoch)).length, count, query.encode().text);
  for await (const live of client.live([], { queries: { query } })) {
    assert.equal(live.rows("query").length, count, query.encode().text);
    break;
  }
}

await assert.rejects(client.sql(sql`SELECT to_jsonb(ARRAY[${[]}])`), /type of empty array/);
assert.throws(() => sql`SELECT ${1} WHERE 'aa' ~ '(a)\1'`, { code: "invalid_query" });
for (const name of [null, undefined]) {
  await assert.rejects(client.subscribe(["v"], { filters: { name } }).next(), { code: "invalid_value" });
}

await client.sql("CREATE TABLE blobs (id INT PRIMARY KEY, body BYTEA)");
for (const body of [Buffer.from([1, 255]), new Uint8Array([9, 1, 255]).subarray(1), new Uint8Array([1, 255]).buffer]) {
  const { epoch } = await client.producer().send("blobs", [{ id: 1, body }]);
  assert.deepEqual(await client.sql(sql`SELECT body FROM blobs WHERE body = ${body}`, epoch), [{ body: "\\x01ff" }]);
}
for (const doc of [new Date("never"), new Map([[1, 2]]), { inner: new Set([1]) }, new Float32Array(1)]) {
  await assert.rejects(async () => client.producer().send("t", [{ id: 3, doc }]), { code: "invalid_value" });
}

// These are no instances of the classes that the client sees.
for (const made of ["Uint8Array.of(7)", "Uint8Array.of(7).buffer", "new Uint8Array(new SharedArrayBuffer(1)).fill(7).buffer"]) {
  const { epoch } = await client.producer().send("blobs", [{ id: 1, body: runInNewContext(made) }]);
  assert.deepEqual(await client.sql("SELECT body FROM blobs", epoch), [{ body: "\\x07" }], made);
}
for (const doc of runInNewContext("[new Date('never'), new Map([[1, 2]]), new Set([1])]")) {
  await assert.rejects(async () => client.producer().send("t", [{ id: 3, doc }]), { code: "invalid_value" });
}

// JSON.stringify would make {} of each of these, and null of a boxed NaN.
for (const body of [new Blob(["a"]), Promise.resolve("a"), new WeakMap(), { toJSON: () => new ArrayBuffer(1) }]) {
  await assert.rejects(async () => client.producer().send("blobs", [{ id: 2, body }]), { code: "invalid_value" });
}
const plain = { empty: {}, bare: Object.create(null), none: [], text: new String(""), yes: new Boolean(true), odd: new Number(NaN) };
const sent = await client.producer().send("t", [{ id: 4, doc: plain }]);
assert.deepEqual(await client.sql("SELECT doc FROM t WHERE id = 4", sent.epoch), [
  { doc: { empty: {}, bare: {}, none: [], text: "", yes: true, odd: "NaN" } },
]);

// A value that can't be sent rejects the promise, unless the table ignores its field.
const [producer, longName] = [client.producer(), "n".repeat(70)];
await client.sql(`CREATE TABLE "Odd" (id INT PRIMARY KEY, doc JSONB, ${longName} TEXT)`);
const circle = {};
circle.doc = circle;
await assert.rejects(producer.send("Odd", [circle]), TypeError);
for (const row of [{ id: 1, other: new Set(), doc: [new Set()] }, { id: 1, Doc: new Set() }, { id: 1, [longName]: new Map() }, new Map()]) {
  await assert.rejects(producer.send("Odd", [{ id: 2 }, row]), { code: "invalid_value" });
}
await assert.rejects(producer.send("missing", [{ id: 1, other: new Set() }]), { code: "invalid_value" });
const acks = await Promise.all([
  producer.send("Odd", [{ id: 1, other: { doc: new Map() }, doc: 1, when: new Date("never") }, { id: 3, tags: new Set() }]),
  producer.send("Odd", [{ id: 1, doc: 2 }]),
]);
assert.deepEqual(await client.sql('SELECT id, doc FROM "Odd" ORDER BY id', acks[1].epoch), [{ id: 1, doc: 2 }, { id: 3, doc: null }]);

// A zero keeps its sign, and a subscriber tells the two apart.
await client.sql("CREATE TABLE zeros (id INT PRIMARY KEY, f FLOAT8); CREATE MATERIALIZED VIEW signs AS SELECT f FROM zeros");
let last = await producer.send("zeros", [{ id: -0, f: -0 }]);
assert.deepEqual(await client.sql(sql`SELECT * FROM zeros WHERE id = ${-0}`, last.epoch), [{ id: 0, f: -0 }]);
const steps = [() => producer.send("zeros", [{ id: 1, f: 0 }]), () => producer.send("zeros", [{ id: 0 }], { delete: true })];
for await (const live of client.live(["signs"])) {
  if (live.epoch < last.epoch) continue;
  if (steps.length === 0) {
    assert.deepEqual(live.rows("signs"), [{ f: 0 }]);
    break;
  }
  last = await steps.shift()();
}
