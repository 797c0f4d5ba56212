// A view fails, heals, and is replaced while it is on the screen. See console.rs.

const { visit } = require("./browser.cjs");

visit(async (page) => {
  const origin = `http://${process.argv[2]}`;
  const sql = (data) => page.request.post(`${origin}/v1/sql`, { data, failOnStatusCode: true });
  await page.goto(`${origin}/#/views/${process.argv[3]}`);
  const view = page.locator("#view");
  const cell = (name) => view.getByRole("cell", { name, exact: true }).waitFor();
  await cell("300");
  await sql("UPDATE t SET n = 0");
  await view.getByText("In error: division by zero").waitFor();
  await view.locator(".pill.bad", { hasText: "in error" }).waitFor();
  await page.locator(".list a", { hasText: "in error" }).waitFor();
  await sql("UPDATE t SET n = 3");
  await cell("200");
  await sql("CREATE OR REPLACE MATERIALIZED VIEW ratio AS SELECT 'another' AS label, 111 * n AS scaled FROM t");
  await Promise.all([cell("another"), cell("333"), view.getByText("Sum of scaled").waitFor()]);
});
