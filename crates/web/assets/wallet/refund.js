// Giving a customer her money back. The node refunds a sale only once, so a repeat needs no key.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { money, t } from "../common/text.js";
import { ignoreDoubleTap, nameOf, step, to } from "./parts.js";

/** @typedef {{id: string, with: string, direction: string, amount: number, refundable: boolean, refund: ?string, refunds: ?string}} Payment */

/**
 * Fills `place` with the offer of a refund, or the link between a sale and its refund. It is drawn once for each state, so
 * that a refresh closes nothing that she has opened.
 * @param {HTMLElement} place
 * @param {Payment} payment
 * @param {AbortSignal} left
 */
export function refundChoices(place, payment, left) {
  const { refundable, refund } = payment;
  const sale = payment.direction === "out" && payment.refunds;
  const drawnFor = JSON.stringify([refundable, refund, sale]);
  if (place.dataset.drawnFor === drawnFor) return;
  place.dataset.drawnFor = drawnFor;
  place.hidden = !refundable && !refund && !sale;
  if (refund) show(place, h("a.button", { href: to("payment", { id: refund }) }, t("see-refund")));
  else if (sale) show(place, h("a.button", { href: to("payment", { id: sale }) }, t("see-refunded")));
  else show(place, refundable && step("refund-offer", async () => question(place, payment, left)));
}

/**
 * @param {HTMLElement} place
 * @param {Payment} sale
 * @param {AbortSignal} left
 */
function question(place, sale, left) {
  const values = { amount: money(sale.amount), name: nameOf(sale.with) };
  const refund = async () => {
    const { id } = await call(`history/${encodeURIComponent(sale.id)}/refund`, { method: "POST" }).catch((error) => {
      if (error.code !== "already-refunded") throw error;
      return { id: error.earlier };
    });
    if (!left.aborted) location.replace(to("payment", { id }));
  };
  ignoreDoubleTap(place);
  return [note("care", "warning", t("refund-means", values)), step("refund-confirm", refund, values)];
}
