// Uses the demo's console as a visitor would, and at last stops the demo under it. See console.rs.

const assert = require("node:assert/strict");
const { visit } = require("./browser.cjs");

async function changes(locator) {
  const before = await locator.innerText();
  const differs = ([element, before]) => element.innerText !== before;
  await locator.page().waitForFunction(differs, [await locator.elementHandle(), before]);
}

async function upsetTheWorkers(page) {
  const numbers = page.locator("#board section", { hasText: "Truck pings" }).locator("tbody");
  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  await changes(numbers);
  for (const [button, rebalance] of [
    ["Kill w2", "crash w2"],
    // On a busy machine it may be found slow before it has joined.
    ["Add a worker", /(join|recovered) w5/],
    ["Drain w1", "leave w1"],
  ]) {
    await press(button);
    await page.getByLabel(rebalance).first().waitFor();
    await page.locator("#state", { hasText: "healthy" }).waitFor();
    await changes(numbers);
  }
  await page.getByText("moved in the last rebalance").waitFor();
  await press("Slow w3");
  await changes(numbers);
  await press("Cure w3");
}

async function sortAndPage(page) {
  const grid = page.locator("#grid");
  const ids = async () => (await grid.locator("tbody td:first-child").allInnerTexts()).map(Number);
  await grid.getByRole("button", { name: "shipment_id" }).click();
  await grid.getByRole("button", { name: "shipment_id ↓" }).click();
  await grid.getByRole("button", { name: "shipment_id ↑" }).waitFor();
  await grid.getByRole("button", { name: "Next" }).click();
  await grid.getByText(/^9 to 16 of/).waitFor();
  const shown = await ids();
  assert.deepEqual([shown.length, shown], [8, shown.toSorted((a, b) => a - b)]);
  await changes(grid.locator("span.faint"));
  if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
}

async function dragTheMap(page) {
  await page.getByRole("link", { name: "Map", exact: true }).click();
  await page.getByText(/^100 trucks in view/).waitFor();
  await changes(page.locator("#dwell tbody"));
  if (process.env.SCREENSHOT) await page.screenshot({ path: `${process.env.SCREENSHOT}.map.png` });
  const { x, y, height } = await page.locator("svg.map").boundingBox();
  await page.mouse.move(x + 100, y + 1);
  await page.mouse.down();
  await page.mouse.move(x + 100, y + height - 1, { steps: 20 });
  await page.mouse.up();
  await page.getByText(/^0 trucks in view/).waitFor();
}

async function createAndWatchAView(page) {
  const run = async (sql) => {
    await page.getByRole("link", { name: "SQL", exact: true }).first().click();
    await page.getByLabel("SQL").fill(sql);
    await page.getByRole("button", { name: "Run" }).click();
  };
  await run("SELECT * FROM nowhere");
  await page.locator("#result .bad", { hasText: "nowhere" }).waitFor();
  await run("CREATE MATERIALIZED VIEW marked AS SELECT '<b>' || cargo AS cargo, count(*) AS n FROM pings GROUP BY 1");
  await page.getByRole("link", { name: "Watch marked change" }).click();
  await page.getByRole("cell", { name: "<b>reefer" }).waitFor();
  await changes(page.locator("#view tbody"));

  const elsewhere = (data) => page.request.post(new URL("/v1/sql", page.url()).href, { data, failOnStatusCode: true });
  await elsewhere("DROP MATERIALIZED VIEW marked");
  await page.locator("#view .pill.bad").waitFor();
  await elsewhere("CREATE MATERIALIZED VIEW marked AS SELECT max(region) || ' again' AS region FROM ports");
  await page.getByRole("cell", { name: "again" }).waitFor();
}

visit(async (page) => {
  await upsetTheWorkers(page);
  await sortAndPage(page);
  await dragTheMap(page);
  await page.getByRole("link", { name: "Cluster" }).click();
  // The list has only the newest rebalances, and a busy machine adds its own.
  const { rebalances } = await (await page.request.get(new URL("/v1/status", page.url()).href)).json();
  const { cause, worker } = rebalances.at(-1);
  await page.locator("tr", { hasText: `${cause} ${worker}` }).first().waitFor();
  await createAndWatchAView(page);

  process.kill(Number(process.argv[3]), "SIGINT");
  await page.getByRole("alert").getByText("Disconnected").waitFor();
});
