// Shows the page that the address names, and redraws it whenever there is news of the cluster.
//
// A page is a function of `{ argument, signal }` that gives `{ element, draw }`. The signal says that it has been left.

import { cluster, watchCluster } from "./lib/cluster.js";
import { boardPage } from "./pages/board.js";
import { clusterPage } from "./pages/cluster.js";
import { mapPage } from "./pages/map.js";
import { sqlPage } from "./pages/sql.js";
import { viewsPage } from "./pages/views.js";
import { drawFault, drawHeader } from "./parts/header.js";

const PAGES = { board: boardPage, map: mapPage, cluster: clusterPage, views: viewsPage, sql: sqlPage };

const main = document.querySelector("main");
let shown = null;

function wanted() {
  const [, name, argument = ""] = location.hash.split("/");
  const exists = Object.hasOwn(PAGES, name) && (cluster.demo || !["board", "map"].includes(name));
  const home = cluster.demo ? "board" : "cluster";
  return exists ? { name, argument: decoded(argument) } : { name: home, argument: "" };
}

/** A percent sign that was typed into the address may stand for itself. */
function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

/** What can't be drawn anew must not pass for the present. */
function draw() {
  try {
    drawPage();
  } catch (error) {
    main.classList.add("stale");
    drawFault(error);
    reportError(error);
  }
}

function drawPage() {
  const { name, argument } = wanted();
  drawHeader(name);
  main.classList.toggle("stale", Boolean(cluster.error));
  if (!cluster.status) return;
  if (shown?.name !== name || shown.argument !== argument) {
    shown?.leave.abort();
    const leave = new AbortController();
    shown = { name, argument, leave, ...PAGES[name]({ argument, signal: leave.signal }) };
    main.replaceChildren(shown.element);
  }
  shown.draw();
}

addEventListener("hashchange", draw);
draw();
watchCluster(draw);
