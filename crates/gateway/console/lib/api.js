// Requests to the gateway that served this page.

/** The gateway answered, with an error. Any other exception means that it did not. */
export class Refusal extends Error {
  constructor(status, { message, hint }) {
    super(message);
    Object.assign(this, { status, hint });
  }
}

/** It is kept for this tab only, and never put into an address. */
export function useToken(token) {
  sessionStorage.setItem("token", token);
}

export async function request(path, options = {}) {
  const token = sessionStorage.getItem("token");
  // No page of another origin can add a header without CORS, so either one tells the gateway that this is its own.
  const headers = token ? { authorization: `Bearer ${token}` } : { "freshet-console": "1" };
  const response = await fetch(path, { cache: "no-store", headers, ...options });
  if (!response.ok) throw new Refusal(response.status, (await response.json()).error);
  return response;
}

export async function json(path, options) {
  return parse(await (await request(path, options)).text());
}

const STRING_OR_LONG_INTEGER = /"(?:[^"\\]|\\.)*"|(?<=[[,])-?\d{16,}(?=[,\]])/g;

/** As JSON.parse, but the bigints of rows become strings. Rounded, two keys could become one. */
export function parse(text) {
  const quoted = (token) => (token[0] === '"' ? token : `"${token}"`);
  return JSON.parse(/[[,]-?\d{16}/.test(text) ? text.replace(STRING_OR_LONG_INTEGER, quoted) : text);
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
