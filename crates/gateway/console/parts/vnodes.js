// The map of the vnodes, each in its owner's colour.
//
// A worker's vnodes lie together. One that moves first takes its new colour where it lies, which shows who gave how
// much, and then glides to its new owner.

import { cluster } from "../lib/cluster.js";
import { card, h, patch } from "../lib/dom.js";
import { byName, grouped } from "../lib/format.js";

const SIZE = 768;
const LINGER_MS = 2000;
const GLIDE_MS = 900;
const GOLDEN_ANGLE = 137.508;

/** The same in every session, and far from those of the next few numbers. */
export function colourOf(worker) {
  const number = [...worker].reduce((hash, letter) => (hash * 10 + letter.codePointAt(0)) % 100_003, 0);
  return `oklch(${0.66 + 0.05 * (number % 3)} 0.12 ${(number * GOLDEN_ANGLE) % 360})`;
}

export function vnodeMap() {
  const canvas = h("canvas", { width: SIZE, height: SIZE, role: "img", "aria-label": "The vnodes, by worker" });
  const [title, caption] = [h("span", "4,096 vnodes"), h("span.faint")];
  let side = 64;
  let [owners, from, to, moved, movedAt, pointed, frame] = [[], [], [], 0, -Infinity, null, 0];

  canvas.onpointermove = ({ offsetX, offsetY }) => {
    const [column, row] = [offsetX, offsetY].map((offset) => Math.floor((offset / canvas.clientWidth) * side));
    point(owners[to.indexOf(row * side + column)]);
  };
  canvas.onpointerleave = () => point(null);

  /** Picks out one worker's vnodes. */
  function point(worker) {
    pointed = worker;
    draw();
  }

  function draw() {
    const changes = cluster.owners.filter((owner, vnode) => owner !== owners[vnode]).length;
    if (changes > 0 || owners.length !== cluster.owners.length) {
      const [isFirst, isLingering] = [owners.length !== cluster.owners.length, performance.now() < movedAt + LINGER_MS];
      owners = cluster.owners;
      side = Math.ceil(Math.sqrt(owners.length));
      [from, to] = [isLingering ? from : to, places(owners)];
      if (isFirst) from = to;
      else [moved, movedAt] = [changes, performance.now()];
    }
    if (owners.length > 0) patch(title, `${grouped(owners.length)} vnodes`, cluster.status.pools.length > 1 && " of the pool default");
    const owned = pointed && `${pointed} owns ${grouped(owners.filter((owner) => owner === pointed).length)}`;
    patch(caption, owned || (moved > 0 ? `${grouped(moved)} moved in the last rebalance` : "coloured by worker"));
    paint();
  }

  function paint() {
    const time = Math.min(1, Math.max(0, (performance.now() - movedAt - LINGER_MS) / GLIDE_MS));
    const between = (a, b) => (a + (b - a) * time * time * (3 - 2 * time)) * (SIZE / side);
    const down = new Set(cluster.status.workers.filter(({ state }) => state === "down").map(({ name }) => name));
    const context = canvas.getContext("2d");
    context.clearRect(0, 0, SIZE, SIZE);
    for (const [owner, vnodes] of Map.groupBy(owners.keys(), (vnode) => owners[vnode])) {
      context.fillStyle = colourOf(owner);
      context.globalAlpha = down.has(owner) || (pointed && pointed !== owner) ? 0.15 : 1;
      for (const vnode of vnodes) {
        const x = between(from[vnode] % side, to[vnode] % side);
        const y = between(Math.floor(from[vnode] / side), Math.floor(to[vnode] / side));
        context.fillRect(x + 1, y + 1, (SIZE / side) * 0.83, (SIZE / side) * 0.83);
      }
    }
    cancelAnimationFrame(frame);
    if (time < 1) frame = requestAnimationFrame(paint);
  }
  return { element: card(title, caption, canvas), draw, point };
}

/** For each vnode, its cell. */
function places(owners) {
  const cells = [];
  [...owners.keys()].sort((a, b) => byName(owners[a], owners[b])).forEach((vnode, cell) => (cells[vnode] = cell));
  return cells;
}
