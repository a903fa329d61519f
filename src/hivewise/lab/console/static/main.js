// Ties the page to the server: one poll a second, and a call for each question or button.

import { CityMap } from "./map.js";
import { $, count, element } from "./paint.js";
import { plot } from "./plot.js";
import { duration, showFailure, showReply, showRoute } from "./reply.js";

const POLL_MS = 1000;
const PATIENCE_MS = 2500;
const PRESS_MS = 30000;
const button = (name) => document.querySelector(`[data-button=${name}]`);
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

class Silence extends Error {
  message = "The city is not replying. It has stopped or is frozen.";
}

async function call(name, body = {}, patience = PATIENCE_MS) {
  const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) };
  const silence = () => Promise.reject(new Silence());
  const response = await fetch(`/api/${name}`, { ...request, signal: AbortSignal.timeout(patience) }).catch(silence);
  const result = await response.json().catch(silence);
  if (!response.ok) throw new Error(result.error);
  return result;
}

// The server closes this socket with a word when it stops cleanly. A crash leaves none.
let ended = null;
new WebSocket(`ws://${location.host}/api/ending`).onclose = ({ reason }) => {
  if (reason !== "ended") return;
  ended = new Error("This run has ended.");
  document.body.classList.add("ended");
  setSilent(ended);
};

// While the city is silent, what the page shows is old, and nothing on it can be used.
function setSilent(cause) {
  const error = ended ?? cause;
  if (error || document.body.classList.contains("offline")) $("problem").textContent = error?.message ?? "";
  document.body.classList.toggle("offline", Boolean(error));
  for (const part of document.querySelectorAll("main, aside, #legend")) part.inert = Boolean(error);
}

const plots = [
  plot($("good"), {
    unit: "%",
    top: 100,
    round: Math.floor, // so that 100% means all
    series: [{ name: "good", colour: "known", value: ({ good }) => (good === null ? null : 100 * good) }],
  }),
  plot($("replies"), {
    unit: "%",
    top: 100,
    series: [["vouched", "known"], ["degraded", "cut"], ["refused", "down"]].map(([name, colour], n) => (
      { name, colour, value: ({ shares }) => shares && 100 * shares[n] }
    )),
  }),
  plot($("wait"), {
    unit: " ms",
    top: 400,
    series: [
      { name: "typical", colour: "rain", value: (second) => second.waits_ms?.[0] },
      { name: "slowest 1%", colour: "leaf", value: (second) => second.waits_ms?.[1] },
    ],
  }),
  plot($("load"), {
    unit: "",
    series: [
      { name: "busiest", colour: "hub", value: (second) => second.loads?.[0] },
      { name: "mean", colour: "leaf", value: (second) => second.loads?.[1] },
    ],
  }),
];

export let city = null;
while (!(city = await call("city", {}, PRESS_MS).catch(setSilent))) await pause(POLL_MS);
export const map = new CityMap($("map"), city, { onRoad: askAbout, onHover: showTip, onMove: () => ($("fit").hidden = false) });
let state = null;
let questions = 0;
let pressing = false;
let turned = false;

function showTip({ device, road, confidence }, point) {
  const tip = $("tip");
  tip.hidden = !device && !road;
  if (tip.hidden) return;
  const limit = device?.capacity ? ` · can serve ${device.capacity} questions a second` : "";
  tip.textContent = device
    ? `${device.name} · ${device.kind}${limit}`
    : `Segment ${road.id} · ${confidence ? `best confidence ${confidence}` : "nobody knows it"}`;
  const left = Math.min(point[0] + 14, $("map").clientWidth - tip.offsetWidth);
  const top = Math.min(point[1] + 14, $("map").clientHeight - tip.offsetHeight);
  Object.assign(tip.style, { left: `${left}px`, top: `${top}px` });
}

function askAbout(segment, isOpposite) {
  turned = isOpposite;
  $("segment").value = segment;
  $("question").requestSubmit();
}

// A reply leaves the page with its question, even if it has yet to arrive.
function dropReply() {
  $("reply").hidden = true;
  map.forget();
  return ++questions;
}

async function ask() {
  const [segment, time, weather] = ["segment", "time", "weather"].map((id) => $(id).value);
  const [number, isOpposite] = [dropReply(), turned];
  turned = false;
  const told = await call("ask", { segment, time, weather }).catch((error) => error);
  const unknown = !told.best && told.reply?.outcome === "refusal";
  const then = unknown && (await call("state", { time, weather }).catch(() => null));
  if (number !== questions) return;
  const nearest = then && map.nearestKnown(told.question.segment, then.known);
  Object.assign($("nearest"), { hidden: !nearest, onclick: () => askAbout(nearest.id) });
  if (told instanceof Error) return showFailure({ segment, time, weather }, told.message);
  map.follow(told.question.segment, told.stops.map(({ name }) => name), told.hops);
  showReply(told, isOpposite);
}

async function askRoute() {
  const [segment, time, weather] = ["segment", "time", "weather"].map((id) => $(id).value);
  const number = dropReply();
  const told = await call("route", { segment, time, weather }, PRESS_MS).catch((error) => error);
  if (number !== questions) return;
  $("nearest").hidden = true;
  if (told instanceof Error) return showFailure({ segment, time, weather }, told.message);
  map.trace(told.segments, duration(told.trip.seconds));
  $("fit").hidden = false;
  showRoute(told);
}

const hours = Array.from({ length: 24 }, (_, hour) => Object.assign(element("button", hour), {
  onclick() {
    $("time").value = `${String(hour).padStart(2, "0")}:30`;
    dropReply();
    refresh().catch(setSilent);
  },
}));

function showHours(roads, time) {
  const most = Math.max(1, ...roads);
  hours.forEach((one, hour) => {
    one.style.setProperty("--share", `${roads[hour] && 10 + (90 * roads[hour]) / most}%`);
    one.title = one.ariaLabel = `${hour}:00: ${count(roads[hour], "road")} known`;
    one.ariaPressed = hour === parseInt(time, 10);
  });
}

async function refresh() {
  const [time, weather] = [$("time").value, $("weather").value];
  const fresh = await call("state", { time, weather });
  if (fresh.seen.run !== city.run) return location.reload();
  if (!state && fresh.raining && $("weather").value === "clear") { // the page was opened in the rain
    $("weather").value = "rain";
    return refresh();
  }
  if (fresh.known) $("moment").textContent = `at ${time}, ${weather}`;
  state = { ...fresh, known: fresh.known ?? state?.known ?? [] };
  setSilent(null);
  map.show(state, $("gather").checked);
  plots.forEach((draw) => draw(state.seconds));

  const running = state.devices.filter((role) => role === "hub" || role === "leaf");
  const asleep = state.devices.filter((role) => role === "asleep");
  const hubs = running.filter((role) => role === "hub");
  $("summary").textContent = [
    `${count(running.length, "device")} running${asleep.length ? `, ${asleep.length} asleep` : ""}`,
    count(hubs.length, "hub"),
    `${count(Math.round(state.seconds.at(-1)?.rate ?? 0), "question")} a second`,
  ].join("  ·  ");
  [$("trouble").textContent, $("labels").textContent] = state.story;
  showHours(state.hours, time);
  showButtons();
}

function showButtons() {
  const parted = state.cut.length > 0;
  const usable = { rain: true, sleep: true, kill: state.devices.includes("hub"), restart: state.killed.length, partition: !parted, heal: parted };
  for (const [name, yes] of Object.entries(usable)) button(name).disabled = pressing || !yes;
  button("rain").textContent = state.raining ? "Stop rain" : "Start rain";
  button("sleep").textContent = state.devices.includes("asleep") ? "Phones wake" : "Phones sleep";
  button("restart").textContent = state.killed.length > 1 ? "Restart them" : "Restart it";
}

async function press(name) {
  if (!state) return;
  const { seen, raining } = state;
  pressing = true;
  showButtons();
  try {
    await call("press", { button: name, seen }, PRESS_MS);
    $("problem").textContent = "";
    if (name === "rain") {
      $("weather").value = raining ? "clear" : "rain";
      dropReply();
    }
  } catch (error) {
    $("problem").textContent = error.message;
  }
  pressing = false;
  await refresh().catch(setSilent);
}

$("segment").value = city.first;
$("hours").append(...hours);
$("route").onclick = askRoute;
$("credit").hidden = !city.from_osm;
if (city.from_osm) askRoute();
$("question").oninput = dropReply;
$("question").onsubmit = (event) => {
  event.preventDefault();
  ask();
};
// The second click of a double click is not a second wish.
addEventListener("click", (event) => {
  if (event.detail < 2 || !event.target.matches("button, canvas")) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });
$("fit").onclick = () => {
  map.fit();
  $("fit").hidden = true;
};
$("explain").onclick = () => $("words").showModal();
$("gather").onchange = () => state && map.show(state, $("gather").checked);
for (const one of document.querySelectorAll("[data-button]")) one.onclick = () => press(one.dataset.button);
(async () => {
  for (;;) await Promise.all([refresh().catch(setSilent), pause(POLL_MS)]);
})();
