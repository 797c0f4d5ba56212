// What a long list, a narrow screen or a second pool could hide. The arguments are the process ids of that pool's two workers.
// See console.rs.

const assert = require("node:assert/strict");
const { visit } = require("./browser.cjs");

visit(async (page) => {
  const [address, first, second] = process.argv.slice(2);
  const sql = (data) => page.request.post(`http://${address}/v1/sql`, { data, failOnStatusCode: true, timeout: 90_000 });
  const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  const click = (role, name) => page.getByRole(role, { name, exact: true }).first().click();
  const card = (title) => page.locator("section", { has: page.locator("h2", { hasText: new RegExp(`^${title}`) }) });
  const idle = Array.from({ length: 210 }, (_, n) => `CREATE MATERIALIZED VIEW idle_${n} AS SELECT count(*) + ${n} FROM quiet`);
  await sql(`CREATE TABLE quiet (n INT); CREATE TABLE busy (n INT); CREATE TABLE texts (id INT PRIMARY KEY, s TEXT); ${idle.join(";")};
    CREATE MATERIALIZED VIEW z_busy AS SELECT n % 1000, count(DISTINCT md5(n::text)) FROM busy GROUP BY 1;
    CREATE MATERIALIZED VIEW a_number AS SELECT s::int FROM texts;
    CREATE MATERIALIZED VIEW aside WITH (pool = 'side') AS SELECT count(*) FROM quiet`);

  await click("link", "Views");
  await shows("h2", "the costliest 200 of 213");
  const leader = page.locator(".list a:first-child", { hasText: "z_busy" });
  for (let round = 0; round < 100 && !(await leader.count()); round++) await sql("INSERT INTO busy SELECT generate_series(1, 20000)");
  await leader.waitFor();

  await sql("INSERT INTO texts VALUES (1, '1   2')");
  await page.getByLabel("Search").fill("");
  await page.setViewportSize({ width: 390, height: 700 });
  await page.locator(".list a", { hasText: /^a_number/ }).click();
  await page.waitForFunction(() => document.querySelector("#view")?.innerText.includes('"1   2"'));
  const { y } = await page.locator("#view h2").first().boundingBox();
  assert.ok(y >= 0 && y < 350, `the view's name is at ${y}`);
  await page.setViewportSize({ width: 1440, height: 900 });

  await click("link", "SQL");
  await page.getByLabel("SQL").fill("UPDATE texts SET s = '3' WHERE id = 2");
  await click("button", "Run");
  await shows("#result", "Rows written: 0.");

  await sql(`CREATE SINK out FROM idle_0 WITH (webhook_url = 'http://${address}/nowhere')`);
  await sql("ALTER SINK out PAUSE");
  await click("link", "Cluster");
  await Promise.all([shows("p", "The sink out is paused."), shows("h2", "4,096 vnodes of the pool default")]);
  await shows("p", "a_number is in error");
  assert.equal(await page.getByText("Nothing holds the results back").count(), 0);

  process.kill(first, "SIGKILL");
  await card("Rebalances").locator("tr:first-child", { hasText: "crash" }).waitFor();
  await page.locator(".chart .mark.bad").first().waitFor({ state: "attached" });

  process.kill(second, "SIGKILL");
  await shows("#state", "unavailable");
  await page.goto(`http://${address}/#/views/aside`);
  await click("button", "Analyze");
  await shows("#plan", "Waiting for the view's workers");
  await sql("ALTER POOL side SET (max_lag = '1 second')");
  await sql("INSERT INTO quiet VALUES (1)");
  await shows("#view", "The cluster has stopped this view");
  await Promise.all([shows("header #state", "unavailable"), shows("#banner", "No worker is running in the pool side")]);
});
