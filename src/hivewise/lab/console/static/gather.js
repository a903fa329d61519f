// Where devices are drawn when phones gather at their homes, the hubs that they link to.

const ROOM_PX = 84;
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

export const distance = ([x, y], [u, v]) => Math.hypot(x - u, y - v);

// Moves apart hubs that stand too close to have phones around them.
function spread(points, hubs, side) {
  const room = Math.min(ROOM_PX, side / 6) * Math.min(1, Math.sqrt(24 / hubs.length));
  for (let round = 0; round < 20; round++) {
    for (const one of hubs) {
      for (const other of hubs) {
        const gap = distance(points[one], points[other]);
        if (one === other || gap >= room) continue;
        const push = (room - gap) / 3 / (gap || 1);
        points[one] = points[one].map((value, axis) => value + (value - points[other][axis]) * push);
      }
    }
  }
}

// Returns each device's point, and for each phone the nearest of its homes, beside which it stands.
// `side` is the shorter side of the map, so that hubs are not pushed off a small one.
export function gather(places, roles, links, fogs, spacing, side = Infinity) {
  const points = [...places];
  spread(points, [...places.keys()].filter((n) => roles[n] === "hub" || fogs[n]), side);
  const nearest = new Map();
  for (const [phone, hub] of links.flatMap(([a, b]) => [[a, b], [b, a]])) {
    if (roles[phone] === "hub" || roles[hub] !== "hub") continue;
    const gap = (n) => distance(places[phone], places[n]);
    if (!nearest.has(phone) || gap(hub) < gap(nearest.get(phone))) nearest.set(phone, hub);
  }
  const seats = new Map();
  for (const [phone, hub] of [...nearest].sort(([a], [b]) => a - b)) {
    const seat = seats.get(hub) ?? 0;
    seats.set(hub, seat + 1);
    const [radius, angle] = [Math.hypot(19, spacing * Math.sqrt(seat)), seat * GOLDEN_ANGLE];
    points[phone] = [points[hub][0] + radius * Math.cos(angle), points[hub][1] + radius * Math.sin(angle)];
  }
  return { points, nearest };
}
