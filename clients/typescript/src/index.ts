// A query must not visit a node twice, and nobody can tell whether a silent box has passed one on.
// So a question goes to one box, once. Failover comes before that: the client pings boxes, which
// tells them nothing, and asks the first that is ready.

import type { Question, Refusal, Reply, Route, Trip } from "./types.js";

export type * from "./types.js";

/** The app gets its reply so long before the deadline, in case its event loop is busy. */
const MARGIN_MS = 25;
/** A box that is silent for this long has the next one pinged beside it. */
const NEXT_PING_MS = 60;
/** A box that has replied so lately needs no ping. */
const FRESH_MS = 250;
/** A request outlives its call by this much, or a slow link would never finish connecting. */
const LINGER_MS = 5000;
const LONGEST_MS = 5000;
/** Refusals that any box would give. With any other, this one may be cut off, stopped or slow. */
const SETTLED = new Set(["unknown", "hop_limit", "invalid", "retired", "disputed", "notice"]);
/** Statuses that blame the request. A 401 does not: the box's clock or keys may be wrong. */
const APPS_FAULT = new Set([400, 413, 429]);

export interface Settings {
  /** The URLs of boxes' public listeners. Each client starts at a random one. */
  boxes: string[];
  /** An ask token, or a function that gives the present one. */
  token: string | (() => string | Promise<string>);
}

/** `status` is the box's. It is 503 if no box could be asked, and 504 if the deadline came first. */
export class HivewiseError extends Error {
  override name = "HivewiseError";
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

export class Hivewise {
  /** The best first. */
  #boxes: string[];
  #token: Settings["token"];
  #heardAt = new Map<string, number>();
  #roundTripMs = 0;

  constructor({ boxes, token }: Settings) {
    if (!boxes.length) throw new TypeError("boxes: give at least one URL");
    const urls = [...new Set(boxes.map((box) => new URL(box).href.replace(/\/$/, "")))];
    this.#boxes = [...urls.splice(Math.floor(Math.random() * urls.length)), ...urls];
    this.#token = token;
  }

  /** Gives one reply before the deadline. It throws only for a wrong question or token. */
  async ask(question: Question): Promise<Reply> {
    const { segment, time, weather, deadline_ms = 400, ...options } = question;
    // Not GET /v1/ask: a browser would ask leave for each new URL, which takes a round trip.
    const body = { questions: [{ segment, time, weather }], ...options };
    try {
      return (await this.#call<Reply[]>("ask-many", body, deadline_ms, areSettled))[0];
    } catch (error) {
      if (!(error instanceof HivewiseError)) throw error;
      if (error.status === 429) return refusal("busy", error.message);
      if (error.status < 500) throw error;
      return refusal(error.status === 504 ? "timeout" : "unavailable", error.message);
    }
  }

  /** Gives the route's time before the deadline, or throws a `HivewiseError` by then. */
  async trip(route: Route): Promise<Trip> {
    const usualMs = route.line || route.arrive_by ? 2000 : 400;
    // With `totals_only` there are no replies to judge by, so some of the time must be vouched for.
    const works = ({ legs, vouched_share }: Trip) =>
      legs.length ? areSettled(legs.map((leg) => leg.reply)) : vouched_share > 0;
    return this.#call("trip", route, route.deadline_ms ?? usualMs, works);
  }

  /** The client stays with a box only while its results show that it `works`. */
  async #call<Result>(
    path: string,
    body: object,
    deadlineMs: number,
    works: (result: Result) => boolean,
  ): Promise<Result> {
    if (!(deadlineMs >= 1 && deadlineMs <= LONGEST_MS)) {
      throw new HivewiseError(400, `deadline_ms must be from 1 to ${LONGEST_MS}`);
    }
    const givenMs = deadlineMs - Math.min(MARGIN_MS, deadlineMs / 2);
    const ends = performance.now() + givenMs;
    let failure = new HivewiseError(503, "no box was ready in time");
    let asked: string | undefined;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const deadline = new Promise<never>((_, reject) => {
      timer = setTimeout(() => reject(failure), givenMs);
    });
    try {
      const token = typeof this.#token === "string" ? this.#token : this.#token();
      const found = await Promise.race([Promise.all([token, this.#readyBox(ends)]), deadline]);
      const box = (asked = found[1]);
      failure = new HivewiseError(504, `${asked} did not reply in time`);
      // A ping's time may include connecting, so it takes no more than a third.
      const leftMs = ends - performance.now();
      const deadline_ms = Math.max(1, Math.floor(leftMs - Math.min(this.#roundTripMs, leftMs / 3)));
      const reply = this.#post<Result>(box, path, found[0], { ...body, deadline_ms });
      const judged = reply.then((result) => {
        if (works(result)) this.#heardAt.set(box, performance.now());
        else this.#doubt(box);
        return result;
      });
      return await Promise.race([judged, deadline]);
    } catch (error) {
      if (asked && error instanceof HivewiseError && !APPS_FAULT.has(error.status)) this.#doubt(asked);
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  async #post<Result>(box: string, path: string, token: string, body: object): Promise<Result> {
    const request = new Request(`${box}/v1/${path}`, {
      method: "POST",
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(LONGEST_MS + LINGER_MS),
    });
    let response: Response, said: { error?: string };
    try {
      response = await fetch(request);
      said = await response.json();
    } catch (error) {
      throw new HivewiseError(503, `${box} failed: ${error}`);
    }
    if (!response.ok) throw new HivewiseError(response.status, said.error ?? response.statusText);
    return said as Result;
  }

  /** Pings the boxes in turn until one is ready. It fails if none is, and gives up at `ends`. */
  #readyBox(ends: number): Promise<string> {
    const waiting = [...this.#boxes];
    if (performance.now() - (this.#heardAt.get(waiting[0]) ?? -Infinity) < FRESH_MS) {
      return Promise.resolve(waiting[0]);
    }
    return new Promise((resolve, reject) => {
      let undecided = waiting.length;
      let timer: ReturnType<typeof setTimeout> | undefined;
      const pingNext = async () => {
        clearTimeout(timer);
        const began = performance.now();
        const box = began < ends ? waiting.shift() : undefined;
        if (box === undefined) return;
        timer = setTimeout(pingNext, NEXT_PING_MS);
        const ready = await isReady(box);
        if (ready && undecided > 0) {
          undecided = waiting.length = 0;
          clearTimeout(timer);
          this.#roundTripMs = performance.now() - began;
          this.#boxes = [box, ...this.#boxes.filter((other) => other !== box)];
          resolve(box);
        } else if (!ready) {
          this.#doubt(box);
          if (--undecided === 0) reject(new HivewiseError(503, "no box is ready"));
          else void pingNext();
        }
      };
      void pingNext();
    });
  }

  #doubt(box: string): void {
    this.#heardAt.delete(box);
    this.#boxes = [...this.#boxes.filter((other) => other !== box), box];
  }
}

async function isReady(box: string): Promise<boolean> {
  try {
    const signal = AbortSignal.timeout(LINGER_MS);
    const response = await fetch(`${box}/readyz`, { cache: "no-store", signal });
    await response.text(); // which frees the connection for the question
    return response.ok;
  } catch {
    return false;
  }
}

function areSettled(replies: Reply[]): boolean {
  return replies.every((reply) => reply.outcome === "answer" || SETTLED.has(reply.reason));
}

function refusal(reason: string, detail: string): Refusal {
  const id = Math.floor(Math.random() * Number.MAX_SAFE_INTEGER);
  return { id, outcome: "refusal", path: [], reason, detail };
}
