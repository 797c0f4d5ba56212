// A value over the last two minutes, with the rebalances of that time marked on it.

import { HISTORY_MS, cluster } from "../lib/cluster.js";
import { toneOf } from "../lib/diagnosis.js";
import { h, patch } from "../lib/dom.js";
import { duration } from "../lib/format.js";

const [LEFT, TOP, BOTTOM] = [50, 16, 18];
/** Nothing is known of a longer time between two points, so no line is drawn across it. */
const GAP_MS = 3000;
const SPAN_MS_MIN = 30_000;
const LABEL_WIDTH = 64;

export function chart(format) {
  const element = h("svg.chart", { role: "img" });

  /** Points are `[time, value]`, oldest first. */
  function draw(points) {
    const { width, height } = element.getBoundingClientRect();
    const now = Date.now();
    const span = Math.min(HISTORY_MS, Math.max(SPAN_MS_MIN, now - (points[0]?.[0] ?? now)));
    points = points.filter(([at, value]) => Number.isFinite(value) && at >= now - span);
    const values = points.map(([, value]) => value);
    const [low, high] = [0 - roundUp(-Math.min(0, ...values)), roundUp(Math.max(0, ...values)) || 1];
    const x = (at) => width - ((now - at) / span) * (width - LEFT);
    const y = (value) => TOP + ((high - value) / (high - low)) * (height - TOP - BOTTOM);

    const level = (value) => [
      h("line.grid", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
      h("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
    ];
    const curve = (run) => {
      const d = `M${run.map(([at, value]) => `${x(at).toFixed(1)},${y(value).toFixed(1)}`).join("L")}`;
      return [h("path.area", { d: `${d}V${y(0)}H${x(run[0][0])}Z` }), h("path.curve", { d })];
    };
    patch(
      element,
      [low, (low + high) / 2, high].map(level),
      h("text", { x: LEFT, y: height - 2 }, `${duration(Math.round(span / 1000) * 1000)} ago`),
      h("text", { x: width, y: height - 2, "text-anchor": "end" }, "now"),
      h("g", marks(x, height - TOP - BOTTOM)),
      h("g", unbroken(points).map(curve)),
    );
  }
  return { element, draw };
}

function marks(x, height) {
  let labelled = -Infinity;
  const shown = cluster.marks.filter(({ at }) => x(at) > LEFT);
  return shown.map(({ at, duration_ms, cause, worker }) => {
    const [start, end] = [Math.max(LEFT, x(at - duration_ms)), x(at)];
    const hasRoom = end - labelled > LABEL_WIDTH;
    if (hasRoom) labelled = end;
    return h(
      `g.mark.${toneOf(cause)}`,
      { "aria-label": `${cause} ${worker}` },
      h("rect", { x: start, y: TOP, width: Math.max(2, end - start), height }),
      hasRoom && h("text", { x: end, y: TOP - 5, "text-anchor": "end" }, `${cause} ${worker}`),
    );
  });
}

function unbroken(points) {
  const runs = [];
  points.forEach((point, index) => {
    if (index === 0 || point[0] - points[index - 1][0] > GAP_MS) runs.push([]);
    runs.at(-1).push(point);
  });
  return runs;
}

/** To a number whose half is round too. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return value > 0 ? [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value) * power : 0;
}
