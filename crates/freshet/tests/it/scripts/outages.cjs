// A cluster loses a pool, its other worker and its coordinator, whose process ids are the arguments. See console.rs.

const assert = require("node:assert/strict");
const { visit } = require("./browser.cjs");

visit(async (page) => {
  const [address, aside, worker, coordinator] = process.argv.slice(2);
  const sql = (data) => page.request.post(`http://${address}/v1/sql`, { data, failOnStatusCode: true });
  const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  const card = (title) => page.locator("section", { has: page.locator("h2", { hasText: new RegExp(`^${title}`) }) });
  await page.setViewportSize({ width: 1280, height: 900 });
  await sql("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v WITH (pool = 'side') AS SELECT count(*) FROM t");
  await page.goto(`http://${address}/#/views/100%`);
  await shows("#view h2", "100%");
  await page.goBack();

  await sql("CREATE TABLE u (n INT); CREATE MATERIALIZED VIEW dear AS SELECT count(*) FROM u a JOIN u b ON sin(a.n::float8 * b.n) > 2");
  await sql("INSERT INTO u SELECT generate_series(1, 200000)");
  await shows("p", /Costly views run apart.*dear/);
  await card("Workers").locator("tr", { hasText: /^w1\D+([2-9]\d|100)%/ }).waitFor();
  const [teams, lag] = await Promise.all([card("Teams"), card("Teams").locator("th").last()].map((it) => it.boundingBox()));
  assert.ok(lag.x + lag.width <= teams.x + teams.width);
  await sql("DROP MATERIALIZED VIEW dear");

  process.kill(aside, "SIGKILL");
  await Promise.all([shows("#state", "unavailable"), shows("#banner", "No worker is running in the pool side")]);
  await shows(".tiles .card", /^Workers1$/);
  const move = { epoch: 2 ** 50, cause: "leave", worker: "elsewhere", vnodes_moved: 1, bytes_moved: 1, duration_ms: 1 };
  await page.route("**/v1/status", async (route) => {
    const json = await (await route.fetch()).json();
    json.pools.find(({ name }) => name === "side").rebalances.push(move);
    await route.fulfill({ json });
  });
  await card("Rebalances").getByText("elsewhere").waitFor();
  await page.unrouteAll({ behavior: "wait" });

  process.kill(worker, "SIGKILL");
  await Promise.all([shows("#banner", "No worker is running in the pool default"), shows(".tiles .card", /^Workers0$/)]);
  process.kill(coordinator, "SIGKILL");
  await shows("#banner", "no coordinator");
  await card("Workers").locator(".stale tr", { hasText: "w1unknown" }).waitFor();

  // On a page of its own, since an error fails the visit.
  const broken = await page.context().browser().newPage();
  broken.setDefaultTimeout(90_000);
  await broken.route("**/v1/status", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), teams: null } }));
  await broken.goto(`http://${address}`);
  await broken.locator("#state", { hasText: "unknown" }).waitFor();
  await broken.unrouteAll({ behavior: "wait" });
  await broken.locator("#state", { hasText: "unavailable" }).waitFor();
});
