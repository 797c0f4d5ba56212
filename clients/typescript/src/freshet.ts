/** A client for Freshet that counts every batch once and keeps views exact, whichever gateways fail. */

const RETRY_PAUSE_MS = 200;
/** Overload may hold an acknowledgement back for 10 s. A longer silence is a lost gateway. */
const ACK_WAIT_MS = 15_000;
/** A gateway refuses a batch that comes more slowly than this. */
const UPLOAD_BYTES_PER_MS_MIN = 64;
const NDJSON = "application/x-ndjson";
/** A gateway gives these only once it knows that a batch is not stored. */
const UNSTORED_STATUSES = [400, 404, 409, 413, 415];
/** It gives these before it reads a batch. */
const UNREAD_BATCH_STATUSES = [401, 403];
/** Once the turns of a loop over `live` have taken this long together, it skips ahead to the newest message. */
const BUSY_MS_MAX = 50;
/** A subscription gets some message every second, or every `everyMs`. */
const SILENCE_MS_MAX = 10_000;
/** The wait for a subscription's first message grows until it is this long. */
const START_MS_MAX = 160_000;
/** Long before the connection is given up, its rows no longer pass for live. */
const QUIET_MS_MAX = 3000;
/** A WebSocket can't be read slowly. With this many messages unread it is closed, and the next delta merges the rest. */
const UNREAD_MESSAGES_MAX = 32;
/** A token's function may need a moment to learn that the token has expired. */
const RENEWALS_MAX = 3;
/** All the subscribers of a gateway lose it together, and should not come back together. */
const RECONNECT_SPREAD_MS = 800;
/** How many warnings a producer remembers, so as not to repeat them. */
const WARNINGS_MAX = 256;
const LATE = "behind the watermark, and are only in the table of late rows";

/** A function is called before every request, so it should keep its token until that is about to expire. */
export type Token = string | (() => string | Promise<string>);
export type Row = Record<string, unknown>;
export type Column = { name: string; type: string };
/** The batch is durable, and in every result from `epoch` on. If it is `unverified`, a later batch of the replay must show that. */
export type Ack = { epoch: number; rows: number; late_rows?: number; duplicate: boolean; unverified?: boolean; hash?: string; warning?: string };

/** A view's query fails on the present data. It sends no rows until it heals, and then a snapshot comes. */
export type ViewError = { code: string; message: string; expression: string | null };

type Snapshot = { columns: Column[]; key: number[] | null; rows: unknown[][] };
type Delta = { put?: unknown[][]; delete?: unknown[][] };
type End = { type: "end"; reason: string; error?: { message: string } };
export type Message = { epoch: number; lag_ms: number; source_lag_ms: number } & (
  | { type: "snapshot"; views: Record<string, Snapshot | { error: ViewError }> }
  | { type: "delta"; after: number; views: Record<string, Delta | { error: ViewError }> }
  | { type: "progress" }
);

export type Interest = {
  everyMs?: number;
  filters?: Record<string, string | number>;
  /** Live queries, each of which appears under its name as a view does. */
  queries?: Record<string, string | Query>;
  signal?: AbortSignal;
};
type Attempt = { body?: string; type?: string; silenceMs?: number; startMs?: number; signal?: AbortSignal; token?: string };

/** The cluster refused a request, or ended a subscription. Trying again will not help. */
export class FreshetError extends Error {
  constructor(
    readonly code: string,
    message: string,
    readonly hint = "",
    readonly status?: number,
  ) {
    super(message);
  }
}

/** The cluster is overloaded or did not answer. The request may or may not have been applied. */
export class Unavailable extends FreshetError {
  pauseMs = RETRY_PAUSE_MS;
}

/** A number in a JSON value that has a fraction or an exponent, and that a `number` would round. It is sent back whole. */
export class LongNumber extends Number {
  constructor(readonly text: string) {
    super(text);
  }

  toString(): string {
    return this.text;
  }
}

/** SQL with values in it. They travel apart from it, so no value can change its meaning. Make one with `sql`. */
export class Query {
  /** There is a value between any two pieces of text. */
  constructor(
    readonly pieces: readonly string[],
    readonly values: readonly unknown[] = [],
  ) {
    // JavaScript gives a tag no text at all for a piece that has an escape which it can't read.
    if (pieces.some((piece) => typeof piece !== "string")) {
      throw new FreshetError("invalid_query", "The SQL has an escape that JavaScript can't read.", "Double each backslash.");
    }
  }

  /** The SQL with `$1`, `$2` and so on, and their values as a JSON array. */
  encode(): { text: string; params: string } {
    const params: unknown[] = [];
    const spell = (value: unknown): string => {
      if (value instanceof Query) return value.pieces.reduce((text, piece, at) => text + spell(value.values[at - 1]) + piece);
      if (Array.isArray(value)) return value.map(spell).join(", ") || EMPTY_LIST;
      return `$${params.push(value ?? null)}`;
    };
    return { text: withoutEmptyLists(spell(this)), params: stringify(params) };
  }
}

/** Stands for an empty array while a query is put together. No SQL can contain it. */
const EMPTY_LIST = "\0";

/**
 * SQL has no empty list, and NULL in its place would make `NOT IN` hide every row. An empty `ARRAY[]` has no type, so it becomes
 * a literal where only an array can stand. Anywhere else that literal would be a text.
 */
function withoutEmptyLists(text: string): string {
  return text
    .replace(/\0\s*,|,\s*\0/g, "")
    .replace(/\b(NOT\s+)?IN\s*\(\s*\0\s*\)/gi, (_, not) => (not ? " <> ALL('{}')" : " = ANY('{}')"))
    .replace(/(\b(?:ANY|ALL|SOME)\s*\(|&&|@>|<@)\s*ARRAY\s*\[\s*\0\s*\]/gi, "$1 '{}'")
    .replace(/\bARRAY\s*\[\s*\0\s*\](?=\s*(?:&&|@>|<@))/gi, "'{}'")
    .replaceAll(EMPTY_LIST, "");
}

/** sql`SELECT * FROM late WHERE desk = ${desk}`. An array becomes a list for `IN (..)`, and a `Query` is spliced in. */
export function sql(pieces: TemplateStringsArray, ...values: unknown[]): Query {
  return new Query(pieces, values);
}

/** A name as SQL, for what can't be a value: the column to sort by, say. */
export function identifier(name: string): Query {
  return new Query([`"${name.replaceAll('"', '""')}"`]);
}

/** As `Query.encode`, of plain SQL too. */
export function encode(query: string | Query): { text: string; params: string } {
  return (typeof query === "string" ? new Query([query]) : query).encode();
}

export class Client {
  readonly #gateways: Gateways;

  constructor(gateways = ["127.0.0.1:7878"], { token }: { token?: Token } = {}) {
    this.#gateways = new Gateways(gateways, token);
  }

  /** Runs statements, and gives the last one's rows. */
  async sql(query: string | Query, minEpoch = 0): Promise<Row[]> {
    const { text, params } = encode(query);
    // A browser may send the request twice, which the gateways notice by its id.
    const path = `sql?${new URLSearchParams({ min_epoch: `${minEpoch}`, params, ...(isBrowser() && { request: randomId() }) })}`;
    for (let untried = this.#gateways.urls.length - 1; ; untried--) {
      try {
        const { columns, rows, late_rows } = await this.#gateways.json<Snapshot & { late_rows?: number }>(path, { body: text });
        if (late_rows) console.warn(`freshet: ${late_rows} of the rows were ${LATE}`);
        return named(columns, rows);
      } catch (error) {
        if (!(error instanceof Unavailable && error.code === "connection_refused" && untried > 0)) throw error;
      }
    }
  }

  /** A named producer may start at any `seq`, with the `hash` that it had there. */
  producer(name?: string, seq = 1, hash?: string): Producer {
    return new Producer(this.#gateways, name, seq, hash);
  }

  /** Gives every message, across any interruption. When the cluster ends it, throws with the reason as the code. */
  async *subscribe(views: string[], interest: Interest & { after?: number } = {}): AsyncGenerator<Message> {
    for await (const message of this.#follow(views, interest)) if (message) yield message;
  }

  /** As `subscribe`, with a null for each interruption. */
  async *#follow(views: string[], interest: Interest & { after?: number }): AsyncGenerator<Message | null> {
    let { after, everyMs = 0, filters = {}, queries = {}, signal } = interest;
    const query = new URLSearchParams({ views: views.join(), every_ms: `${everyMs}` });
    for (const [column, value] of Object.entries(filters)) {
      if (value == null) throw new FreshetError("invalid_value", `The filter on ${column} has no value.`, "Use a live query with IS NULL.");
      query.set(`filter.${column}`, `${value}`);
    }
    for (const [name, live] of Object.entries(queries)) {
      const { text, params } = encode(live);
      query.set(`query.${name}`, text);
      query.set(`params.${name}`, params);
    }
    let [lastToken, renewals, silenceMs] = [null as string | null, 0, SILENCE_MS_MAX];
    let [needsSnapshot, startMs] = [after === undefined, SILENCE_MS_MAX];
    while (!signal?.aborted) {
      const token = await this.#gateways.token();
      // Another user may see other rows, which no delta would tell.
      needsSnapshot ||= user(token) !== user(lastToken ?? token);
      lastToken = token;
      const resume = after === undefined ? "" : `&after=${after}&snapshot=${needsSnapshot}`;
      let [pauseMs, silentSince] = [RETRY_PAUSE_MS, performance.now()];
      try {
        const attempt = { silenceMs: silenceMs + everyMs, startMs: startMs + everyMs, signal, token };
        for await (const line of this.#gateways.messages(`subscribe?${query}${resume}`, attempt)) {
          [silentSince, startMs] = [Infinity, SILENCE_MS_MAX];
          const message = parse<Message | End>(line);
          if (message.type === "end") {
            const why = message.error?.message ?? message.reason;
            throw new FreshetError(message.reason, `The subscription has ended: ${why}.`);
          }
          // Progress before the first snapshot only says that the gateway is alive.
          if (needsSnapshot && message.type === "progress") continue;
          if (message.type !== "progress") silenceMs = SILENCE_MS_MAX;
          [after, renewals, needsSnapshot] = [epochAfter(message, after ?? 0), 0, false];
          yield message;
        }
      } catch (error) {
        if (!(error instanceof FreshetError)) throw error;
        if (error instanceof Unavailable) pauseMs = error.pauseMs;
        else if (error.code !== "unauthorized" || !this.#gateways.canRenew || renewals++ === RENEWALS_MAX) throw error;
        // A WebSocket shows nothing of a message until it is whole, so the silence may have been a large one.
        if (error.code === "silent_socket") silenceMs *= 2;
        // A gateway says nothing until the live queries have started, and hanging up cancels that work.
        else if (performance.now() - silentSince > 0.9 * startMs) startMs = Math.min(4 * startMs, START_MS_MAX);
      }
      if (signal?.aborted) return;
      yield null;
      await sleep(pauseMs + Math.random() * RECONNECT_SPREAD_MS);
    }
  }

  /** Gives one and the same collection with the messages that have come, so at least every second, and when `connected` turns false. */
  async *live(views: string[], interest: Interest = {}): AsyncGenerator<Live> {
    const [quietMs, leave] = [QUIET_MS_MAX + (interest.everyMs ?? 0), new AbortController()];
    const [live, abort] = [new Live(quietMs), () => leave.abort()];
    if (interest.signal?.aborted) return;
    interest.signal?.addEventListener("abort", abort);
    const messages = this.#follow(views, { ...interest, signal: leave.signal });
    try {
      for (let next = messages.next(), wasConnected = false, busyMs = 0, turnEnd = 0; ; ) {
        const step: IteratorResult<Message | null> | null = await (wasConnected ? within(quietMs, next) : next);
        if (step?.done) return;
        if (step?.value) live.apply(step.value);
        else live.disconnect();
        const hasNews: boolean = Boolean(step?.value) || wasConnected;
        wasConnected = Boolean(step?.value);
        if (step) next = messages.next();
        const hasNext = next.then(() => true, () => true);
        if (wasConnected && busyMs > BUSY_MS_MAX) {
          // The messages of some time take less than that to read. Sockets are read between any two timers.
          if (Date.now() - turnEnd < busyMs && ((await within(1, hasNext)) ?? (await within(1, hasNext)))) continue;
          // After a long turn, even the last of them may be old.
          const mayBeOld = busyMs > quietMs;
          busyMs = 0;
          if (mayBeOld) continue;
        }
        const turnStart = Date.now();
        if (hasNews) yield live;
        turnEnd = Date.now();
        busyMs += turnEnd - turnStart;
      }
    } finally {
      live.disconnect();
      interest.signal?.removeEventListener("abort", abort);
      abort();
      void messages.return(null);
    }
  }
}

function unprovenReplay(name: string): FreshetError {
  const hint = "Replay up to the producer's newest batches, or send new rows under a new name.";
  return new FreshetError("replay_unproven", `The replay of "${name}" ends unproven, so its rows may not be stored.`, hint);
}

/** The producers whose last acknowledgement is unverified. A process that ends with any has failed. */
const unproven = new Set<Producer>();
/** A browser has none. */
const host = (globalThis as { process?: { exitCode?: unknown; on?(event: "exit", listener: () => void): unknown } }).process;
host?.on?.("exit", () => {
  for (const { message, hint } of [...unproven].map(({ name }) => unprovenReplay(name))) {
    console.error(`freshet: ${message} ${hint}`);
    host.exitCode ||= 1;
  }
});

/** Sends one batch at a time, in the order of the calls. */
export class Producer {
  #turn: Promise<unknown> = Promise.resolve();
  /** The batch that may have used up `seq`. Another in its place would be refused. */
  #inDoubt: string | null = null;
  #batchId = "";
  #name: string;
  /** A program that names its producer may send an earlier run's batches, which must then prove to be the same. */
  readonly #isNamed: boolean;
  /** A number that no earlier run has used, since this one has stored the batch before it. */
  #unusedSeq = 0;
  #hash: { seq: number; hash: string | undefined };
  readonly #warnings = new Set<string>();

  constructor(
    private readonly gateways: Gateways,
    name: string | undefined,
    public seq: number,
    hash?: string,
  ) {
    this.#hash = { seq, hash };
    this.#name = name ?? randomName();
    this.#isNamed = name !== undefined;
  }

  get name(): string {
    return this.#name;
  }

  /** The running hash of the batches before `seq`. Save the two together, to start there after a restart. */
  get hash(): string | undefined {
    return this.#hash.seq === this.seq ? this.#hash.hash : undefined;
  }

  /**
   * Resolves once the rows are durable, however long that takes.
   * A replay is compared by the `digest`, if the batch has one, and otherwise by its table and its rows.
   */
  async send(table: string, rows: Row[], options: { delete?: boolean; digest?: string } = {}): Promise<Ack> {
    const unfit = new Map<string, FreshetError>();
    const body = rows.map((row) => `${stringify(row, unfit)}\n`).join("");
    const path = `tables/${encodeURIComponent(table)}/rows?${options.delete ? "op=delete&" : ""}`;
    const ack = this.#turn.then(async () => {
      if (unfit.size > 0) await this.#checkIgnored(table, unfit);
      const stored = await this.#store(path, body, options.digest);
      if (stored.warning) this.#warnOnce(`${table}: ${stored.warning}`);
      if (stored.late_rows) this.#warnOnce(`${table}: some rows were ${LATE}`);
      return stored;
    });
    this.#turn = ack.catch(() => {});
    return ack;
  }

  /**
   * Fails if a replay ends among batches that were too old to be compared, since other rows may have their numbers.
   * A process that ends so without this call exits with the status 1.
   */
  async finish(): Promise<void> {
    await this.#turn;
    if (unproven.delete(this)) throw unprovenReplay(this.name);
  }

  #warnOnce(warning: string): void {
    if (this.#warnings.has(warning)) return;
    if (this.#warnings.size === WARNINGS_MAX) this.#warnings.clear();
    this.#warnings.add(warning);
    console.warn(`freshet: ${warning}`);
  }

  /** Throws the error of one of these fields, unless the table is known to have a column for none of them. */
  async #checkIgnored(table: string, unfit: Map<string, FreshetError>): Promise<void> {
    const attempt = { body: encode(sql`SELECT * FROM public.${identifier(table)} LIMIT 0`).text, silenceMs: ACK_WAIT_MS };
    let columns: Column[] | undefined;
    for (;;) {
      try {
        ({ columns } = await this.gateways.json<Snapshot>("sql", attempt));
        break;
      } catch (error) {
        if (!(error instanceof Unavailable)) break;
        await sleep(error.pauseMs);
      }
    }
    for (const [field, error] of unfit) {
      // A field also finds a column whose name has the same letters and digits, in any case.
      const letters = (name: string) => name.toUpperCase().replace(/[^\p{L}\p{N}]/gu, "");
      // A column's name is cut to at most 63 bytes, and a character has up to four.
      const takesField = ({ name }: Column) => letters(name) === letters(field) || (new Blob([name]).size >= 60 && field.startsWith(name));
      if (columns?.some(takesField) ?? true) throw error;
    }
  }

  async #store(path: string, body: string, digest: string | undefined): Promise<Ack> {
    const batch = JSON.stringify([path, digest]) + body;
    if (this.#inDoubt !== null && this.#inDoubt !== batch) {
      throw new FreshetError("in_doubt", "The last batch may or may not have arrived.", "Send it again first.");
    }
    // The program may have moved `seq`, and then no later batch vouches for the earlier ones.
    if (this.hash === undefined && unproven.delete(this)) throw unprovenReplay(this.name);
    if (this.#inDoubt === null) this.#batchId = randomId();
    const replays = this.#isNamed && this.seq !== this.#unusedSeq;
    const proof = { ...(digest !== undefined && { digest }), ...(replays && { replay: this.hash ?? "" }) };
    const ack = await this.#persist(path, batch, proof, body, NDJSON).catch(async (refused) => {
      if (refused instanceof FreshetError && refused.code === "seq_taken") unproven.delete(this);
      // A request without a format is a duplicate if the batch with its id is stored, and is otherwise refused.
      const stored = this.#inDoubt && (await this.#persist(path, batch, {}, "", "application/octet-stream").catch(() => null));
      if (!stored) throw refused;
      return { ...stored, rows: body.split("\n").length - 1 };
    });
    if (!ack.duplicate || this.seq === this.#unusedSeq) this.#unusedSeq = this.seq + 1;
    [this.seq, this.#inDoubt] = [this.seq + 1, null];
    this.#hash = { seq: this.seq, hash: ack.hash };
    if (ack.unverified) unproven.add(this);
    else unproven.delete(this);
    return ack;
  }

  /** Sends the body under the batch's number until it is acknowledged or refused. */
  async #persist(path: string, batch: string, proof: Record<string, string>, body: string, type: string): Promise<Ack> {
    for (let silenceMs = ACK_WAIT_MS, began = Date.now(); ; ) {
      const query = new URLSearchParams({ producer: this.name, seq: `${this.seq}`, batch: this.#batchId, ...proof });
      const [doubtBefore, sentAt] = [this.#inDoubt, Date.now()];
      this.#inDoubt = batch;
      try {
        return await this.gateways.json<Ack>(`${path}${query}`, { body, type, silenceMs });
      } catch (error) {
        if (!(error instanceof FreshetError)) {
          // The function that gives the token has failed, so nothing was sent.
          this.#inDoubt = doubtBefore;
          throw error;
        }
        const status = error.code === "http_error" ? 0 : (error.status ?? 0);
        this.#inDoubt = UNSTORED_STATUSES.includes(status) ? null : UNREAD_BATCH_STATUSES.includes(status) ? doubtBefore : batch;
        if (error.code === "seq_taken" && !this.#isNamed) {
          // A copy of this process has the same name.
          [this.#name, this.seq] = [randomName(), 1];
          if (doubtBefore === null) continue;
        }
        if (!(error instanceof Unavailable)) throw error;
        // The time limit covers the upload too.
        const longestMs = ACK_WAIT_MS + new Blob([body]).size / UPLOAD_BYTES_PER_MS_MIN;
        silenceMs = Math.min(Math.max(silenceMs, 2 * (Date.now() - sentAt)), longestMs);
        if (Date.now() - began >= ACK_WAIT_MS) this.#warnOnce(`a batch is not acknowledged yet, and is sent again: ${error.message}`);
        await sleep(error.pauseMs);
      }
    }
  }
}

/** Views as they are at `epoch`, which was sealed `lagMs` before it came. */
export class Live {
  epoch = 0;
  lagMs = 0;
  /** How long ago the slowest source of the views was last known to be read to its end. It is 0 if all are. */
  sourceLagMs = 0;
  /** Counts the messages that changed rows or errors. */
  changes = 0;
  #heardAt = -Infinity;
  /** The views whose query fails at this epoch. They heal by themselves. */
  readonly errors = new Map<string, ViewError>();
  /** `held` has, by identity, the copies of a row. Only a bag, which has no key, has more than one. */
  readonly #views = new Map<string, Omit<Snapshot, "rows"> & { held: Map<string, unknown[][]> }>();

  constructor(private readonly quietMs = QUIET_MS_MAX) {}

  /** Whether messages are coming. If not, the rows are those of the last one, and may be of any age. */
  get connected(): boolean {
    return Date.now() - this.#heardAt < this.quietMs;
  }

  /** Makes `connected` false until the next message. */
  disconnect(): void {
    this.#heardAt = -Infinity;
  }

  /** Throws while the view is in `errors`. */
  rows(view: string): Row[] {
    const error = this.errors.get(view);
    if (error) throw new FreshetError(error.code, error.message);
    const { columns, held } = this.#views.get(view)!;
    return named(columns, [...held.values()].flat());
  }

  apply(message: Message): void {
    if (message.type === "snapshot") {
      this.errors.clear();
      for (const [name, view] of Object.entries(message.views)) {
        if ("error" in view) {
          this.errors.set(name, view.error);
        } else {
          this.#views.set(name, { columns: view.columns, key: view.key, held: new Map() });
          this.#change(name, { put: view.rows });
        }
      }
    } else if (message.type === "delta") {
      for (const [name, delta] of Object.entries(message.views)) {
        if ("error" in delta) this.errors.set(name, delta.error);
        else this.#change(name, delta);
      }
    }
    [this.epoch, this.lagMs] = [epochAfter(message, this.epoch), message.lag_ms];
    [this.sourceLagMs, this.#heardAt] = [message.source_lag_ms ?? 0, Date.now()];
    if (message.type !== "progress") this.changes++;
  }

  #change(view: string, delta: Delta): void {
    const { key, held } = this.#views.get(view)!;
    for (const identity of (delta.delete ?? []).map(identityOf)) {
      const copies = held.get(identity)!;
      copies.pop();
      if (copies.length === 0) held.delete(identity);
    }
    for (const row of delta.put ?? []) {
      const identity = identityOf(key ? key.map((column) => row[column]) : row);
      if (key || !held.has(identity)) held.set(identity, []);
      held.get(identity)!.push(row);
    }
  }
}

/** Makes single attempts. When a gateway fails one, the next goes to another. */
class Gateways {
  readonly urls: string[];
  readonly canRenew: boolean;
  readonly token: () => string | Promise<string>;
  #current = 0;

  constructor(addresses: string[], token?: Token) {
    this.urls = addresses.map((url) => (url.includes("://") ? url.replace(/\/$/, "") : `http://${url}`));
    this.canRenew = typeof token === "function";
    this.token = typeof token === "function" ? token : () => token ?? "";
  }

  async json<T>(path: string, attempt: Attempt): Promise<T> {
    let [text, tried] = ["", this.#current];
    for await (const piece of this.text(path, attempt)) text += piece;
    try {
      const answer = parse<T>(text);
      if ("epoch" in Object(answer)) return answer;
    } catch (error) {
      if (!(error instanceof SyntaxError)) throw error;
    }
    this.#current = (tried + 1) % this.urls.length;
    throw new Unavailable("no_answer", "The reply was cut off, or is not a gateway's.");
  }

  /**
   * A browser has six HTTP connections to a host for all its tabs, and WebSockets do not count among them. But it does
   * not say why one failed to open, so HTTP is asked. If that is let in twice, a proxy is refusing WebSockets.
   */
  async *messages(path: string, attempt: Attempt): AsyncGenerator<string> {
    if (isBrowser() && "WebSocket" in globalThis) {
      if (yield* this.#socket(path, attempt)) return;
      for await (const _ of this.text(path, attempt)) break;
      if (yield* this.#socket(path, attempt)) return;
    }
    yield* wholeLines(this.text(path, attempt));
  }

  /** Returns false if the WebSocket did not open. */
  async *#socket(path: string, { silenceMs = SILENCE_MS_MAX, startMs = silenceMs, signal, token }: Attempt): AsyncGenerator<string, boolean> {
    if (signal?.aborted) return true;
    const [tried, unread] = [this.#current, [] as string[]];
    const offers = token ? ["freshet", `bearer.${base64url(token)}`] : [];
    const socket = new WebSocket(`${this.urls[tried].replace(/^http/, "ws")}/v1/${path}`, offers);
    let [hasOpened, isOver, wake, waitMs] = [false, false, () => {}, startMs];
    const end = () => {
      isOver = true;
      socket.close();
      wake();
    };
    socket.onopen = () => (hasOpened = true);
    socket.onerror = socket.onclose = end;
    socket.onmessage = ({ data }) => (unread.push(data) < UNREAD_MESSAGES_MAX ? wake() : end());
    signal?.addEventListener("abort", end);
    try {
      while (!signal?.aborted && (unread.length > 0 || !isOver)) {
        if (unread.length > 0) {
          waitMs = silenceMs;
          yield unread.shift()!;
        } else if (!(await within(waitMs, new Promise((resolve) => (wake = () => resolve(true)))))) {
          this.#current = (tried + 1) % this.urls.length;
          throw new Unavailable(hasOpened ? "silent_socket" : "no_answer", "The gateway has fallen silent.");
        }
      }
      return hasOpened || Boolean(signal?.aborted);
    } finally {
      signal?.removeEventListener("abort", end);
      end();
    }
  }

  async *text(path: string, { body, type = "text/plain", silenceMs, startMs, signal, token }: Attempt): AsyncGenerator<string> {
    token ??= await this.token();
    const headers: Record<string, string> = token ? { authorization: `Bearer ${token}` } : {};
    const [tried, hangUp] = [this.#current, new AbortController()];
    const abort = () => hangUp.abort();
    let waitMs = startMs ?? silenceMs;
    const inTime = <T>(step: Promise<T>) => {
      const timer = waitMs && setTimeout(abort, waitMs);
      return step.finally(() => clearTimeout(timer));
    };
    signal?.addEventListener("abort", abort);
    if (signal?.aborted) abort();
    try {
      const post = body !== undefined && { method: "POST", body, headers: { ...headers, "content-type": type } };
      const request = { headers, signal: hangUp.signal, ...post };
      const response = await inTime(fetch(`${this.urls[tried]}/v1/${path}`, request));
      if (!response.ok) throw await inTime(refusal(response));
      const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
      for (let piece; !(piece = await inTime(reader.read())).done;) {
        waitMs = silenceMs;
        yield piece.value;
      }
    } catch (cause) {
      const error = cause instanceof FreshetError ? cause : silence(cause);
      if (error instanceof Unavailable) this.#current = (tried + 1) % this.urls.length;
      throw error;
    } finally {
      signal?.removeEventListener("abort", abort);
      abort();
    }
  }
}

async function refusal(response: Response): Promise<FreshetError> {
  const { status, statusText, headers } = response;
  const said = (await response.json().catch(() => null))?.error;
  const isGateways = [said?.code, said?.message, said?.hint].every((it) => typeof it === "string");
  const { code, message, hint } = isGateways ? said : { code: "http_error", message: `${status} ${statusText}`, hint: "" };
  // A gateway's own 500 is a bug, which the next attempt would meet again.
  const isPassing = status === 408 || status === 429 || status > 500 || (status === 500 && !isGateways);
  if (!isPassing) return new FreshetError(code, message, hint, status);
  const pauseMs = Number(headers.get("retry-after")) * 1000 || RETRY_PAUSE_MS;
  return Object.assign(new Unavailable(code, message, hint, status), { pauseMs });
}

function silence(cause: unknown): Unavailable {
  // Node's `fetch` says only that it failed. The reason, such as a bad certificate, is one level down.
  const reason = (cause as { cause?: { code?: string; message?: string } }).cause;
  const code = reason?.code === "ECONNREFUSED" ? "connection_refused" : "no_answer";
  return new Unavailable(code, `The gateway did not answer: ${reason?.message || cause}.`);
}

async function* wholeLines(text: AsyncIterable<string>): AsyncGenerator<string> {
  let rest = "";
  for await (const piece of text) {
    const lines = piece.split("\n");
    lines[0] = rest + lines[0];
    rest = lines.pop()!;
    yield* lines;
  }
}

/** It does not match a whole string, since one with millions of escapes would overflow the stack. */
const ESCAPE_QUOTE_OR_NUMBER = /\\.|"|-?\d[\d.eE+-]*/g;

/** A key that no JSON column has by chance, and that nobody who writes one can guess. */
const WRAPPER = `int${Math.random()}`;
const WRAPPED = new RegExp(`\\{"${WRAPPER}":"(-?\\d[\\d.eE+-]*)"\\}`, "g");

/** JSON.parse would round long numbers, and two keys could become one. They pass through it in a wrapper. */
function parse<T>(text: string): T {
  if (!/\d[\d.]{15}|\d[eE][+-]?\d{3}/.test(text)) return JSON.parse(text);
  const isInteger = (token: string) => /^-?\d+$/.test(token);
  const isLong = (token: string) =>
    isInteger(token) ? !Number.isSafeInteger(+token) : /\d/.test(token) && digitsOf(token) !== digitsOf(String(+token));
  const unwrap = (token: string) => (isInteger(token) ? BigInt(token) : new LongNumber(token));
  let isInString = false;
  const wrap = (token: string) => {
    if (token === '"') isInString = !isInString;
    return !isInString && isLong(token) ? `{"${WRAPPER}":"${token}"}` : token;
  };
  const root = [JSON.parse(text.replace(ESCAPE_QUOTE_OR_NUMBER, wrap))];
  // A reviver would overflow the stack in a deeply nested value.
  for (const rest: object[] = [root]; rest.length > 0; ) {
    const holder = rest.pop() as Row;
    for (const [key, value] of Object.entries(holder)) {
      if (typeof value !== "object" || value === null) continue;
      if (WRAPPER in value) holder[key] = unwrap((value as Record<string, string>)[WRAPPER]);
      else rest.push(value);
    }
  }
  return root[0];
}

/** A text that two parsed rows share only if they are equal, however deeply they are nested. */
function identityOf(row: unknown[]): string {
  const pieces: string[] = [];
  for (const rest = [...row]; rest.length > 0; ) {
    const value = rest.pop();
    if (typeof value !== "object" || value === null || value instanceof LongNumber) {
      pieces.push(stringify(value));
    } else {
      pieces.push(Array.isArray(value) ? `#${value.length}` : JSON.stringify(Object.keys(value)));
      for (const item of Object.values(value)) rest.push(item);
    }
  }
  return pieces.join();
}

/** A number's significant digits. */
function digitsOf(number: string): string {
  return /[1-9](\d*[1-9])?|Infinity/.exec(number.replace(/\.|[eE].*/g, ""))?.[0] ?? "";
}

/** The results of `kindOf` for which JSON.stringify needs no fields. */
const PLAIN_KINDS = ["", "Null", "Object", "Array", "String", "Number", "Boolean"];

/**
 * JSON.stringify would refuse a bigint, turn NaN and an invalid date into null, -0 into 0, and bytes or a Map into some object.
 * A value that has no form in JSON is an error. With `unfit`, that is not thrown, but noted under the row's field that holds it.
 */
function stringify(value: unknown, unfit?: Map<string, FreshetError>): string {
  let row: unknown, field: string | undefined;
  const replace = function (this: Row, key: string, it: unknown) {
    if (this === row) field = key;
    row ??= it;
    // `it` is what `toJSON` has made of this.
    const given = this[key];
    const [kind, madeKind] = [kindOf(given), kindOf(it)];
    if (kind === "ArrayBuffer" || kind === "SharedArrayBuffer") return bytea(new Uint8Array(given as ArrayBuffer));
    if (kind === "Uint8Array") return bytea(given as Uint8Array);
    // What a Blob, a Promise or a Map holds is in none of its fields, so it would be sent as {}.
    const isOpaque = !PLAIN_KINDS.includes(madeKind) && Object.keys(it as object).length === 0;
    if (isOpaque || ArrayBuffer.isView(it) || madeKind === "Map" || madeKind === "Set" || (kind === "Date" && it === null)) {
      const error = new FreshetError("invalid_value", `This ${it === null ? kind : madeKind} has no form in JSON.`);
      if (!unfit || field === undefined) throw error;
      unfit.set(field, error);
      return null;
    }
    if (it instanceof LongNumber) return { [WRAPPER]: it.text };
    if (madeKind === "Number") it = Number(it);
    if (Object.is(it, -0)) return { [WRAPPER]: "-0" };
    if (typeof it === "bigint") return { [WRAPPER]: String(it) };
    return typeof it === "number" && !Number.isFinite(it) ? String(it) : it;
  };
  return JSON.stringify(value, replace).replace(WRAPPED, "$1");
}

/** An object's built-in class. `instanceof` would miss one from another realm, such as a frame or a test runner's sandbox. */
function kindOf(value: unknown): string {
  return typeof value === "object" ? Object.prototype.toString.call(value).slice("[object ".length, -1) : "";
}

function isBrowser(): boolean {
  return "document" in globalThis || "WorkerGlobalScope" in globalThis;
}

function randomId(): string {
  return `${(crypto.getRandomValues(new BigUint64Array(1))[0] >> 2n) + 1n}`;
}

function randomName(): string {
  return Array.from(crypto.getRandomValues(new Uint32Array(4))).join("-");
}

function bytea(bytes: Uint8Array): string {
  return `\\x${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

function named(columns: Column[], rows: unknown[][]): Row[] {
  return rows.map((row) => Object.fromEntries(columns.map(({ name }, column) => [name, row[column]])));
}

function base64url(text: string): string {
  return btoa(text).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

/** The promise's result, or null if that takes longer than `ms`. */
function within<T>(ms: number, promise: Promise<T>): Promise<T | null> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(resolve, ms, null);
    promise.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** It is the same for a JWT and its renewals, of which a gateway knows whether they see the same rows. */
function user(token: string): string {
  try {
    const claims = JSON.parse(atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/")));
    return claims.sub ? JSON.stringify([claims.sub, claims.role]) : token;
  } catch {
    return token;
  }
}

/** A snapshot's epoch may be lower than the one that is held, if it is from a restored cluster. */
function epochAfter(message: Message, held: number): number {
  return message.type === "snapshot" ? message.epoch : Math.max(held, message.epoch);
}
