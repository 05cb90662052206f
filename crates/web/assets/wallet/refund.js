// Giving a customer her money back. The node refunds a sale only once, so a repeat needs no key.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { money, t, when } from "../common/text.js";
import { ignoreDoubleTap, nameOf, step, to } from "./parts.js";
import { state } from "./state.js";

/** @typedef {{id: string, with: string, direction: string, amount: number, stage: string, advice: ?string, time: ?number, arrived: ?number, part_of: ?number, refundable: boolean, refund: ?string, refunds: ?string}} Payment */

const MOST_POINTED_OUT = 3;
/** A payment's time is rounded down to this. */
const MINUTE_S = 60;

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
  const { agency } = state.wallet ?? { agency: "" };
  const isSale = payment.direction === "in" && payment.advice !== null && payment.with !== agency;
  const isTooEarly = isSale && !["final", "rejected"].includes(payment.stage);
  const drawnFor = JSON.stringify([refundable, refund, sale, isTooEarly]);
  if (place.dataset.drawnFor === drawnFor) return;
  place.dataset.drawnFor = drawnFor;
  place.hidden = !refundable && !refund && !sale && !isTooEarly;
  if (refund) show(place, h("a.button", { href: to("payment", { id: refund }) }, t("see-refund")));
  else if (sale) show(place, h("a.button", { href: to("payment", { id: sale }) }, t("see-refunded")));
  else if (isTooEarly) show(place, h("p.soft", {}, t("refund-when-final")));
  else show(place, refundable && step(payment.part_of ? "refund-offer-part" : "refund-offer", () => question(place, payment, left)));
}

/**
 * Her ordinary payments to a customer since a sale. One of them may have given its price back already.
 * @param {Payment} sale
 */
async function paidSince(sale) {
  /** @type {{payments: {amount: number, time: ?number, is_refund: boolean, is_refunded: boolean}[]}} */
  const { payments } = await call(`payees/${encodeURIComponent(sale.with)}`);
  const since = sale.arrived ?? sale.time ?? 0;
  return payments.filter(({ time, is_refund: isRefund, is_refunded: isRefunded }) => time !== null && time + MINUTE_S > since && !isRefund && !isRefunded);
}

/**
 * @param {HTMLElement} place
 * @param {Payment} sale
 * @param {AbortSignal} left
 */
async function question(place, sale, left) {
  const paid = await paidSince(sale);
  const values = { amount: money(sale.amount), name: nameOf(sale.with) };
  const refund = async () => {
    const { id } = await call(`history/${encodeURIComponent(sale.id)}/refund`, { method: "POST" }).catch((error) => {
      if (error.code !== "already-refunded") throw error;
      return { id: error.earlier };
    });
    if (!left.aborted) location.replace(to("payment", { id }));
  };
  ignoreDoubleTap(place);
  return [
    paid.slice(0, MOST_POINTED_OUT).map(({ amount, time }) => note("care", "warning", t("refund-paid-since", { amount: money(amount), time: when(time) }))),
    sale.part_of !== null && note("plain", "unknown", t("refund-part", { amount: money(sale.part_of) })),
    note("care", "warning", t("refund-means", values)),
    step("refund-confirm", refund, values),
  ];
}
