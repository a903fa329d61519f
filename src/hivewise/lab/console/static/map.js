// The city: roads, links and devices on a still layer, and queries moving over it.

import { distance, gather } from "./gather.js";
import { blank, colour, dot, stroke } from "./paint.js";

const HOP_MS = 420;
const SHADES = 6;
const REACH_PX = 14;
const KNOWN_PX = 2; // a known road is drawn about this much wider
const CLICK_PX = 5;
const MAX_ZOOM = 100;
const calm = matchMedia("(prefers-reduced-motion: reduce)").matches;
const between = ([x, y], [u, v]) => [(x + u) / 2, (y + v) / 2];

export class CityMap {
  #still = document.createElement("canvas");
  #stale = true;
  #view = { zoom: 1, x: 0, y: 0 };
  #flights = [];
  #query = null;
  #state = null;
  #road = null;
  #route = null;
  #lines = [];
  #gathered = true;
  #points = new Map();
  #pointed = {};

  constructor(canvas, city, listeners) {
    Object.assign(this, { canvas, city });
    this.byName = new Map(city.devices.map((device) => [device.name, device]));
    this.extent = extentOf(city.roads);
    this.#listen(listeners);
    new ResizeObserver(() => (this.#stale = true)).observe(canvas);
    requestAnimationFrame((now) => this.#frame(now));
  }

  show(state, gathered) {
    const fresh = state !== this.#state;
    [this.#state, this.#gathered, this.#stale] = [state, gathered, true];
    if (calm || !fresh) return;
    const now = performance.now();
    this.#flights = this.#flights.filter(({ start, hops }) => now < start + hops.length * HOP_MS);
    this.#flights.push(...state.journeys.map((hops) => this.#flight(hops, now + Math.random() * 1000)));
  }

  // `stops` are the devices that received the query, and `hops` the pairs of sender and receiver.
  follow(segment, stops, hops) {
    this.#road = this.city.roads.find((road) => road.id === segment);
    this.#query = { ...this.#flight(hops, calm ? -Infinity : performance.now()), stops: this.#named(stops) };
    // A view that the reader chose is left alone.
    if (this.#view.automatic) this.#bringIntoView([this.#road, ...this.#query.stops.map(({ at }) => ({ line: at }))]);
  }

  // Draws a route with its time, and brings it into view.
  trace(segments, time) {
    const byId = new Map(this.city.roads.map((road) => [road.id, road]));
    this.#route = { roads: segments.map((id) => byId.get(id)), time };
    this.#bringIntoView(this.#route.roads);
  }

  #bringIntoView(roads) {
    const fitting = ([across, up]) => 0.94 * Math.min(this.canvas.clientWidth / across.size, this.canvas.clientHeight / up.size);
    const [own, whole] = [extentOf(roads), this.extent];
    const zoom = Math.min(MAX_ZOOM / 4, Math.max(1, (0.6 * fitting(own)) / fitting(whole)));
    const [x, y] = [0, 1].map((axis) => (own[axis].middle - whole[axis].middle) * zoom * fitting(whole));
    [this.#view, this.#stale] = [{ zoom, x: -x, y, automatic: true }, true];
  }

  // `confidences` are those of the question's time, which the map may not be showing yet.
  nearestKnown(segment, confidences) {
    const middle = (road) => middleOf(this.#line(road));
    const { roads } = this.city;
    const from = middle(roads.find(({ id }) => id === segment));
    const known = roads.filter(({ id }, n) => confidences?.[n] && id !== segment);
    return known.sort((a, b) => distance(from, middle(a)) - distance(from, middle(b)))[0];
  }

  forget() {
    this.#query = this.#route = null;
  }

  fit() {
    [this.#view, this.#stale] = [{ zoom: 1, x: 0, y: 0 }, true];
  }

  #named(names) {
    return names.map((name) => this.byName.get(name)).filter(Boolean);
  }

  #flight(hops, start) {
    return { hops: hops.map((pair) => this.#named(pair)).filter((pair) => pair.length === 2), start };
  }

  #measure() {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const [across, up] = this.extent;
    const scale = 0.94 * this.#view.zoom * Math.min(width / across.size, height / up.size);
    // The middle of the view stays over the city, so that the map cannot be lost.
    const within = (offset, { size }) => Math.min(Math.abs(offset), (size * scale) / 2) * Math.sign(offset);
    const [x, y] = [within(this.#view.x, across), within(this.#view.y, up)];
    Object.assign(this.#view, { x, y });
    this.project = ([east, north]) => [
      width / 2 + x + (east - across.middle) * scale,
      height / 2 + y - (north - up.middle) * scale,
    ];
  }

  #line({ line }) {
    const points = [];
    for (let n = 0; n < line.length; n += 2) points.push(this.project([line[n], line[n + 1]]));
    return points;
  }

  #listen({ onRoad, onHover, onMove }) {
    const { canvas } = this;
    const pressed = new Map();
    let dragged = 0;
    const at = (event) => [event.offsetX, event.offsetY];
    // Takes what is under one point to another, and zooms about it.
    const move = (from, to, wanted = 1) => {
      const { zoom, x, y } = this.#view;
      const factor = Math.min(MAX_ZOOM, Math.max(1, zoom * wanted)) / zoom;
      const shifted = (offset, axis, size) => to[axis] - size / 2 + (offset + size / 2 - from[axis]) * factor;
      this.#view = { zoom: zoom * factor, x: shifted(x, 0, canvas.clientWidth), y: shifted(y, 1, canvas.clientHeight) };
      this.#stale = true;
      onMove();
    };
    const grip = () => {
      const [one, other = one] = pressed.values();
      return { middle: between(one, other), span: distance(one, other) || 1 };
    };
    const point = (where) => {
      const device = where && this.#deviceAt(where);
      const road = where && this.#roadAt(where);
      this.#pointed = { device, road };
      onHover({ device, road, confidence: this.#known(this.city.roads.indexOf(road)) }, where);
    };
    canvas.onpointerdown = (event) => {
      canvas.setPointerCapture(event.pointerId);
      pressed.set(event.pointerId, at(event));
      dragged = pressed.size > 1 ? Infinity : 0;
    };
    canvas.onlostpointercapture = (event) => pressed.delete(event.pointerId);
    canvas.onpointerleave = () => point(null);
    canvas.onpointermove = (event) => {
      point(pressed.size ? null : at(event));
      if (!pressed.has(event.pointerId)) return;
      const before = grip();
      pressed.set(event.pointerId, at(event));
      const after = grip();
      dragged += distance(before.middle, after.middle);
      if (dragged >= CLICK_PX) move(before.middle, after.middle, after.span / before.span);
    };
    canvas.onclick = (event) => {
      const road = dragged < CLICK_PX && this.#roadAt(at(event));
      if (road) onRoad(road.id, this.#isOpposite(road));
    };
    canvas.onwheel = (event) => {
      event.preventDefault();
      move(at(event), at(event), 1.0015 ** -event.deltaY);
    };
  }

  // Whether a road lies on the same line as the one that was last asked about.
  #isOpposite(road) {
    const middle = (one) => middleOf(this.#line(one));
    return Boolean(this.#road) && road !== this.#road && distance(middle(road), middle(this.#road)) < 0.01;
  }

  #deviceAt(point) {
    return this.city.devices.find((device) => distance(point, this.#points.get(device)) < 6);
  }

  #known(n) {
    return this.#state?.known[n] ?? 0;
  }

  // The road under the pointer, known or not. The two directions of a street lie on one line: the
  // better known comes first, then the other.
  #roadAt(point) {
    this.#catchUp();
    const gaps = this.#lines.map((line, n) => distanceToLine(point, line) - (this.#known(n) && KNOWN_PX));
    const least = gaps.reduce((best, gap) => Math.min(best, gap), REACH_PX);
    const found = [...gaps.keys()].filter((n) => gaps[n] < least + 0.01);
    const roads = found.sort((a, b) => this.#known(b) - this.#known(a)).map((n) => this.city.roads[n]);
    return roads[(roads.indexOf(this.#road) + 1) % roads.length];
  }

  #catchUp() {
    if (!this.#stale) return;
    this.#stale = false;
    this.#measure();
    this.#paintStill();
    this.surface = blank(this.canvas);
  }

  #frame(now) {
    this.#catchUp();
    const { pen, width, height } = this.surface;
    pen.clearRect(0, 0, width, height);
    pen.drawImage(this.#still, 0, 0, width, height);
    if (this.#state?.raining) paintRain(pen, width, height, calm ? 0 : now);
    for (const { hops, start } of this.#flights) {
      const done = (now - start) / HOP_MS;
      const hop = hops[Math.floor(done)];
      if (hop) stroke(pen, [[this.#along(hop, Math.max(0, (done % 1) - 0.2)), this.#along(hop, done % 1)]], "text", 1.5, 0.6);
    }
    this.#paintPointed(pen);
    if (this.#route) this.#paintRoute(pen);
    if (this.#query) this.#paintQuery(pen, now);
    requestAnimationFrame((next) => this.#frame(next));
  }

  #along(hop, share) {
    const [from, to] = hop.map((device) => this.#points.get(device));
    return from.map((value, axis) => value + (to[axis] - value) * share);
  }

  #paintPointed(pen) {
    const { device, road } = this.#pointed;
    const { devices } = this.city;
    if (device) {
      const own = (this.#state?.links ?? []).filter((link) => link.some((n) => devices[n] === device));
      stroke(pen, own.map((link) => link.map((n) => this.#points.get(devices[n]))), "hub", 1.5);
    } else if (road) stroke(pen, [this.#line(road)], "text", 4);
  }

  #paintStill() {
    const { pen, width, height } = blank(this.#still, this.canvas);
    const { roads, devices } = this.city;
    const lines = (this.#lines = roads.map((road) => this.#line(road)));
    const weight = Math.min(2.2, Math.max(1, 60 / Math.sqrt(roads.length))) * this.#view.zoom ** 0.4;
    stroke(pen, lines, "road", weight, 0.7);
    const { known, links, cut, devices: roles } = this.#state ?? { known: [], links: [], cut: [], devices: [] };
    for (let shade = 1; shade <= SHADES; shade++) {
      const these = lines.filter((_, n) => Math.ceil(known[n] * SHADES) === shade);
      stroke(pen, these, "known", weight * (0.9 + shade / 9), Math.min(1, 0.2 + shade / SHADES));
    }
    const size = Math.min(3.5, Math.max(1.6, 36 / Math.sqrt(devices.length)));
    const places = devices.map(({ at }) => this.project(at));
    const fogs = devices.map(({ kind }) => kind === "fog");
    const { points, nearest = [] } = this.#gathered ? gather(places, roles, links, fogs, 2 * size, Math.min(width, height)) : { points: places };
    this.#points = new Map(devices.map((device, n) => [device, points[n]]));
    if (!this.#state) return;

    const joining = (pairs) => [...pairs].map((pair) => pair.map((n) => points[n]));
    const homes = links.filter((link) => link.some((n) => roles[n] !== "hub"));
    const alpha = Math.min(0.4, Math.max(0.05, 4 / Math.sqrt(homes.length + 1)));
    stroke(pen, joining(homes), "hub", 0.7, this.#gathered ? alpha / 2 : alpha);
    stroke(pen, joining(nearest), "hub", 1, 0.6);
    const parted = new Set(cut);
    const inks = Object.fromEntries(["hub", "leaf", "asleep", "cut", "down", "ground"].map((name) => [name, colour(name)]));
    for (const n of [...devices.keys()].reverse()) {
      const large = roles[n] === "hub" || devices[n].kind === "fog";
      const ink = inks[parted.has(n) && roles[n] !== "down" ? "cut" : roles[n]];
      if (large) dot(pen, points[n], size + 10, ink, 0.16);
      dot(pen, points[n], size + (large ? 4.5 : 1), inks.ground);
      dot(pen, points[n], size + (large ? 3 : 0), ink);
    }
    for (const device of this.#named(this.#state.killed)) this.#write(pen, device.name, this.#points.get(device), "down");
  }

  // Beside a point, on whichever side has room.
  #write(pen, text, [x, y], ink) {
    Object.assign(pen, { font: "600 12px system-ui, sans-serif", strokeStyle: colour("ground"), fillStyle: colour(ink), lineWidth: 5 });
    const { width } = pen.measureText(text);
    const place = [x + 12 + width > this.canvas.clientWidth ? x - 12 - width : x + 12, Math.max(12, y - 9)];
    pen.strokeText(text, ...place);
    pen.fillText(text, ...place);
  }

  #paintRoute(pen) {
    const points = this.#route.roads.flatMap((road) => this.#line(road));
    stroke(pen, [points], "ground", 9);
    stroke(pen, [points], "rain", 5);
    for (const [point, text] of [[points[0], "start"], [points.at(-1), this.#route.time]]) {
      dot(pen, point, 6, colour("text"));
      this.#write(pen, text, point, "text");
    }
  }

  #paintQuery(pen, now) {
    const line = this.#line(this.#road);
    dot(pen, middleOf(line), 18, colour("rain"), 0.3);
    stroke(pen, [line], "rain", 6);

    const { stops, hops, start } = this.#query;
    const done = Math.min(hops.length, Math.max(0, now - start) / HOP_MS);
    const lines = hops.slice(0, Math.ceil(done)).map((hop, n) => [0, Math.min(1, done - n)].map((share) => this.#along(hop, share)));
    stroke(pen, lines, "ground", 6, 0.7);
    stroke(pen, lines, "text", 2);
    const reached = stops.filter((stop) => !hops.slice(Math.floor(done)).some(([, to]) => to === stop));
    const trail = reached.map((device) => this.#points.get(device));
    reached.forEach(({ name }, n) => {
      const [x, y] = trail[n];
      dot(pen, [x, y], 4.5, colour("text"));
      const crowd = trail.slice(0, n).filter(([u, v]) => Math.abs(u - x) < 70 && Math.abs(v - y) < 16);
      this.#write(pen, name, [x, y + 28 * crowd.length], "text");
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

function extentOf(roads) {
  return [0, 1].map((axis) => {
    const values = Float64Array.from(roads.flatMap(({ line }) => line.filter((_, n) => n % 2 === axis))).sort();
    return { middle: (values[0] + values.at(-1)) / 2, size: values.at(-1) - values[0] + 1 };
  });
}

// The same from either end.
function middleOf(points) {
  return between(points[(points.length - 1) >> 1], points[points.length >> 1]);
}

function distanceToLine(point, line) {
  return line.reduce((least, end, n) => (n ? Math.min(least, distanceToPiece(point, line[n - 1], end)) : least), Infinity);
}

function distanceToPiece([x, y], [ax, ay], [bx, by]) {
  const [dx, dy] = [bx - ax, by - ay];
  const share = Math.min(1, Math.max(0, ((x - ax) * dx + (y - ay) * dy) / (dx * dx + dy * dy || 1)));
  return distance([x, y], [ax + share * dx, ay + share * dy]);
}
