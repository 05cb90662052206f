// What the map and the panel both call things.

import { t } from "../common/text.js";

/** The two payments of a double spend. The letter says what the colour says, for those who cannot see it. */
export const LETTERS = ["A", "B"];

export function nameOf({ name, person, role }) {
  const number = name.split("-")[1] ?? "";
  if (role === "cheat" && person) return t("name-twin", { person, number: number.endsWith("a") ? 1 : 2 });
  return person ?? t(`name-${role}`, { number });
}

/** The class that colours a node: which payment it has applied, if it answers. */
export function sideOf({ running, holds }) {
  if (!running) return "down";
  return holds ? (["side-a", "side-b"][holds.winner] ?? "neither") : "silent";
}
