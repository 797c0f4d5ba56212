// What the console's tests share. See console.rs.

const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

/** The sandbox can't start as root or in most containers, and the only pages are our own. */
exports.launch = () => chromium.launch({ executablePath: process.env.CHROMIUM, chromiumSandbox: false });

/** Opens the console of the gateway in the first argument. A script error or a request to anybody else fails the visit. */
exports.visit = async (scenario) => {
  const origin = `http://${process.argv[2]}`;
  const browser = await exports.launch();
  const [page, complaints] = [await browser.newPage({ viewport: { width: 1440, height: 900 } }), []];
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => complaints.push(error.stack));
  page.on("request", (request) => request.url().startsWith(origin) || complaints.push(request.url()));
  page.on("console", (line) => line.text().includes("Content Security Policy") && complaints.push(line.text()));
  try {
    await page.goto(origin);
    await scenario(page);
  } finally {
    await browser.close();
    assert.deepEqual(complaints, []);
  }
};
