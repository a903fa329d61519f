// What an app sends and gets. docs/api.md explains each field, and a box may send further ones.

export type Weather = "clear" | "rain" | "snow" | "fog";
export type Mode = "car" | "bus" | "tram" | "bike" | "walk";
/** Ids from 2^53 on are strings, since JavaScript would round them. */
export type Segment = number | string;

interface Options {
  weather: Weather;
  mode?: Mode;
  /** Such as 2027-01-11. By default it is the city's today. */
  date?: string;
  /** Counted from the call. The default is 400, or 2,000 with a `line` or `arrive_by`. */
  deadline_ms?: number;
  hop_limit?: number;
  /** Adds `steps` to each reply. */
  explain?: boolean;
}

export interface Question extends Options {
  segment: Segment;
  /** HH:MM on the city's clock. */
  time: string;
}

/** Give `segments` or a `line`, and `time` or `arrive_by`. */
export interface Route extends Options {
  segments?: Segment[];
  /** An encoded polyline, a list of [lon, lat], or GeoJSON. */
  line?: string | number[][] | Record<string, unknown>;
  time?: string;
  arrive_by?: string;
  also_at?: string[];
  totals_only?: boolean;
}

/** A typical time, and the interval that holds 80% of trips. */
export interface Times {
  seconds: number;
  low_s: number;
  high_s: number;
}

/** The operator's word on a road. A reply's own times stay the usual ones. */
export interface Notice {
  segment: Segment | null;
  closed: boolean;
  /** So many times its usual time, or null if it is closed. */
  factor: number | null;
  /** A date and time on the city's clock, as `enters` is. */
  until: string;
  modes: Mode[];
  node: string;
}

/** One node's decision. `chose` is empty where the node replied. */
export interface Step {
  node: string;
  chose: string;
  expected: number;
  why: string;
  ms?: number | null;
}

interface Outcome {
  id: number;
  path: string[];
  detail?: string;
  vouched_by?: string;
  notice?: Notice;
  steps?: Step[];
}

export interface Answer extends Outcome, Times {
  outcome: "answer";
  /** What to show a rider. */
  consensus?: Times & { experts: number };
  node: string;
  model_version: number;
  confidence: number;
  degraded: boolean;
  reason?: string;
  deposited: boolean;
  age_ms: number;
  now?: { seconds: number; age_ms: number; vehicles: number; node: string };
}

export interface Refusal extends Outcome {
  outcome: "refusal";
  reason: string;
  nearby?: Times & { confidence: number };
  successors?: Segment[];
}

export type Reply = Answer | Refusal;

export interface Leg extends Times {
  segment: Segment;
  enters: string;
  source: string;
  reply: Reply;
}

export interface Trip extends Times {
  degraded: boolean;
  /** The share of the time that rests on answers with no label. */
  vouched_share: number;
  legs: Leg[];
  also: Trip[];
  leave_at: string | null;
  off_map: Segment[];
  off_map_m: number;
  /** The segments that are closed when it reaches them. A box of 0.8.0 does not send this. */
  closed?: Segment[];
}
