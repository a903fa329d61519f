// The panel that shows one question and its reply.

import { $, count, element } from "./paint.js";

const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

function show({ segment, time, weather }, { headline, label = "", meaning, facts = {}, stops = [], subject = "Segment" }) {
  $("asked").textContent = `${subject} ${segment} at ${time}, ${weather}`;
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

export const duration = (seconds) => (seconds < 120 ? `${Math.round(seconds)} s` : `${(seconds / 60).toFixed(1)} min`);

export function showRoute({ question, trip, filled, segments, length_m, free_flow_s, asker, wait_ms, why_degraded }) {
  const segmentsOf = (number) => number && count(number, "segment");
  show(question, {
    subject: "A route through",
    headline: `${duration(trip.seconds)} to drive`,
    label: trip.degraded ? "degraded" : "vouched for",
    meaning: `It follows the roads that riders drive most. Devices answered for ${filled.answer ?? 0} of its ${count(segments.length, "segment")}. ${why_degraded}`,
    facts: {
      "80% of trips": `${duration(trip.low_s)} to ${duration(trip.high_s)}`,
      Length: length_m < 1000 ? `${Math.round(length_m)} m` : `${(length_m / 1000).toFixed(1)} km`,
      "On empty roads": duration(free_flow_s),
      "From other hours or weather": segmentsOf(filled.other_hour),
      "From the road at any hour": segmentsOf(filled.road),
      "From like roads": segmentsOf(filled.class),
      "From the map": segmentsOf(filled.map),
      Wait: `${wait_ms} ms, from ${asker}`,
    },
  });
}

export function showReply({ question, reply, answered_by, vouched_by, stops, meaning, cause, worth_a_retry, wait_ms, best, parted }, turned) {
  const answered = reply.outcome === "answer";
  const { nearby, consensus } = reply;
  const basis = { road: "this road at any hour", class: "like roads nearby" }[nearby?.rests_on];

  const stop = ({ name, alias, did }) => {
    const [item, title] = [document.createElement("li"), element("b", name)];
    if (alias) title.append(element("small", ` alias ${alias}`));
    item.append(title, element("span", did));
    return item;
  };
  show(question, {
    headline: answered ? `${reply.seconds} s to drive` : "No answer",
    label: !answered ? "refused" : reply.degraded ? "degraded" : "vouched for",
    meaning: cause ?? (meaning
      ? `${sentence(meaning)}${worth_a_retry ? " Worth a retry." : ""}`
      : `${vouched_by ?? "A hub"} vouches that no device${parted ? " on its side of the cut" : ""} is much surer.`),
    facts: {
      "80% of trips": answered && `${reply.low_s} to ${reply.high_s} s`,
      "Answered by": answered && `${answered_by}, from at least ${count(reply.count, "trip")}`,
      Confidence: answered && `${reply.confidence} (best ${parted ? "in reach" : "on offer"}: ${Math.max(best, reply.confidence)})`,
      "Best remembered": reply.best_confidence > reply.confidence && reply.best_confidence,
      "Pooled time": consensus?.experts > 1 && `${consensus.seconds} s, from ${count(consensus.experts, "device")}`,
      Repeated: !reply.deposited && reply.age_ms && `from ${reply.age_ms < 2000 ? `${reply.age_ms} ms` : `${Math.round(reply.age_ms / 1000)} s`} ago`,
      Estimate: basis && `${nearby.seconds} s, going by ${basis}`,
      "Nearest known": nearby && !basis && `${nearby.seconds} s at ${nearby.hour}:00, ${nearby.weather}, ${nearby.days}`,
      Wait: `${wait_ms} ms, ${count(stops.length - 1, "hop")}`,
    },
    stops: stops.map(stop),
    subject: turned ? "The other direction: segment" : "Segment",
  });
}
