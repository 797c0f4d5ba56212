// The demo's map: trucks that drive between ports, and how long they stay. It asks only for the trucks that it shows.

import { card, h, patch } from "../lib/dom.js";
import { LiveViews } from "../lib/live.js";
import { approximate } from "../lib/values.js";
import { table } from "../parts/table.js";

const [WIDTH, HEIGHT] = [1000, 620];
/** A degree of longitude is so long here, in degrees of latitude. */
const SQUEEZE = 0.62;
const FENCES = "SELECT name, lon, lat, ST_AsGeoJSON(fence) FROM harbours";

export function mapPage({ signal }) {
  const camera = { lon: 4.9, lat: 51.85, pixelsADegree: 380 };
  const [picture, caption] = [h("svg.map", { viewBox: `0 0 ${WIDTH} ${HEIGHT}` }), h("span.faint")];
  const side = h("div.stack", { id: "dwell" });
  const ports = new LiveViews(["harbour_dwell"], signal, draw, { fences: FENCES });
  // The old viewport stays live until the next one has its rows.
  let [shown, loading] = [null, null];

  const pixel = ([lon, lat]) => [
    WIDTH / 2 + (approximate(lon) - camera.lon) * SQUEEZE * camera.pixelsADegree,
    HEIGHT / 2 - (approximate(lat) - camera.lat) * camera.pixelsADegree,
  ];

  function follow() {
    const [across, up] = [WIDTH / SQUEEZE, HEIGHT].map((pixels) => pixels / 2 / camera.pixelsADegree);
    const box = [camera.lon - across, camera.lat - up, camera.lon + across, camera.lat + up];
    const sql = `SELECT truck, ST_X(place), ST_Y(place) FROM fleet WHERE place && ST_MakeEnvelope(${box}, 4326)`;
    if (loading || shown?.sql === sql) return;
    const next = (loading = { sql, leave: new AbortController() });
    const changed = () => {
      if (loading === next && next.live.epoch !== null) {
        shown?.leave.abort();
        [shown, loading] = [next, null];
      }
      draw();
    };
    next.live = new LiveViews([], AbortSignal.any([signal, next.leave.signal]), changed, { trucks: sql });
  }

  function draw() {
    follow();
    const rows = (live, name) => (live?.views.has(name) ? live.rows(name) : []);
    const trucks = rows(shown?.live, "trucks");
    const fence = ([name, lon, lat, shape]) => {
      const [outline, [x, y]] = [JSON.parse(shape).coordinates[0].map(pixel), pixel([lon, lat])];
      return h("g", h("path.fence", { d: `M${outline.join("L")}Z` }), h("text", { x, y: y - 0.13 * camera.pixelsADegree }, name));
    };
    const dots = trucks.map(([, ...place]) => `M${pixel(place)}h0`).join("");
    patch(picture, rows(ports, "fences").map(fence), h("path.trucks", { d: dots }));
    picture.classList.toggle("stale", !shown?.live.isFresh);
    patch(caption, `${trucks.length} trucks in view. Drag to move, and scroll to zoom.`);
    const dwell = ports.views.get("harbour_dwell");
    const order = { column: 0, descending: false };
    const body = dwell && table({ ...dwell, rows: ports.rows("harbour_dwell") }, { limit: 10, order, bars: true });
    patch(side, card("Stays in port", null, ports.failure("harbour_dwell") ?? body), h("p", ports.badge()));
    side.classList.toggle("stale", !ports.isFresh);
  }

  picture.onpointermove = ({ buttons, movementX, movementY }) => {
    if (!buttons) return;
    const degrees = WIDTH / picture.clientWidth / camera.pixelsADegree;
    camera.lon -= (movementX * degrees) / SQUEEZE;
    camera.lat += movementY * degrees;
    draw();
  };
  picture.onwheel = (event) => {
    event.preventDefault();
    camera.pixelsADegree = Math.min(Math.max(camera.pixelsADegree * 2 ** (-event.deltaY / 500), 50), 20_000);
    draw();
  };
  return { element: h("div.split", { id: "map" }, card("Trucks", caption, picture), side), draw };
}
