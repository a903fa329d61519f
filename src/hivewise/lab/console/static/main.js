// Ties the page to the server: one poll a second, and a call for each question or button.

import { CityMap } from "./map.js";
import { element } from "./paint.js";
import { plot } from "./plot.js";

const $ = (id) => document.getElementById(id);
const button = (name) => document.querySelector(`[data-button=${name}]`);
const count = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
const STOPPED = "The cluster is not replying. Has it stopped?";

async function call(name, body = {}) {
  const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) };
  const response = await fetch(`/api/${name}`, request).catch(() => Promise.reject(new Error(STOPPED)));
  const result = await response.json();
  if (!response.ok) throw new Error(result.error);
  return result;
}

const complain = (error) => ($("problem").textContent = error.message);

const plots = [
  plot($("good"), {
    unit: "%",
    top: 100,
    series: [
      { name: "good", colour: "known", value: ({ good }) => (good === null ? null : 100 * good) },
      { name: "degraded", colour: "cut", value: ({ degraded }) => 100 * degraded },
    ],
  }),
  plot($("wait"), {
    unit: " ms",
    top: 400,
    series: [
      { name: "p50", colour: "rain", value: (second) => second.waits_ms?.[0] },
      { name: "p99", colour: "leaf", value: (second) => second.waits_ms?.[1] },
    ],
  }),
  plot($("load"), {
    unit: " q/s",
    series: [
      { name: "busiest", colour: "hub", value: (second) => second.loads?.[0] },
      { name: "mean", colour: "leaf", value: (second) => second.loads?.[1] },
    ],
  }),
];

const city = await call("city");
const map = new CityMap($("map"), city, { onRoad: askAbout, onHover: showTip });
let state = null;

function showTip(device, point) {
  $("tip").hidden = !device;
  if (!device) return;
  $("tip").textContent = `${device.name} · ${device.kind} · capacity ${device.capacity} q/s`;
  Object.assign($("tip").style, { left: `${point[0] + 14}px`, top: `${point[1] + 14}px` });
}

function askAbout(segment) {
  $("segment").value = segment;
  $("question").requestSubmit();
}

async function ask() {
  const [segment, time, weather] = ["segment", "time", "weather"].map((id) => $(id).value);
  const { asker, reply, wait_ms, best } = await call("ask", { segment, time, weather });
  const path = reply.path.length ? reply.path : [asker];
  const answered = reply.outcome === "answer";
  map.follow(segment, path);
  $("problem").textContent = "";
  $("reply").hidden = false;
  $("headline").textContent = answered ? `${reply.seconds} s` : "Refused";
  $("label").textContent = reply.degraded ? `degraded: ${reply.reason}` : (reply.reason ?? "vouched for");
  $("label").className = reply.reason ? "" : "vouched";

  const { nearby } = reply;
  const facts = {
    "80% of trips": answered && `${reply.low_s} to ${reply.high_s} s`,
    "Answered by": answered && `${reply.node}, from ${count(reply.count, "trip")}`,
    Confidence: answered && `${reply.confidence} (best on offer: ${Math.max(best, reply.confidence)})`,
    Lease: reply.age_ms && `repeated, ${reply.age_ms} ms old`,
    Nearby: nearby && `${nearby.seconds} s at hour ${nearby.hour}, ${nearby.weather}, ${nearby.days}`,
    Wait: `${wait_ms} ms, ${count(path.length - 1, "hop")}`,
  };
  const shown = Object.entries(facts).filter(([, value]) => value);
  $("facts").replaceChildren(...shown.flatMap(([name, value]) => [element("dt", name), element("dd", value)]));
  $("path").replaceChildren(...path.map((name) => describeStop(name, reply.steps ?? [])));
}

function describeStop(name, steps) {
  const reasons = steps.filter(({ node }) => node === name).map(({ chose, why }) => `${chose} ${why}`.trim());
  const stop = document.createElement("li");
  stop.append(element("b", name), element("span", reasons.join("; ")));
  return stop;
}

async function refresh() {
  const time = $("time").validity.valid ? $("time").value : "08:10";
  state = await call("state", { time, weather: $("weather").value });
  if ($("problem").textContent === STOPPED) $("problem").textContent = "";
  map.show(state, $("links").checked);
  plots.forEach((draw) => draw(state.seconds));

  const running = state.devices.filter((role) => role !== "down");
  const hubs = running.filter((role) => role === "hub");
  $("summary").textContent = [
    `${count(running.length, "device")} running`,
    count(hubs.length, "hub"),
    count(state.links.length, "link"),
    `${count(Math.round(state.seconds.at(-1)?.rate ?? 0), "question")} a second`,
  ].join("  ·  ");
  button("rain").textContent = state.raining ? "Stop rain" : "Start rain";
  button("kill").disabled = !hubs.length;
  button("restart").disabled = !state.killed.length;
  button("restart").textContent = state.killed.length > 1 ? "Restart them" : "Restart it";
  button("partition").disabled = state.cut.length > 0;
  button("heal").disabled = !state.cut.length;
}

async function press(name) {
  await call("press", { button: name });
  if (name === "rain") $("weather").value = state?.raining ? "clear" : "rain";
  await refresh();
}

$("segment").value = (city.roads.find(({ id }) => id === "8812") ?? city.roads[0]).id;
$("question").onsubmit = (event) => {
  event.preventDefault();
  ask().catch(complain);
};
$("links").onchange = () => state && map.show(state, $("links").checked);
for (const one of document.querySelectorAll("[data-button]")) {
  one.onclick = () => press(one.dataset.button).catch(complain);
}
for (;;) {
  await Promise.all([refresh().catch(complain), new Promise((resolve) => setTimeout(resolve, 1000))]);
}
