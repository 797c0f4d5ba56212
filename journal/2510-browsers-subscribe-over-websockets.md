# 2510: Browsers subscribe over WebSockets, and say when their rows are old

**Problem.** Over HTTP/1.1, Chromium has six connections to a host for all its tabs, and each stream held one. With six views
open, the console called a healthy gateway dead. Apart from that, no client could say that it had lost its gateway.

**Options.** Only the last was built, so there are no numbers for the others.

| Option | Why not, or at what price |
| --- | --- |
| HTTP/2 | Browsers speak it only over TLS, and the default gateway has none. |
| One stream for all tabs, in a `SharedWorker` | Tabs may have different tokens, and the client would no longer be one file. |
| Closing the streams of hidden tabs | Windows that are side by side are all visible. |
| Short polls | Each costs a request and adds its interval to the lag. |
| WebSockets, which the gateway already served | They have a limit of their own, far above six. Ten tabs stay live in the tests. |

**What a WebSocket costs.**

- A page can't set its headers. The token goes as a subprotocol, so that it stays out of proxies' logs.
- A page is not told why one was refused. The clients then ask over HTTP, which gives the usual error. If HTTP is let in and a
  second WebSocket fails too, a proxy is refusing them, and the HTTP stream is kept. Without that second try, a gateway that came
  back between the two requests would have left the tab on one of the six connections.
- It has no backpressure. The TypeScript client closes it at 32 unread messages, and resumes with one merged delta.
- A message shows only when it is whole, so a large one looks like silence. The limit on silence doubles each time that it is
  reached. Rows are marked as old after 3 s regardless.

**Old rows.** A hook's `loading` is true while it reconnects, beside the new `connected`. Components that were written after the
manual dim their rows while it is true, so they are right without a change.

**A renewed token starts from a snapshot.** It may have other claims, and so see other rows. A delta would leave the last
token's rows on the screen.

**`EventSource`.** It closes for good at any status but 200, so a gateway's 429 or 5xx becomes an empty stream with `retry:`. A
proxy's 502 is beyond the gateway, and so is the limit of six. The tutorial's page therefore uses a WebSocket.
