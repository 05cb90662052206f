// Where everything stands. Valleys are side by side under the ledger, and a village is a ring, so that no link
// inside it passes behind a third node.

const NODE_ROOM = 88;
const SMALLEST_RING = 130;
const VILLAGE_MARGIN = 72;
const RIDGE = 110;
const SKY = 150;
const VILLAGES_IN_A_COLUMN = 3;

/** The places of the nodes, the villages and the valleys, and the size of it all. */
export function layOut({ nodes, links }) {
  const members = Map.groupBy([...nodes.keys()].slice(1), (node) => nodes[node].village);
  const byValley = Map.groupBy(members.keys(), (village) => nodes[members.get(village)[0]].valley);
  const radius = Math.max(SMALLEST_RING, ...[...members.values()].map((all) => (NODE_ROOM * all.length) / (2 * Math.PI)));
  const cell = 2 * (radius + VILLAGE_MARGIN);
  const most = Math.max(...[...byValley.values()].map((all) => all.length));
  const rows = Math.min(most, Math.max(VILLAGES_IN_A_COLUMN, Math.ceil(Math.sqrt(members.size / 2))));
  const [width, height] = [Math.ceil(most / rows) * cell, rows * cell + 30];

  const [valleys, villages] = [[], new Map()];
  for (const [number, own] of byValley) {
    const x = valleys.length * (width + RIDGE);
    valleys.push({ number, x, y: SKY, width, height });
    own.forEach((village, place) => {
      const [column, row] = [Math.floor(place / rows), place % rows];
      villages.set(village, { x: x + (column + 0.5) * cell, y: SKY + (row + 0.5) * cell - 8, radius });
    });
  }
  const size = { width: valleys.length * (width + RIDGE) - RIDGE, height: SKY + height };
  const places = [{ x: size.width / 2, y: 42 }];
  for (const [village, centre] of villages) {
    // The direction in which a node's link leaves the village, if one does.
    const outlook = (node) => {
      const far = links.filter(({ ends }) => ends.includes(node)).flatMap(({ ends }) => ends);
      const other = far.find((end) => nodes[end].village !== village);
      if (other === undefined) return undefined;
      const there = villages.get(nodes[other].village);
      return there ? Math.atan2(there.y - centre.y + 1, there.x - centre.x) : -Math.PI / 2;
    };
    for (const [node, angle] of seat(members.get(village), outlook)) {
      places[node] = { x: centre.x + radius * Math.cos(angle), y: centre.y + radius * Math.sin(angle) };
    }
  }
  return { ...size, places, valleys, villages: [...villages.values()], ridge: RIDGE };
}

/** Gives each node an angle on the ring. Those with a link to the outside choose first, and face it. */
function seat(nodes, outlook) {
  const free = nodes.map((_, seat) => (2 * Math.PI * seat) / nodes.length - Math.PI / 2);
  const wishes = nodes.map((node) => [node, outlook(node)]).sort(([, a], [, b]) => (a === undefined) - (b === undefined));
  return wishes.map(([node, wish]) => {
    const nearness = free.map((angle) => (wish === undefined ? 0 : Math.cos(angle - wish)));
    return [node, free.splice(nearness.indexOf(Math.max(...nearness)), 1)[0]];
  });
}
