// The page of the tutorial with the map, whose address is the argument. See tutorial.rs.

const { launch } = require("./browser.cjs");

(async () => {
  const browser = await launch();
  try {
    const page = await browser.newPage();
    page.setDefaultTimeout(90_000);
    await page.goto(process.argv[2]);
    await page.getByText("Live, with 100 trucks in view").waitFor();
    const before = await page.locator("#trucks").getAttribute("d");
    await page.waitForFunction((before) => document.querySelector("#trucks").getAttribute("d") !== before, before);
    await page.locator("#dwell td:last-child", { hasText: /\d/ }).first().waitFor();
    if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
    await page.mouse.move(400, 20);
    await page.mouse.down();
    await page.mouse.move(400, 560, { steps: 20 });
    await page.getByText("Live, with 0 trucks in view").waitFor();
  } finally {
    await browser.close();
  }
})();
