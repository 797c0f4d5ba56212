// A reverse proxy before a gateway on loopback, which fails on request.

const http = require("node:http");
const net = require("node:net");
const { once } = require("node:events");

/**
 * `set` takes "up", "down" (502 for all), "silent" (streams stand still) or "plain" (no WebSockets). `sourceLagMs`
 * replaces the progress of streams by that of a stalled source. `files` are served by their paths. `cutsStatement` has it
 * close one connection in place of the reply to SQL.
 */
exports.startProxy = async (gatewayPort, port = 0) => {
  const [sockets, proxy] = [new Set(), { mode: "up", refusals: 0, sourceLagMs: null, files: {} }];
  const target = { host: "127.0.0.1", port: Number(gatewayPort) };

  /** A progress message is written at once, so it is in one piece. */
  function relay(piece, client, frame) {
    const progress = proxy.sourceLagMs !== null && /^[^{]*(\{"type":"progress"[^}]*\})\n?$/.exec(piece.toString("latin1").replace(/^\x81./s, ""));
    if (progress) piece = frame(JSON.stringify({ ...JSON.parse(progress[1]), source_lag_ms: proxy.sourceLagMs }));
    if (proxy.mode !== "silent") client.write(piece);
  }

  const server = http.createServer((request, response) => {
    const { method, url: path, headers } = request;
    if (path in proxy.files) return response.writeHead(200, { "content-type": proxy.files[path].type }).end(proxy.files[path].body);
    if (proxy.mode === "down") return proxy.refusals++, response.writeHead(502).end("Bad Gateway");
    const forwarded = http.request({ ...target, method, path, headers, agent: false }, (reply) => {
      if (proxy.cutsStatement && path.startsWith("/v1/sql")) return (proxy.cutsStatement = false), response.destroy();
      response.writeHead(reply.statusCode, reply.headers);
      if (!path.startsWith("/v1/subscribe")) return reply.pipe(response);
      reply.on("data", (piece) => relay(piece, response, (text) => `${text}\n`)).on("close", () => response.end());
    });
    response.on("close", () => forwarded.destroy());
    request.pipe(forwarded.on("error", () => response.destroy()));
  });
  server.on("upgrade", (request, client) => {
    client.on("error", () => {});
    if (proxy.mode === "down" || proxy.mode === "plain") return proxy.refusals++, client.end("HTTP/1.1 502 Bad Gateway\r\n\r\n");
    const gateway = net.connect(target).on("error", () => {});
    const headers = Object.entries(request.headers).map(([name, value]) => `${name}: ${value}\r\n`);
    gateway.write(`GET ${request.url} HTTP/1.1\r\n${headers.join("")}\r\n`);
    const frame = (text) => Buffer.concat([Buffer.of(0x81, text.length), Buffer.from(text)]);
    gateway.on("data", (piece) => relay(piece, client, frame)).on("close", () => proxy.mode === "silent" || client.end());
    client.on("close", () => gateway.destroy()).pipe(gateway);
  });
  server.on("connection", (socket) => sockets.add(socket.on("close", () => sockets.delete(socket))));
  await once(server.listen(Number(port), "127.0.0.1"), "listening");

  const cut = () => sockets.forEach((socket) => socket.destroy());
  return Object.assign(proxy, {
    address: `127.0.0.1:${server.address().port}`,
    set(mode) {
      // A stream that has lost pieces can't go on.
      if (mode === "down" || mode === "plain" || proxy.mode === "silent") cut();
      proxy.mode = mode;
    },
    close: () => (server.close(), cut()),
  });
};
