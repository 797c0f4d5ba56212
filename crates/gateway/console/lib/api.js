// Requests to the gateway that served this page.

/** The gateway answered, with an error. Any other exception means that it did not. */
export class Refusal extends Error {
  constructor(status, { message, hint }) {
    super(message);
    Object.assign(this, { status, hint });
  }
}

/** It is kept for this tab only, and never put into an address. A header takes only bytes, so it is kept as those. */
export function useToken(token) {
  sessionStorage.setItem("token", String.fromCharCode(...new TextEncoder().encode(token)));
}

export async function request(path, options = {}) {
  const token = sessionStorage.getItem("token");
  // No page of another origin can add a header without CORS, so either one tells the gateway that this is its own.
  const headers = token ? { authorization: `Bearer ${token}` } : { "freshet-console": "1" };
  const response = await fetch(path, { cache: "no-store", headers, ...options });
  if (!response.ok) throw new Refusal(response.status, (await response.json()).error);
  return response;
}

export const json = async (path, options) => (await request(path, options)).json();

export async function runSql(body) {
  // The browser may send the request twice, which the gateways notice by this id.
  const id = crypto.getRandomValues(new BigUint64Array(1))[0] >> 1n;
  return parseRows(await (await request(`v1/sql?request=${id}`, { method: "POST", body })).text());
}

/**
 * Turns each document or array in a row into `{ source }`, with its text. Parsed, it would lose the order of its keys and
 * their repeats. Only a row is an array within an array.
 */
function withSources(text) {
  const [open, parts] = [[], []];
  let [copied, cell] = [0, null];
  for (const { 0: token, index } of text.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]/g)) {
    if (token === "[" || token === "{") {
      if (!cell && open.at(-1) === "[" && open.at(-2) === "[") cell = { start: index, depth: open.length };
      open.push(token);
    } else if (token.length === 1 && open.pop() && cell?.depth === open.length) {
      parts.push(text.slice(copied, cell.start), JSON.stringify({ source: text.slice(cell.start, index + 1) }));
      [copied, cell] = [index + 1, null];
    }
  }
  return parts.join("") + text.slice(copied);
}

/** As JSON.parse, but a value that it would alter keeps its text. Rounded, two keys could become one. */
export function parseRows(text) {
  const keep = (_, value, context) => {
    if (typeof value !== "number") return value;
    if (!JSON.rawJSON) throw new Refusal(400, { message: "This browser would round some of the numbers. Use a newer one." });
    return `${value}` === context.source ? value : JSON.rawJSON(context.source);
  };
  return JSON.parse(withSources(text), /\d{16}|\d[.eE]|-0/.test(text) ? keep : undefined);
}

/** The token goes as a subprotocol, since a WebSocket can have no header of ours. */
export function openSocket(path) {
  const token = sessionStorage.getItem("token");
  const encoded = token && btoa(token).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  return new WebSocket(new URL(path, location.href).href.replace(/^http/, "ws"), token ? ["freshet", `bearer.${encoded}`] : []);
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
