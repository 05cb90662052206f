// Erasing a household's details, and how far the erasures have got.

import { call, request } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { count, money, t } from "../common/text.js";
import { describe, forgetNames } from "./names.js";
import { attempt, card, person, table } from "./parts.js";

/** @typedef {{erased: number, wiped: boolean, kiosks: {address: string, records: number}[], damaged_copies: string[]}} Progress */

/**
 * @param {string} address
 * @param {() => Promise<void>} draw
 * @returns {Element}
 */
export function eraseCard(address, draw) {
  const outcome = h("div.stack", { role: "status" });
  const onclick = attempt(outcome, async () => {
    const [household] = await describe([address]);
    if (!confirm(t("erase-confirm", { household }))) return null;
    show(outcome, h("progress"));
    const answer = await request("erasures", { body: { accounts: [address] } }).catch((error) => {
      if (error.code !== "money-left" || !confirm(t("erase-money-left", { amount: money(error.number) }))) throw error;
      return request("erasures", { body: { accounts: [address], even_if_money_left: true } });
    });
    const progress = await answer.json();
    forgetNames();
    await draw();
    return erasedNotes(progress);
  });
  return card("erase", t("erase-title"), h("p.soft", {}, t("erase-means")), h("button", { onclick }, t("erase")), outcome);
}

/**
 * What to say just after an erasure.
 * @param {Progress} progress
 * @returns {unknown[]}
 */
export const erasedNotes = (progress) => [note("good", "yes", t("erase-done")), warnings(progress)];

/**
 * @param {(draw: () => unknown) => void} watch
 * @returns {Element} It stays hidden until a household is erased.
 */
export function erasuresCard(watch) {
  const place = h("div", { hidden: true });
  watch(async () => {
    const progress = /** @type {Progress} */ (await call("erasures"));
    const rows = progress.kiosks.map(({ address, records }) => [person(address), count(records)]);
    const atKiosks = rows.length ? [note("care", "wait", t("erasures-at-kiosks")), table(["kiosk", "unerased#"], rows)] : note("good", "yes", t("erasures-confirmed"));
    place.hidden = progress.erased === 0;
    show(place, !place.hidden && card("erasures", t("erasures", { count: count(progress.erased) }), atKiosks, warnings(progress)));
  });
  return place;
}

/** @param {Progress} progress */
function warnings({ wiped, damaged_copies: copies }) {
  return [!wiped && note("care", "wait", t("erasures-unwiped")), copies.map((file) => note("care", "warning", t("erasures-damaged-copy", { file })))];
}
