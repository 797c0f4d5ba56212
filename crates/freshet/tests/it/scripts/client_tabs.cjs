// The TypeScript client in ten tabs of one browser. The arguments are a gateway and the compiled client. See clients.rs.

const assert = require("node:assert/strict");
const { readFileSync } = require("node:fs");
const { launch } = require("./browser.cjs");
const { startProxy } = require("./proxy.cjs");

const PAGE = `<!doctype html><p></p><script type="module">
  import { Client } from "./freshet.js";
  window.client = new Client([location.origin], { token: async () => location.hash.slice(1) });
  const show = (text) => (document.querySelector("p").textContent = text);
  try {
    for await (const live of client.live(["v"])) show(\`\${live.rows("v")[0].n} is \${live.connected ? "live" : "old"}\`);
  } catch (error) {
    show(error.code);
  }
</script>`;

launch().then(async (browser) => {
  const [proxy, context, tabs] = [await startProxy(process.argv[2].split(":")[1]), await browser.newContext(), []];
  proxy.files = { "/page": { type: "text/html", body: PAGE }, "/freshet.js": { type: "text/javascript", body: readFileSync(process.argv[3]) } };
  context.setDefaultTimeout(90_000);
  const open = async (token) => {
    const tab = await context.newPage();
    await tab.goto(`http://${proxy.address}/page#${token}`);
    return tab;
  };
  const allShow = (text) => Promise.all(tabs.map((tab) => tab.getByText(text).waitFor()));
  const insert = () => tabs[0].evaluate(() => client.sql("INSERT INTO t VALUES (1)"));
  try {
    const body = "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t";
    assert.ok((await fetch(`http://${process.argv[2]}/v1/sql`, { method: "POST", body, headers: { authorization: "Bearer sesame" } })).ok);
    await (await open("wrong")).getByText("unauthorized").waitFor();
    while (tabs.length < 10) tabs.push(await open("sesame"));
    await allShow("0 is live");
    for (const [count, fault] of ["down", "silent"].entries()) {
      proxy.set(fault);
      await allShow(`${count} is old`);
      proxy.set("up");
      await insert();
      await allShow(`${count + 1} is live`);
    }
    for (const tab of tabs.splice(1)) await tab.close();
    proxy.set("plain");
    await allShow("2 is old");
    await insert();
    await allShow("3 is live");

    // `browser_runs_statement_twice`. The first query leaves a connection that the browser keeps.
    const count = () => tabs[0].evaluate(async () => (await client.sql("TABLE t")).length);
    await count();
    proxy.cutsStatement = true;
    await assert.rejects(insert());
    await insert();
    await allShow("5 is live");
  } finally {
    proxy.close();
    await browser.close();
  }
});
