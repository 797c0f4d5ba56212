// Ten tabs show ten views, and then one of them meets each kind of trouble. See console.rs.

const assert = require("node:assert/strict");
const { launch } = require("./browser.cjs");
const { startProxy } = require("./proxy.cjs");

const [gateway, token] = process.argv.slice(2);

async function sql(body) {
  const reply = await fetch(`http://${gateway}/v1/sql`, { method: "POST", body, headers: { authorization: `Bearer ${token}` } });
  assert.ok(reply.ok, await reply.text());
}

const cell = (tab, name) => tab.locator("#view").getByRole("cell", { name: `${name}`, exact: true }).waitFor();

/** Waits for the view's badge, and for its rows to be dimmed unless they are live. */
async function says(tab, text) {
  await tab.locator("#view .pill", { hasText: text }).waitFor();
  await tab.locator(`#view .scroll.tall${text === "live" ? ":not(.stale)" : ".stale"}`).waitFor({ state: "attached" });
}

launch().then(async (browser) => {
  const [proxy, context, tabs] = [await startProxy(gateway.split(":")[1]), await browser.newContext(), []];
  context.setDefaultTimeout(90_000);
  context.on("weberror", (error) => assert.fail(error.error()));
  await context.addInitScript((token) => location.host && sessionStorage.setItem("token", token), token);
  const open = async (view) => {
    const tab = await context.newPage();
    tab.on("websocket", (socket) => assert.doesNotMatch(socket.url(), /sesame/));
    await tab.goto(`http://${proxy.address}/#/views/${view}`);
    await says(tab, "live");
    return tab;
  };
  try {
    await sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (100)");
    for (let n = 0; n < 10; n++) {
      await sql(`CREATE MATERIALIZED VIEW v${n} AS SELECT sum(n) + ${n} AS total FROM t`);
      tabs.push(await open(`v${n}`));
    }
    await sql("INSERT INTO t VALUES (100)");
    for (const [n, tab] of tabs.entries()) await Promise.all([cell(tab, 200 + n), tab.locator("#state", { hasText: "healthy" }).waitFor()]);
    const [tab] = tabs;
    for (const other of tabs.slice(1)) await other.close();

    proxy.sourceLagMs = 61_000;
    await says(tab, "its source is 61 s behind");
    proxy.sourceLagMs = Date.now();
    await says(tab, "its source is still loading");
    proxy.sourceLagMs = null;
    for (const fault of ["silent", "down"]) {
      await says(tab, "live");
      proxy.set(fault);
      await says(tab, "reconnecting");
      proxy.set(fault === "down" ? "plain" : "up");
    }
    await sql("INSERT INTO t VALUES (100)");
    await cell(tab, 300);
    proxy.set("up");

    await sql("DROP MATERIALIZED VIEW v0");
    await says(tab, "dropped");
    await tab.getByText("if you create it again").waitFor();

    await sql("CREATE TABLE u (n INT); CREATE MATERIALIZED VIEW v0 AS SELECT count(*) FROM u a JOIN u b ON sin(a.n::float8 * b.n) > 2");
    await says(tab, "live");
    await sql("ALTER POOL default SET (max_lag = '1 second')");
    await sql("INSERT INTO u SELECT generate_series(1, 200000)");
    await says(tab, "stopped");
    await tab.getByText('ALTER MATERIALIZED VIEW "v0" RESUME').waitFor();
    await tab.locator(".list a", { hasText: "stopped" }).waitFor();
  } finally {
    proxy.close();
    await browser.close();
  }
});
