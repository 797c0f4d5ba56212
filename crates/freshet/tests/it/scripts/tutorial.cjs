// Two dispatchers use the tutorial's page. The arguments are its address, and the command of the last step. See tutorial.rs.

const { execSync } = require("node:child_process");
const { launch } = require("./browser.cjs");

async function logIn(browser, name) {
  const page = await (await browser.newContext()).newPage();
  page.setDefaultTimeout(90_000);
  // The provider's form asks for a font from the internet.
  await page.route(/^https:/, (route) => route.abort());
  await page.goto(process.argv[2]);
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

launch().then(async (browser) => {
  try {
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
  } finally {
    await browser.close();
  }
});
