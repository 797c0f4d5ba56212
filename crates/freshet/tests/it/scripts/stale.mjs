// A React component whose gateway dies, falls silent and refuses its token. See clients.rs.

import assert from "node:assert/strict";

import { createElement } from "react";
import renderer from "react-test-renderer";

import { Client } from "./freshet.js";
import { startProxy } from "./proxy.cjs";
import { useLiveQuery } from "./react.js";

const gateway = new URL(process.argv[2]);
const [proxy, admin] = [await startProxy(gateway.port), new Client([gateway.origin], { token: "sesame" })];
await admin.sql(`CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE MATERIALIZED VIEW v AS TABLE t;
  CREATE POLICY first ON v TO ann USING (id = 1); CREATE POLICY second ON v TO bob USING (id = 2)`);

async function tokens(method, path, description) {
  const request = { method, headers: { authorization: "Bearer sesame" }, body: JSON.stringify(description) };
  return (await (await fetch(`${gateway.origin}/v1/tokens${path}`, request)).json()).token;
}
const [ann, bob] = await Promise.all(["ann", "bob"].map((name) => tokens("POST", "", { name, subscribe: ["v", "w"] })));
let token = ann;
const client = new Client([proxy.address], { token: async () => token });

function Ids({ query = "SELECT id FROM v" }) {
  const { rows, error, loading, connected, source_lag_ms } = useLiveQuery(client, query);
  const words = [`[${rows.map(({ id }) => id)}]`, connected && "connected", loading && "loading", error?.code, source_lag_ms];
  return words.filter(Boolean).join(" ");
}

const screen = renderer.create(createElement(Ids));
async function shows(text) {
  for (const began = Date.now(); screen.toJSON() !== text; await new Promise((resolve) => setTimeout(resolve, 20))) {
    assert.ok(Date.now() < began + 60_000, `it shows ${screen.toJSON()}, not ${text}`);
  }
}

for (const fault of ["down", "silent"]) {
  await shows("[1] connected");
  proxy.set(fault);
  await shows("[1] loading");
  proxy.set("up");
}
// `hook_calls_old_rows_connected`: the query changes, and changes back, while no message comes.
await shows("[1] connected");
proxy.set("silent");
for (const props of [{ query: "SELECT -id AS id FROM v" }, {}]) renderer.act(() => screen.update(createElement(Ids, props)));
await shows("[1] loading");
proxy.set("up");

proxy.sourceLagMs = 61_000;
await shows("[1] connected 61000");
proxy.sourceLagMs = null;

// The next token sees other rows, and none of the last one's may stay.
await admin.sql("ALTER MATERIALIZED VIEW v RENAME TO w"); // `renewed_token_ends_subscription_to_renamed_view`
token = bob;
await tokens("DELETE", "/ann");
await shows("[2] connected");
await tokens("DELETE", "/bob");
await shows("[] unauthorized");
screen.unmount();
proxy.close();
