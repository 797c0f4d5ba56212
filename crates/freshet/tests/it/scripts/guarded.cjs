// An operator signs in to a gateway that needs a token, and then finds a large cluster in trouble. See console.rs.

const assert = require("node:assert/strict");
const { visit } = require("./browser.cjs");

/** Dresses the real status up as that of 300 workers, one of which holds everything back. */
async function troubled(route) {
  const status = await (await route.fetch()).json();
  const worker = (_, n) => ({ ...status.workers[0], name: `w${n + 1}`, vnodes: 14, busy: n === 216 ? 0.99 : 0.3 });
  const bottleneck = "compute: w217 is 99% busy; add workers";
  const workers = Array.from({ length: 300 }, worker);
  await route.fulfill({ json: { ...status, state: "overloaded", lag_ms: 4200, bottleneck, workers } });
}

visit(async (page) => {
  await page.getByLabel("Token").fill(process.argv[3]);
  await page.getByRole("button", { name: "Connect" }).click();
  await page.getByText("Nothing holds the results back").waitFor();
  assert.equal(await page.getByRole("button", { name: /Kill|Add a worker/ }).count(), 0);

  await page.route("**/v1/status", troubled);
  await page
    .getByRole("alert")
    .filter({ hasText: /4.2 s behind.*w217 is 99% busy/ })
    .waitFor();
  const first = page.locator("section", { hasText: "the busiest first" }).locator("tbody tr").first();
  assert.match(await first.innerText(), /w217\s+holds back/);
  await page.unrouteAll({ behavior: "wait" });

  const stalled = { state: "degraded", sources: [{ table: "orders", source_lag_ms: 61_000 }] };
  await page.route("**/v1/status", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), ...stalled } }));
  await page.getByText("The source of orders is 61 s behind").first().waitFor();
  await page.unrouteAll({ behavior: "wait" });
});
