// The city: roads, links and devices on a still layer, and queries moving over it.

import { blank, colour, dot, stroke } from "./paint.js";

const HOP_MS = 420;
const SHADES = 6;
const REACH_PX = 14;
const calm = matchMedia("(prefers-reduced-motion: reduce)").matches;

export class CityMap {
  #still = document.createElement("canvas");
  #stale = true;
  #view = { zoom: 1, x: 0, y: 0 };
  #flights = [];
  #query = null;
  #state = null;
  #road = null;
  #links = true;

  constructor(canvas, city, { onRoad, onHover }) {
    Object.assign(this, { canvas, city });
    this.byName = new Map(city.devices.map((device) => [device.name, device]));
    const extent = (axis) => {
      const values = city.roads.flatMap(({ line }) => [line[axis], line[axis + 2]]).sort((a, b) => a - b);
      return { middle: (values[0] + values.at(-1)) / 2, size: values.at(-1) - values[0] + 1 };
    };
    this.extent = [extent(0), extent(1)];
    this.#listen(onRoad, onHover);
    new ResizeObserver(() => (this.#stale = true)).observe(canvas);
    requestAnimationFrame((now) => this.#frame(now));
  }

  show(state, links) {
    const fresh = state !== this.#state;
    [this.#state, this.#links, this.#stale] = [state, links, true];
    if (calm || !fresh) return;
    const now = performance.now();
    this.#flights = this.#flights.filter(({ start, stops }) => now < start + stops.length * HOP_MS);
    this.#flights.push(...state.paths.map((path) => this.#flight(path, now + Math.random() * 1000)));
  }

  follow(segment, path) {
    this.#road = this.city.roads.find((road) => road.id === segment);
    this.#query = this.#flight(path, calm ? -Infinity : performance.now());
  }

  #flight(path, start) {
    return { stops: path.map((name) => this.byName.get(name)).filter(Boolean), start };
  }

  #measure() {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const [across, up] = this.extent;
    const { zoom, x, y } = this.#view;
    const scale = 0.94 * zoom * Math.min(width / across.size, height / up.size);
    this.project = ([east, north]) => [
      width / 2 + x + (east - across.middle) * scale,
      height / 2 + y - (north - up.middle) * scale,
    ];
  }

  #ends({ line }) {
    return [this.project(line), this.project(line.slice(2))];
  }

  #listen(onRoad, onHover) {
    let dragged = 0;
    const at = (event) => [event.offsetX, event.offsetY];
    const move = (dx, dy, factor = 1) => {
      const { zoom, x, y } = this.#view;
      this.#view = { zoom: zoom * factor, x: x * factor + dx, y: y * factor + dy };
      this.#stale = true;
    };
    this.canvas.onpointerdown = () => (dragged = 0);
    this.canvas.onpointerleave = () => onHover(null);
    this.canvas.onpointermove = (event) => {
      if (!event.buttons) return onHover(this.#deviceAt(at(event)), at(event));
      dragged += Math.hypot(event.movementX, event.movementY);
      move(event.movementX, event.movementY);
    };
    this.canvas.onclick = (event) => {
      const road = dragged < 5 && this.#roadAt(at(event));
      if (road) onRoad(road.id);
    };
    this.canvas.onwheel = (event) => {
      event.preventDefault();
      const { zoom } = this.#view;
      const factor = Math.min(40, Math.max(1, zoom * 1.0015 ** -event.deltaY)) / zoom;
      const [x, y] = [event.offsetX - this.canvas.clientWidth / 2, event.offsetY - this.canvas.clientHeight / 2];
      move(x * (1 - factor), y * (1 - factor), factor);
    };
  }

  #deviceAt(point) {
    return this.city.devices.find(({ at }) => distance(point, this.project(at)) < 6);
  }

  // The two directions of a street lie on one line. The better known comes first, then the other.
  #roadAt(point) {
    const gaps = this.city.roads.map((road) => distanceToLine(point, ...this.#ends(road)));
    const least = gaps.reduce((a, b) => Math.min(a, b), REACH_PX);
    const known = (n) => this.#state?.known[n] ?? 0;
    const nearest = [...gaps.keys()].filter((n) => gaps[n] < least + 0.01).sort((a, b) => known(b) - known(a));
    const roads = nearest.map((n) => this.city.roads[n]);
    return roads[(roads.indexOf(this.#road) + 1) % roads.length];
  }

  #frame(now) {
    if (this.#stale) {
      this.#stale = false;
      this.#measure();
      this.#paintStill();
      this.surface = blank(this.canvas);
    }
    const { pen, width, height } = this.surface;
    pen.clearRect(0, 0, width, height);
    pen.drawImage(this.#still, 0, 0, width, height);
    if (this.#state?.raining) paintRain(pen, width, height, calm ? 0 : now);
    for (const { stops, start } of this.#flights) {
      const hops = (now - start) / HOP_MS;
      if (hops < 0 || hops > stops.length - 1) continue;
      stroke(pen, [[this.#along(stops, Math.max(Math.floor(hops), hops - 0.2)), this.#along(stops, hops)]], "hub", 1.5, 0.6);
    }
    if (this.#road) this.#paintQuery(pen, now);
    requestAnimationFrame((next) => this.#frame(next));
  }

  #along(stops, hops) {
    const [from, to] = [Math.floor(hops), Math.ceil(hops)].map((n) => this.project(stops[n].at));
    return from.map((value, axis) => value + (to[axis] - value) * (hops % 1));
  }

  #paintStill() {
    const { pen } = blank(this.#still, this.canvas);
    const { roads, devices } = this.city;
    const lines = roads.map((road) => this.#ends(road));
    const weight = Math.min(2.2, Math.max(1, 60 / Math.sqrt(roads.length))) * this.#view.zoom ** 0.4;
    stroke(pen, lines, "line", weight);
    if (!this.#state) return;

    const { known, links, cut, devices: roles } = this.#state;
    for (let shade = 1; shade <= SHADES; shade++) {
      const these = lines.filter((_, n) => Math.ceil(known[n] * SHADES) === shade);
      stroke(pen, these, "known", weight * (0.9 + shade / 9), Math.min(1, (shade / (SHADES - 1)) ** 1.3));
    }
    const points = devices.map(({ at }) => this.project(at));
    if (this.#links) {
      const alpha = Math.min(0.2, Math.max(0.035, 2.2 / Math.sqrt(links.length + 1)));
      const toHub = (link) => link.some((n) => roles[n] === "hub");
      const between = (chosen) => chosen.map((link) => link.map((n) => points[n]));
      stroke(pen, between(links.filter((link) => !toHub(link))), "leaf", 0.6, alpha);
      stroke(pen, between(links.filter(toHub)), "hub", 0.6, alpha);
    }
    const size = Math.min(3.5, Math.max(1.6, 36 / Math.sqrt(devices.length)));
    const parted = new Set(cut);
    const inks = Object.fromEntries(["hub", "leaf", "cut", "down", "ground"].map((name) => [name, colour(name)]));
    for (const n of [...devices.keys()].reverse()) {
      const large = roles[n] === "hub" || devices[n].kind === "fog";
      const ink = inks[parted.has(n) && roles[n] !== "down" ? "cut" : roles[n]];
      if (large) dot(pen, points[n], size + 10, ink, 0.16);
      dot(pen, points[n], size + (large ? 4.5 : 1), inks.ground);
      dot(pen, points[n], size + (large ? 3 : 0), ink);
    }
  }

  #paintQuery(pen, now) {
    const ends = this.#ends(this.#road);
    dot(pen, ends[0].map((value, axis) => (value + ends[1][axis]) / 2), 18, colour("rain"), 0.3);
    stroke(pen, [ends], "rain", 6);

    const { stops, start } = this.#query;
    if (!stops.length) return;
    const last = stops.length - 1;
    const travelled = Math.min(2 * last, Math.max(0, now - start) / HOP_MS);
    const out = Math.min(last, travelled);
    const reached = stops.slice(0, Math.floor(out) + 1);
    const trail = [...reached.map(({ at }) => this.project(at)), this.#along(stops, out)];
    stroke(pen, [trail], "ground", 6, 0.7);
    stroke(pen, [trail], "text", 2);
    dot(pen, this.#along(stops, last - Math.abs(last - travelled)), 11, colour(travelled > last ? "known" : "text"), 0.5);
    pen.font = "600 12px system-ui, sans-serif";
    reached.forEach(({ name }, n) => {
      const [x, y] = trail[n];
      dot(pen, [x, y], 4.5, colour("text"));
      Object.assign(pen, { strokeStyle: colour("ground"), lineWidth: 5 });
      const crowd = trail.slice(0, n).filter(([u, v]) => Math.abs(u - x) < 70 && Math.abs(v - y) < 16);
      const place = [x + 12, y - 9 + 28 * crowd.length];
      pen.strokeText(name, ...place);
      pen.fillText(name, ...place);
    });
  }
}

function paintRain(pen, width, height, now) {
  const drops = Array.from({ length: 140 }, (_, n) => {
    const [x, y] = [(n * 0.618 * width - now / 12) % width, (n * n * 37 + now / 2) % height];
    const left = x < 0 ? x + width : x;
    return [[left, y], [left - 2, y + 12]];
  });
  stroke(pen, drops, "rain", 1, 0.35);
}

const distance = ([x, y], [u, v]) => Math.hypot(x - u, y - v);

function distanceToLine([x, y], [ax, ay], [bx, by]) {
  const [dx, dy] = [bx - ax, by - ay];
  const share = Math.min(1, Math.max(0, ((x - ax) * dx + (y - ay) * dy) / (dx * dx + dy * dy || 1)));
  return distance([x, y], [ax + share * dx, ay + share * dy]);
}
