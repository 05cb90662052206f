// What the owner can say of a purchase from her that has lost: that nothing is owed, or that it still is.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { qrCode } from "../common/qr.js";
import { money, t } from "../common/text.js";
import { step } from "./parts.js";

/** @typedef {{id: string, loss: ?string, owed: number}} Payment */

/**
 * Fills `place` with her choices. It is drawn once for each state, so that a refresh closes nothing that she has opened.
 * @param {HTMLElement} place
 * @param {Payment} payment
 * @param {() => void} refresh
 * @param {AbortSignal} left
 */
export function lossChoices(place, { id, loss, owed }, refresh, left) {
  const drawnFor = JSON.stringify([loss, owed]);
  if (place.dataset.drawnFor === drawnFor) return;
  place.dataset.drawnFor = drawnFor;
  place.hidden = !loss;
  const path = `history/${encodeURIComponent(id)}`;
  const contest = () => step("contest-offer", async () => contestCode((await call(`${path}/contest`)).text, left));
  const confirm = () => step("waive-confirm", () => call(`${path}/waive`, { method: "POST" }).then(refresh));
  const waive = () => step("waive-offer", async () => [note("care", "warning", t("waive-means", { amount: money(owed) })), confirm()]);
  if (loss === "waived") show(place, note("plain", owed > 0 ? "wait" : "yes", t(owed > 0 ? "waived-until-final" : "waived")));
  else if (loss === "unpaid") show(place, note("care", "warning", t("sale-unpaid")), contest(), waive());
  else if (loss === "owed") show(place, waive());
  else show(place, loss && contest());
}

/**
 * @param {string} text
 * @param {AbortSignal} left
 */
function contestCode(text, left) {
  const box = h("textarea.code", { rows: 2, readonly: true, dir: "ltr", "aria-label": t("contest-text"), onfocus: () => box.select() }, text);
  // Capitals make a smaller code.
  return [h("p", {}, t("contest-means")), qrCode([text.toUpperCase()], left), h("p.soft", {}, t("contest-text")), box];
}
