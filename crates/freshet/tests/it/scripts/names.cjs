// Odd tokens, names and texts, and what becomes of them while they are on the screen. See console.rs.

const assert = require("node:assert/strict");
const { visit } = require("./browser.cjs");

visit(async (page) => {
  const [origin, token] = [`http://${process.argv[2]}`, process.argv[3]];
  const headers = { authorization: `Bearer ${token}` };
  const sql = (data) => page.request.post(`${origin}/v1/sql`, { data, headers, failOnStatusCode: true });
  const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  const click = (role, name) => page.getByRole(role, { name, exact: true }).first().click();
  const run = async (text) => {
    await click("link", "SQL");
    await page.getByLabel("SQL").fill(text);
    await click("button", "Run");
  };

  await page.getByLabel("Token").fill(`“${token}”`);
  await click("button", "Connect");
  await page.reload();
  await page.getByLabel("Token").fill(token);
  await click("button", "Connect");

  await sql(`CREATE SCHEMA prod; CREATE TABLE t (n BIGINT); INSERT INTO t VALUES (2024);
    CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM t; CREATE MATERIALIZED VIEW prod."a,b" AS SELECT n * 10 FROM t`);
  await run("SET search_path = prod; CREATE MATERIALIZED VIEW totals AS SELECT max(n) FROM public.t");
  await shows("#result", "A SET holds only for");
  await click("link", "Watch prod.totals change");
  await shows("#view td", /^2024$/);

  await click("button", "Analyze");
  await shows("#plan", "max");
  await sql("CREATE OR REPLACE MATERIALIZED VIEW prod.totals AS SELECT min(n) FROM t");
  await page.locator("#plan:empty").waitFor({ state: "attached" });
  await shows("#view pre", "min(n)");
  await sql("ALTER MATERIALIZED VIEW prod.totals RENAME TO least");
  await Promise.all([shows("#view", "renamed to prod.least"), shows("#view pre", "min(n)")]);
  await sql("CREATE OR REPLACE MATERIALIZED VIEW prod.least AS SELECT min(n) + 1 AS next FROM t");
  await Promise.all([shows("#view td", /^2025$/), shows("#view pre", "AS next"), shows("#view", "renamed to prod.least")]);
  await click("button", "Analyze");
  await shows("#plan", "min");
  await page.locator(".list a", { hasText: "a,b" }).click();
  await shows("#view td", /^20,240$/);
  await sql("ALTER SCHEMA prod RENAME TO live");
  await sql('CREATE OR REPLACE MATERIALIZED VIEW live."a,b" AS SELECT n * 20 FROM t');
  await Promise.all([shows("#view .pill", /^renamed$/), shows("#view", "renamed to live.a,b")]);

  const text = `two  spaces\n${"and many words ".repeat(20)}end`;
  const held = new Promise((resolve) => page.route("**/v1/sql?*", resolve, { times: 1 }));
  await run(`SELECT '${text}'`);
  await click("link", "Cluster");
  await shows("h2", "Rebalances");
  await (await held).continue();
  await click("link", "SQL");
  const cell = page.locator("#result td");
  assert.equal((await cell.innerText()).trim(), text);
  assert.ok(await cell.evaluate((it) => it.scrollWidth <= it.clientWidth));

  await page.goto(`${origin}/#/views/live.least`);
  await shows("#view td", /^2025$/);
  await page.evaluate(() => delete JSON.rawJSON);
  await sql("INSERT INTO t VALUES (-9007199254740993)");
  await shows("#view .pill.bad", "This browser would round");
});
