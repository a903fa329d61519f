// A strip chart of the last minute and a half, with the buttons pressed marked on it.

import { blank, colour, element, stroke } from "./paint.js";

const SECONDS = 90;
const LEFT = 38;
const TOP = 14;

// A series is { name, colour, value(second) }. `top` fixes the axis; without it the data does.
export function plot(figure, { unit, top, series, round = Math.round }) {
  const captions = series.map(({ colour: name }) => {
    const caption = element("span", "");
    caption.style.color = colour(name);
    return caption;
  });
  figure.querySelector("figcaption").append(...captions);

  return (seconds) => {
    const { pen, width, height } = blank(figure.querySelector("canvas"));
    const values = series.map(({ value }) => seconds.map((second) => value(second) ?? NaN));
    const highest = top ?? roundUp(Math.max(10, ...values.flat().filter(Number.isFinite)));
    const x = (n) => width - 2 - ((seconds.length - 1 - n) * (width - LEFT - 2)) / (SECONDS - 1);
    const y = (value) => TOP + (height - TOP - 6) * (1 - Math.min(1, value / highest));

    Object.assign(pen, { fillStyle: colour("faint"), textAlign: "right" });
    for (const level of [0, highest / 2, highest]) {
      stroke(pen, [[[LEFT, y(level)], [width, y(level)]]], "line");
      pen.fillText(level, LEFT - 8, y(level) + 4);
    }
    // A label with no room of its own joins the next one, so that no press goes unnamed.
    const labels = [];
    seconds.forEach(({ note }, n) => {
      if (!note) return;
      stroke(pen, [[[x(n), TOP], [x(n), y(0)]]], "faint", 1, 0.6);
      let text = note;
      while (labels.length && x(n) - pen.measureText(text).width < labels.at(-1).right + 6) text = `${labels.pop().text}, ${text}`;
      labels.push({ text, right: x(n) });
    });
    for (const { text, right } of labels) pen.fillText(text, right, TOP - 4);
    series.forEach(({ name, colour: ink }, s) => {
      const steps = values[s].slice(1).map((value, n) => [[x(n), y(values[s][n])], [x(n + 1), y(value)]]);
      stroke(pen, steps.filter((step) => step.flat().every(Number.isFinite)), ink, 1.75);
      const latest = values[s].at(-1);
      captions[s].textContent = `${name} ${Number.isFinite(latest) ? round(latest) + unit : "–"}`;
    });
  };
}

function roundUp(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * [2, 4, 6, 10].find((step) => step * decade >= value);
}
