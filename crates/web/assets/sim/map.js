// The picture. It is drawn once, and then only its classes and words change, so that colours can fade and focus stays.

import { svg } from "../common/dom.js";
import { icon, shorten } from "../common/icons.js";
import { t } from "../common/text.js";
import { layOut } from "./layout.js";
import { LETTERS, nameOf, sideOf } from "./words.js";

const ICONS = { ledger: "agency", gateway: "near", phone: "phone", cheat: "mask" };
// A link that only keeps itself alive carries less than this burst and this rate.
const IDLE_BYTES = 200;
const IDLE_BYTES_A_SECOND = 200;

/** Returns the picture, and a function that brings it up to date. */
export function drawMap(first, { choose, switchLinks }) {
  const layout = layOut(first);
  let [latest, seenAt] = [first, performance.now()];
  const links = first.links.map(({ ends }, link) =>
    drawLink(ends.map((node) => layout.places[node]), () => switchLinks([link], !latest.links[link].cut)),
  );
  const nodes = first.nodes.map((node, place) => drawNode(node, layout.places[place], () => choose(place)));
  const viewBox = `-4 0 ${layout.width + 8} ${layout.height + 4}`;
  const picture = svg("svg.map", { viewBox, role: "group", "aria-label": t("map") }, drawLand(layout), links, nodes);

  function update(mesh, chosen) {
    const seconds = (performance.now() - seenAt) / 1000;
    mesh.links.forEach(({ ends, cut, bytes }, link) => {
      const [a, b] = ends.map((node) => nameOf(mesh.nodes[node]));
      const isIdle = ends.some((node) => !mesh.nodes[node].running);
      const isBusy = !cut && !isIdle && bytes - latest.links[link].bytes > IDLE_BYTES + IDLE_BYTES_A_SECOND * seconds;
      const isLong = mesh.nodes[ends[0]].village !== mesh.nodes[ends[1]].village;
      mark(links[link], ["link", cut && "cut", isIdle && "idle", isBusy && "busy", isLong && "long"]);
      label(links[link], t(cut ? "heal-link" : "cut-link", { a, b }));
    });
    mesh.nodes.forEach((node, place) => {
      const { has_proof, is_final, winner } = node.holds ?? {};
      mark(nodes[place], ["node", node.light && "light", sideOf(node), has_proof && "has-proof", is_final && "is-final", place === chosen && "chosen"]);
      nodes[place].querySelector(".letter text").textContent = LETTERS[winner] ?? "";
    });
    if (mesh !== latest) [latest, seenAt] = [mesh, performance.now()];
  }
  return { picture, update };
}

function drawLand({ valleys, villages, ridge }) {
  return [
    valleys.map(({ number, x, y, width, height }) => [
      svg("rect.valley", { x, y, width, height, rx: 44 }),
      svg("text.place", { x: x + width / 2, y: y + height - 16 }, t("valley", { number })),
    ]),
    villages.map(({ x, y, radius }) => svg("circle.village", { cx: x, cy: y, r: radius + 8 })),
    valleys.slice(1).map(({ x, y, height }) => {
      const peaks = Array.from({ length: Math.floor(height / 100) }, (_, row) => {
        const [left, foot] = [x - ridge + 14 + (row % 2) * 8, y + 90 + row * 100];
        return `M${left} ${foot}l28 -50l16 27l9 -13l21 36z`;
      });
      return svg("path.ridge", { d: peaks.join("") });
    }),
  ];
}

function drawLink([a, b], act) {
  const d = `M${a.x} ${a.y}L${b.x} ${b.y}`;
  // Off the middle, where the links across a ring all meet.
  const at = { x: a.x + 0.42 * (b.x - a.x), y: a.y + 0.42 * (b.y - a.y) };
  const parts = ["reach", "wire", "flow"].map((part) => svg(`path.${part}`, { d }));
  return button(act, {}, parts, badge("break", at, icon("no")));
}

function drawNode(node, { x, y }, act) {
  const name = nameOf(node);
  const drawn = button(
    act,
    { transform: `translate(${x} ${y})` },
    svg("circle.halo", { r: 35 }),
    svg("circle.disc", { r: node.light ? 20 : 27 }),
    centred(icon(ICONS[node.role]), node.light ? 22 : 30),
    svg("text.name", { y: node.light ? 39 : 47 }, name),
    node.address ? svg("text.name.kind", { y: node.light ? 53 : 61 }, shorten(node.address)) : [],
    node.light ? svg("text.name.kind", { y: -26 }, t("kind-light")) : [],
    badge("letter", { x: -23, y: -21 }, svg("text", { y: 5 })),
    badge("proof", { x: 23, y: -21 }, icon("warning")),
    badge("final", { x: 28, y: 10 }, icon("final")),
    badge("dead", { x: 23, y: -21 }, icon("no")),
  );
  label(drawn, name);
  return drawn;
}

function badge(kind, { x, y }, content) {
  const inside = content.tagName === "svg" ? centred(content, 14) : content;
  return svg(`g.badge.${kind}`, { transform: `translate(${x} ${y})` }, svg("circle", { r: 12 }), inside);
}

/** An icon's strokes, this large, around the origin. */
function centred(picture, size) {
  return svg("g.strokes", { transform: `scale(${size / 24}) translate(-12 -12)` }, [...picture.children]);
}

function button(act, attributes, ...children) {
  const onkeydown = (event) => {
    if (event.key !== "Enter" && event.key !== " ") return;
    event.preventDefault();
    act();
  };
  return svg("g", { role: "button", tabindex: 0, onclick: act, onkeydown, ...attributes }, svg("title"), children);
}

/** A title is both the tooltip and the name that a screen reader says. */
function label(element, words) {
  if (element.firstChild.textContent !== words) element.firstChild.textContent = words;
}

function mark(element, classes) {
  element.setAttribute("class", classes.filter(Boolean).join(" "));
}
