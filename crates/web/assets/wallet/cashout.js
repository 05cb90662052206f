// A stall hands final money back to the agency, which pays it through its bank.

import { h } from "../common/dom.js";
import { note } from "../common/icons.js";
import { money, t } from "../common/text.js";
import { cashOutDeadline } from "./notice.js";
import { amountForm, heading } from "./parts.js";
import { toConfirm } from "./pay.js";
import { state } from "./state.js";

/** @returns {{agency: string, money?: {final: number}}} */
const wallet = () => state.wallet ?? { agency: "" };

export function cashout() {
  /** @param {number} cents */
  const done = (cents) => {
    const most = wallet().money?.final ?? 0;
    if (cents > most) return t("cashout-too-much", { amount: money(most) });
    location.replace(toConfirm(wallet().agency, cents, undefined));
  };
  return [
    heading(t("cashout")),
    h("p", {}, t("cashout-means")),
    cashOutDeadline(),
    note("care", "warning", t("cashout-needs-bank")),
    amountForm({ label: t("how-much"), action: t("next"), cents: null, done }),
    h("p.soft", {}, t("cashout-most", { amount: money(wallet().money?.final ?? 0) })),
  ];
}
