// The SQL editor, beside the tables that there are to query.

import { Refusal, json, runSql } from "../lib/api.js";
import { cluster } from "../lib/cluster.js";
import { card, h, patch } from "../lib/dom.js";
import { duration, grouped, percent } from "../lib/format.js";
import { howMany, table } from "../parts/table.js";
import { viewLink } from "./views.js";

const RESULT_ROWS = 1000;
const TABLES_SHOWN = 100;
const CATALOG_WAIT_MS = 10_000;
const FIRST_STEPS = `CREATE TABLE clicks (page TEXT, ms INT);

CREATE MATERIALIZED VIEW by_page AS
SELECT page, count(*) AS clicks FROM clicks GROUP BY page;

INSERT INTO clicks VALUES ('/', 12), ('/pricing', 40), ('/', 9);

SELECT * FROM by_page;`;

/** There is only one, so a statement that ends while another page is shown keeps its result. */
let page = null;
export const sqlPage = () => (page ??= editorPage());

function editorPage() {
  const editor = h("textarea", { rows: 12, spellcheck: "false", "aria-label": "SQL" });
  // A statement may be done before the second click of a double click, or before a key that is held down repeats.
  const onclick = ({ detail: clicks }) => void (clicks <= 1 && run());
  const [button, result, schema] = [h("button.primary", { onclick }, "Run"), h("div", { id: "result" }), h("div")];
  let listed = null;

  button.onkeydown = (event) => void (event.repeat && event.key === "Enter" && event.preventDefault());
  editor.value = sessionStorage.getItem("sql") ?? FIRST_STEPS;
  editor.oninput = () => sessionStorage.setItem("sql", editor.value);
  editor.onkeydown = ({ key, ctrlKey, metaKey, repeat }) => void (key === "Enter" && (ctrlKey || metaKey) && !repeat && button.click());

  async function run() {
    const body = editor.value.slice(editor.selectionStart, editor.selectionEnd).trim() || editor.value;
    const [began, before] = [performance.now(), cluster.catalog];
    button.disabled = true;
    draw();
    try {
      const [reply, ms] = [await runSql(body), performance.now() - began];
      patch(result, answer(reply, body, ms, await createdView(body, before)));
    } catch (error) {
      const hint =
        error instanceof Refusal ? error.hint : "There was no answer, so it may or may not have been applied.";
      patch(result, h("div.card", h("pre.bad.toned", error.message), h("p", hint)));
    }
    button.disabled = false;
  }

  function draw() {
    const build = cluster.status?.build;
    if (button.disabled) patch(result, h("p.card.faint", build ? `Running… A backfill is at ${percent(build.progress)}.` : "Running…"));
    if (listed === cluster.catalog) return;
    listed = cluster.catalog;
    const column = ({ name, type }) => h("tr", h("td", name), h("td.number.faint", type));
    const entry = ({ name, columns }) => h("details", h("summary", name), h("table", columns.map(column)));
    patch(
      schema,
      card("Tables", h("span.faint", String(listed.tables.length)), listed.tables.slice(0, TABLES_SHOWN).map(entry)),
    );
  }

  const help = h("span.faint", "Ctrl-Enter runs the selection, or else everything.");
  const form = h("div.card.stack", editor, h("div.row", button, help));
  return { element: h("div.browser", schema, h("div.stack", form, result)), draw };
}

/** The whole name of the newest view that this SQL has made, if any. */
async function createdView(sql, before) {
  if (!/\bcreate\b/i.test(sql)) return;
  const { views } = await json("v1/catalog", { signal: AbortSignal.timeout(CATALOG_WAIT_MS) }).catch(() => before);
  const [known, text] = [new Set(before.views.map(({ name }) => name)), sql.toLowerCase()];
  const isNew = ({ name, materialized }) => materialized && !known.has(name) && text.includes(name.split(".").at(-1).toLowerCase());
  return views.filter(isNew).sort((a, b) => a.id - b.id).at(-1)?.name;
}

function answer(reply, sql, ms, created) {
  const when = h("span.faint", `epoch ${grouped(reply.epoch)}, ${duration(ms)}`);
  const watch = created && h("p", h("a", { href: viewLink(created) }, `Watch ${created} change`));
  const late = reply.late_rows && `${grouped(reply.late_rows)} of the rows were behind the watermark, and are only in the table of late rows.`;
  const setting = /(^|;)\s*set\s/i.test(sql.replace(/--.*/g, "")) && "A SET holds only for the statements that are run together with it.";
  const writes = reply.written > 0 || /(^|;)\s*(insert|update|delete)\s[^;]*;?\s*$/i.test(sql);
  const written = "written" in reply && writes && `Rows written: ${grouped(reply.written)}.`;
  const remarks = [written, late, setting, ...(reply.notices ?? [])].filter(Boolean).map((remark) => h("p", remark));
  if (reply.columns.length === 0) return card("Done", when, ...remarks, watch);
  const kind = reply.columns[0].name === "QUERY PLAN" ? "text" : "";
  const rows = h(`div.scroll.tall.${kind}`, table(reply, { limit: RESULT_ROWS }));
  return card(howMany(reply.rows.length, RESULT_ROWS), when, ...remarks, rows, watch);
}
