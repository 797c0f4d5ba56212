// A double click on Run, and values that a browser's numbers and strings would alter or misorder. See console.rs.

const assert = require("node:assert/strict");
const { visit } = require("./browser.cjs");

const ASCENDING = {
  bigint: ["-9007199254740993", "-9007199254740992", "5", "9007199254740992", "9007199254740993", "99999999999999999", "100000000000000000"],
  numeric: ["-2", "0.10000000000000000001", "0.10000000000000000002", "0.10000000000000000003", "10"],
  timestamptz: ["-infinity", "2027-01-04T08:00:00Z", "2027-01-04T08:00:00.5Z", "2027-01-04T08:00:00.55Z", "2027-01-04T08:00:01Z", "infinity"],
  date: ["0001-01-01", "9999-12-31", "10000-01-01"],
  interval: ["-1 days -01:00:00", "-00:30:00", "09:00:00.5", "2 days", "100:00:00", "10 days", "1 mon", "1 year"],
};

visit(async (page) => {
  const origin = `http://${process.argv[2]}`;
  const sql = async (data) => (await page.request.post(`${origin}/v1/sql`, { data, failOnStatusCode: true })).json();
  const run = page.getByRole("button", { name: "Run" });
  await sql("CREATE TABLE clicks (n INT)");
  await page.goto(`${origin}/#/sql`);
  await page.getByLabel("SQL").fill("INSERT INTO clicks VALUES (1)");
  await run.click();
  await page.locator("#result", { hasText: "Done" }).waitFor();
  // The second half of a double click, which comes when the statement is already done.
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });

  const doc = '{"id": 9007199254740993, "all": [0.12345678901234567891, 1.50], "text": "9007199254740993"}';
  await page.getByLabel("SQL").fill(`SELECT '${doc}'::jsonb AS doc, count(*) AS clicks FROM clicks`);
  await run.click();
  await page.locator("#result td").first().waitFor();
  assert.deepEqual(await page.locator("#result td").allTextContents(), [doc, "1"]);

  const documents = [String.raw`{"b":1,  "10":2,"2":[{"]":"\\\"["}],"b":4}`, '"123"', "123", '[[{"2":1,"1":2}]]'];
  await page.getByLabel("SQL").fill(`SELECT ${documents.map((text, at) => `'${text}'::json AS stored_${at}`)}`);
  await run.click();
  await page.locator("#result th", { hasText: "stored_0" }).waitFor();
  assert.deepEqual(await page.locator("#result td").allTextContents(), documents);

  for (const [type, values] of Object.entries(ASCENDING)) {
    const rows = values.map((value) => `('${value}')`);
    await sql(`CREATE TABLE t_${type} (x ${type}); INSERT INTO t_${type} VALUES ${rows};
      CREATE MATERIALIZED VIEW of_${type} AS SELECT x AS x_${type}, 1 AS one FROM t_${type}`);
    await page.goto(`${origin}/#/views/of_${type}`);
    for (const [arrow, expected] of [["↓", values.toReversed()], ["↑", values]]) {
      await page.getByRole("button", { name: `x_${type}` }).click();
      await page.getByRole("button", { name: `x_${type} ${arrow}` }).waitFor();
      await page.locator("#view tbody tr").nth(values.length - 1).waitFor();
      assert.deepEqual(await page.locator("#view td:first-child").allTextContents(), expected);
    }
  }
});
