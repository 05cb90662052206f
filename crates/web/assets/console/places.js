// Which places a round from the register covers.

import { call } from "../common/api.js";
import { h } from "../common/dom.js";
import { count, t } from "../common/text.js";
import { stage, table } from "./parts.js";

/** @typedef {{place: string, households: number, included: boolean}} Place */

/**
 * @param {string} wanted
 * @returns {Promise<?Element>}
 */
export async function placeList(wanted) {
  if (!wanted.trim()) return null;
  const places = /** @type {Place[]} */ (await call(`places?${new URLSearchParams({ place: wanted })}`));
  /** @param {Place} place */
  const row = ({ place, households, included }) => [h("bdi", {}, place), count(households), included ? stage("final", t("place-included")) : stage("rejected", t("place-left-out"))];
  return places.length ? table(["place", "households#", "status"], places.map(row)) : h("p.soft", {}, t("no-such-place"));
}
