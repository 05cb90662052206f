// The grants that an earlier version made for missing payments, each of which a person asks back or calls settled.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { money, t } from "../common/text.js";
import { attempt, card, listed, personLink, table } from "./parts.js";

/** @typedef {{send: string, payee: string, cents: number, arrived: boolean}} EarlierGrant */

/**
 * @param {(draw: () => unknown) => void} watch
 * @returns {Element} It stays hidden unless a grant awaits a decision.
 */
export function overpayments(watch) {
  const [place, outcome] = [h("div", { hidden: true }), h("div.stack", { role: "status" })];
  /** @param {?{grants: EarlierGrant[]}} answer */
  const draw = (answer) => {
    if (!answer) return;
    place.hidden = answer.grants.length === 0;
    const columns = ["payee", "amount#", "missing-payment", "overpayment-decision"];
    show(place, card("overpayments", t("overpayments"), h("p.soft", {}, t("overpayments-mean")), table(columns, answer.grants.map(row)), outcome));
  };
  /** @param {EarlierGrant} grant */
  const row = ({ send, payee, cents, arrived }) => {
    /** @type {(decision: string, label: string) => Element} */
    const choice = (decision, label) => {
      const onclick = attempt(outcome, async () => draw(await call("overpayments", { body: { [decision]: [send] } })));
      return h("button.small", { onclick }, t(label));
    };
    const choices = h("div.row", {}, choice("ask_back", "overpayment-ask-back"), choice("settled", "overpayment-settled"));
    return [personLink(payee), money(cents), t(arrived ? "missing-has-arrived" : "missing-still"), choices];
  };
  watch(async () => draw(/** @type {?{grants: EarlierGrant[]}} */ (await listed("overpayments"))));
  return place;
}
