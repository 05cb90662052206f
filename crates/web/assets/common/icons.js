// Pictures. They are drawn here because a cheap phone may have no font for them.

import { h, svg } from "./dom.js";

const RING = "M12 2.5a9.5 9.5 0 1 0 0 19a9.5 9.5 0 1 0 0-19";

// Strokes on a 24 by 24 grid. Each stage has its own outline, so that none needs its colour.
const STROKES = {
  sending: "M21 3L3 10l7.5 3.5L14 21zM21 3L10.5 13.5",
  saved: "M2 13l5 5L17 6M13 17l1 1L23 7",
  provisional: "M6 3h12M6 21h12M7.5 3c0 6 4.5 6 4.5 9s-4.5 3-4.5 9M16.5 3c0 6-4.5 6-4.5 9s4.5 3 4.5 9",
  final: "M5 11h14v10H5zM8 11V7a4 4 0 0 1 8 0v4M12 15v2",
  rejected: "M8 2.5h8L21.5 8v8L16 21.5H8L2.5 16V8zM9 9l6 6M15 9l-6 6",
  yes: "M4 13l5.5 5.5L20 6",
  no: "M5 5l14 14M19 5L5 19",
  warning: "M12 3L2 21h20zM12 10v4.5M12 17.7v.1",
  unknown: `${RING}M9.3 9.5a2.7 2.7 0 1 1 4 2.4c-.9.5-1.3 1-1.3 1.8M12 17.2v.1`,
  wait: `${RING}M12 7v5l3.5 2.5`,
  out: "M12 20V4M5 11l7-7 7 7",
  in: "M12 4v16M5 13l7 7 7-7",
  back: "M20 12H4M11 5l-7 7 7 7",
  scan: "M3 8V3h5M16 3h5v5M21 16v5h-5M8 21H3v-5M7 12h10",
  code: "M3 3h7v7H3zM14 3h7v7h-7zM3 14h7v7H3zM14 14h3v3h4v4M14 21h3",
  camera: "M3 7h4l2-3h6l2 3h4v13H3zM12 9.5a3.5 3.5 0 1 0 0 7a3.5 3.5 0 1 0 0-7",
  copy: "M9 9h12v12H9zM15 5V3H3v12h2",
  phone: "M8.5 2.5h7a2 2 0 0 1 2 2v15a2 2 0 0 1-2 2h-7a2 2 0 0 1-2-2v-15a2 2 0 0 1 2-2M11 18h2",
  mask: "M2 11h20M6 11l1.5-7h9L18 11M7 14.5a3 3 0 1 0 0 6a3 3 0 1 0 0-6M17 14.5a3 3 0 1 0 0 6a3 3 0 1 0 0-6M10 17h4",
  near: "M12 12v9M8.5 8a5 5 0 0 0 0 7M15.5 8a5 5 0 0 1 0 7M5 4.5a10 10 0 0 0 0 14M19 4.5a10 10 0 0 1 0 14",
  alone: "M3 3l18 18M15.5 8a5 5 0 0 1 1.4 3.5M19 4.5a10 10 0 0 1 2.3 10M8.5 15a5 5 0 0 1-1.4-4M5 18.5A10 10 0 0 1 2.7 8",
  agency: "M3 21h18M12 3l9 6H3zM6 12v6M12 12v6M18 12v6",
};

const LETTERS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
// No green, yellow or red: those answer whether to hand over the goods.
const FACE_COLOURS = ["#1b4fd6", "#00647d", "#6a2cc4", "#a0158f", "#7a4a1e", "#3d4452", "#10131a"];

/** A small picture, the size and colour of the text beside it. */
export function icon(name) {
  return svg(`svg.icon.icon-${name}`, { viewBox: "0 0 24 24", "aria-hidden": "true" }, svg("path", { d: STROKES[name] }));
}

/** A pattern that goes with an address, for people who cannot read one. It catches a mistake, not a forger. */
export function face(address) {
  // An address ends in its checksum, six letters of five evenly spread bits.
  const bits = [...address.slice(-6)].reduce((sum, letter) => 32 * sum + LETTERS.indexOf(letter), 0);
  let d = "";
  for (let cell = 0; cell < 15; cell++) {
    const [x, y] = [cell % 3, Math.floor(cell / 3)];
    if ((bits >>> cell) & 1) d += `M${x} ${y}h1v1h-1zM${4 - x} ${y}h1v1h-1z`;
  }
  const fill = FACE_COLOURS[(bits >>> 15) % FACE_COLOURS.length];
  const ground = svg("rect", { x: -1.5, y: -1.5, width: 8, height: 8, rx: 2, fill });
  return svg("svg.face", { viewBox: "-1.5 -1.5 8 8", "aria-hidden": "true" }, ground, svg("path", { d, fill: "#fff" }));
}

/** Enough of an address to tell neighbours apart. */
export const shorten = (address) => `${address.slice(4, 8)}-${address.slice(-4)}`.toUpperCase();

/** A sentence with its picture. */
export const note = (tone, picture, text) => h(`p.note.${tone}`, {}, icon(picture), h("span", {}, text));
