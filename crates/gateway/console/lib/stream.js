// One connection of a subscription.
//
// A browser has six HTTP connections to a host for all its tabs, and WebSockets do not count among them. But it does not
// say why one failed to open, so HTTP is asked. If that is let in twice, a proxy is refusing WebSockets.

import { Refusal, openSocket, request } from "./api.js";

/** A larger view would freeze the tab. */
const MESSAGE_CHARACTERS_MAX = 32 * 1024 * 1024;
export const TOO_LARGE = { message: "This view was too large for a browser. Query it with a LIMIT, or reload to try again." };

/** Hands each message's text to `take`, until the connection ends or `signal` says so. */
export async function stream(path, signal, take) {
  if (await overSocket(path, signal, take)) return;
  await (await request(path, { signal })).body.cancel();
  if (!(await overSocket(path, signal, take))) await overHttp(path, signal, take);
}

/** Gives false if the WebSocket did not open. */
function overSocket(path, signal, take) {
  signal.throwIfAborted();
  const socket = openSocket(path);
  return new Promise((resolve, reject) => {
    signal.addEventListener("abort", () => reject(signal.reason));
    socket.onclose = () => resolve(false);
    socket.onopen = () => (socket.onclose = () => resolve(true));
    socket.onmessage = ({ data }) => {
      try {
        if (data.length > MESSAGE_CHARACTERS_MAX) throw new Refusal(413, TOO_LARGE);
        take(data);
      } catch (error) {
        // Later messages would build on this one.
        reject(error);
      }
    };
  }).finally(() => socket.close());
}

async function overHttp(path, signal, take) {
  const reader = (await request(path, { signal })).body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = "", piece; !(piece = await reader.read()).done; ) {
    const parts = piece.value.split("\n");
    parts[0] = rest + parts[0];
    rest = parts.pop();
    if (rest.length > MESSAGE_CHARACTERS_MAX) throw new Refusal(413, TOO_LARGE);
    parts.filter(Boolean).forEach(take);
  }
}
