// The panel that shows one question and its reply.

import { $, count, element } from "./paint.js";

const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

function show({ segment, time, weather }, { headline, label = "", meaning, facts = {}, stops = [], turned }) {
  $("asked").textContent = `${turned ? "The other direction: segment" : "Segment"} ${segment} at ${time}, ${weather}`;
  $("headline").textContent = headline;
  $("label").textContent = label;
  $("label").className = label.split(" ")[0];
  $("meaning").textContent = meaning;
  const shown = Object.entries(facts).filter(([, value]) => value);
  $("facts").replaceChildren(...shown.flatMap(([name, value]) => [element("dt", name), element("dd", value)]));
  $("path").replaceChildren(...stops);
  $("reply").hidden = false;
  $("invitation").hidden = true;
  $("reply").scrollTop = 0;
  $("gist").scrollIntoView({ block: "nearest" });
}

export function showFailure(question, message) {
  show(question, { headline: "Not asked", meaning: message });
}

export function showReply({ question, reply, answered_by, vouched_by, stops, meaning, worth_a_retry, wait_ms, best, parted }, turned) {
  const answered = reply.outcome === "answer";
  const { nearby, consensus } = reply;

  const stop = ({ name, alias, did }) => {
    const [item, title] = [document.createElement("li"), element("b", name)];
    if (alias) title.append(element("small", ` alias ${alias}`));
    item.append(title, element("span", did));
    return item;
  };
  show(question, {
    headline: answered ? `${reply.seconds} s to drive` : "No answer",
    label: !answered ? "refused" : reply.degraded ? "degraded" : "vouched for",
    meaning: meaning
      ? `${sentence(meaning)}${worth_a_retry ? " Worth a retry." : ""}`
      : `${vouched_by ?? "A hub"} vouches that no device${parted ? " on its side of the cut" : ""} is much surer.`,
    facts: {
      "80% of trips": answered && `${reply.low_s} to ${reply.high_s} s`,
      "Answered by": answered && `${answered_by}, from about ${count(reply.count, "trip")}`,
      Confidence: answered && `${reply.confidence} (best ${parted ? "in reach" : "on offer"}: ${Math.max(best, reply.confidence)})`,
      "Best remembered": reply.best_confidence > reply.confidence && reply.best_confidence,
      "Pooled time": consensus?.experts > 1 && `${consensus.seconds} s, from ${count(consensus.experts, "device")}`,
      Repeated: reply.age_ms && `from ${reply.age_ms < 2000 ? `${reply.age_ms} ms` : `${Math.round(reply.age_ms / 1000)} s`} ago`,
      "Nearest known": nearby && `${nearby.seconds} s at ${nearby.hour}:00, ${nearby.weather}, ${nearby.days}`,
      Wait: `${wait_ms} ms, ${count(stops.length - 1, "hop")}`,
    },
    stops: stops.map(stop),
    turned,
  });
}
