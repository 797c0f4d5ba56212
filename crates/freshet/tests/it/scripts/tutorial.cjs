// Dispatchers use the tutorial's page. The arguments are its address, the commands of the last step, the gateway's port,
// and the port at which the page expects the gateway. See tutorial.rs.

const assert = require("node:assert/strict");
const { execSync } = require("node:child_process");
const { setTimeout: sleep } = require("node:timers/promises");
const { launch } = require("./browser.cjs");
const { startProxy } = require("./proxy.cjs");

async function open(browser) {
  const page = await (await browser.newContext()).newPage();
  page.setDefaultTimeout(90_000);
  // The provider's form asks for a font from the internet.
  await page.route(/^https:/, (route) => route.abort());
  await page.goto(process.argv[2]);
  return page;
}

async function aCancelledLoginCanBeTriedAgain(browser) {
  const page = await open(browser);
  await page.getByRole("link", { name: "Cancel" }).click();
  await page.locator("h1", { hasText: "The login failed" }).waitFor();
  await page.reload({ waitUntil: "commit" });
  await page.locator("[name=login]").waitFor();
}

async function logIn(browser, name) {
  const page = await open(browser);
  await page.locator("[name=login]").fill(name);
  await page.locator("[name=password]").fill("any");
  await page.getByRole("button", { name: "Sign-in" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
  return page;
}

/** Waits for a heading, and for the ten shipments of the grid. */
async function shows(page, heading, port, ids) {
  const shown = (wanted) => {
    const lines = [...document.querySelectorAll("#grid tr")].map((line) => `${line.cells[1].innerText} ${line.cells[0].innerText}`);
    return [document.querySelector("h1")?.innerText, ...lines].join() === wanted;
  };
  await page.waitForFunction(shown, [heading, ...ids.map((id) => `${port} ${id}`)].join()).catch(async () => {
    throw new Error(`the page does not show ${heading} and ${ids}, but:\n${await page.locator("body").innerText()}`);
  });
}

const ten = (first, step) => Array.from({ length: 10 }, (_, n) => first + n * step);

const sql = (text) => execSync(`${process.argv[3].split("\n")[0]}\nfreshet sql "$SQL"`, { env: { ...process.env, SQL: text } });

/** Waits until the page says this, and is dimmed unless that is "Live". */
async function says(page, text) {
  await page.locator(text === "Live" ? "body:not(.stale)" : "body.stale").getByRole("status").getByText(text).waitFor();
}

async function tenTabsStayLive(first) {
  const tabs = [first];
  while (tabs.length < 10) {
    tabs.push(await first.context().newPage());
    await tabs.at(-1).goto(`${process.argv[2]}?from=mail`);
    await says(tabs.at(-1), "Live");
  }
  sql("UPDATE shipments SET minutes_late = 2 WHERE id = 1");
  for (const tab of tabs) await shows(tab, "49 shipments are 2402 minutes late", "Lima", ten(97, -2));
  await first.context().close();
}

async function troubleIsShownAndPasses(page, proxy) {
  for (const fault of ["down", "silent"]) {
    proxy.set(fault);
    await says(page, "Reconnecting");
    while (fault === "down" && proxy.refusals < 3) await sleep(50);
    proxy.set("up");
    await says(page, "Live");
  }
  proxy.sourceLagMs = 61_000;
  await says(page, "The source is 61 s behind");
  proxy.sourceLagMs = Date.now();
  await says(page, "The source is still loading");
  proxy.sourceLagMs = null;

  const turnTo = (number) => page.getByLabel("Page").fill(number).then(() => page.getByLabel("Page").blur());
  await turnTo("0");
  await says(page, /OFFSET/i);
  await turnTo("1");
  await says(page, "Live");

  const view = (more) => `MATERIALIZED VIEW late AS SELECT id, port, minutes_late FROM shipments WHERE ${more}`;
  sql(`CREATE OR REPLACE ${view("1000 / minutes_late > 0")}`);
  sql("UPDATE shipments SET minutes_late = 0 WHERE id = 2");
  await says(page, "In error: division by zero");
  sql("UPDATE shipments SET minutes_late = 2 WHERE id = 2");
  await says(page, "Live");
  sql("DROP MATERIALIZED VIEW late CASCADE");
  await says(page, /late/);
  sql(`CREATE ${view("id = 2")}; CREATE POLICY everything ON late USING (true)`);
  await shows(page, "1 shipments are 2 minutes late", "Oslo", [2]);
  await says(page, "Live");
}

async function anExpiredTokenIsReplaced(browser, proxy) {
  const eve = await logIn(browser, "eve");
  await says(eve, "Live");
  proxy.set("down");
  await says(eve, "Reconnecting");
  const tokenOf = (socket) => new URL(socket.url()).searchParams.get("access_token");
  const token = tokenOf(await eve.waitForEvent("websocket"));
  const status = async () => (await fetch(`http://127.0.0.1:${process.argv[4]}/v1/status?access_token=${token}`)).status;
  while ((await status()) !== 401) await sleep(200);
  proxy.set("up");
  await eve.waitForEvent("websocket", (socket) => tokenOf(socket) !== token);
  await says(eve, "Live");
}

launch().then(async (browser) => {
  const proxy = await startProxy(process.argv[4], process.argv[5]);
  try {
    for (const path of ["freshet-data/store/", "provider.mjs"]) assert.equal((await fetch(process.argv[2] + path)).status, 404);
    const [ann, bob] = [await logIn(browser, "ann"), await logIn(browser, "bob")];
    await shows(ann, "50 shipments are 2550 minutes late", "Oslo", ten(100, -2));
    await shows(bob, "50 shipments are 2500 minutes late", "Lima", ten(99, -2));
    execSync(process.argv[3]);
    await shows(ann, "51 shipments are 3050 minutes late", "Oslo", [99, ...ten(100, -2).slice(0, 9)]);
    await shows(bob, "49 shipments are 2401 minutes late", "Lima", ten(97, -2));
    await ann.getByLabel("Page").fill("2");
    await ann.getByLabel("Page").blur();
    await shows(ann, "51 shipments are 3050 minutes late", "Oslo", ten(82, -2));
    await ann.locator("select").selectOption("By number");
    await shows(ann, "51 shipments are 3050 minutes late", "Oslo", ten(22, 2));
    await aCancelledLoginCanBeTriedAgain(browser);
    await tenTabsStayLive(bob);
    await troubleIsShownAndPasses(ann, proxy);
    await anExpiredTokenIsReplaced(browser, proxy);
  } finally {
    proxy.close();
    await browser.close();
  }
});
