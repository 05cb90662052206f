// On the ledger, the payers whose sends have long waited for money. Their payees wait too, until it comes or somebody acts.

import { h, show } from "../common/dom.js";
import { count, money, t } from "../common/text.js";
import { card, person, state, table } from "./parts.js";

/** @typedef {{ address: string, sends: number, cents: number, waited_seconds: number }} WaitingPayer */

/**
 * @param {(refresh: () => Promise<void>) => void} watch Calls `refresh` whenever the console asks its node again.
 * @returns {HTMLElement} It is hidden while no payer is overdue.
 */
export function waitingPayersCard(watch) {
  const list = h("div.stack");
  const whole = card("waiting-payers", t("waiting-payers"), list);
  whole.hidden = true;
  watch(async () => {
    const { waiting_payers: payers } = /** @type {{ waiting_payers: WaitingPayer[] }} */ (/** @type {unknown} */ (state.node));
    whole.hidden = payers.length === 0;
    show(list, table(["account", "address", "waiting-sends#", "waiting-sum#", "waiting-hours#"], payers.map(row)), h("p.soft", {}, t("waiting-payers-mean")));
  });
  return whole;
}

/**
 * @param {WaitingPayer} payer
 * @returns {(HTMLElement | string)[]}
 */
function row({ address, sends, cents, waited_seconds }) {
  return [person(address), h("span.code.soft", {}, address), count(sends), money(cents), count(Math.floor(waited_seconds / 3600))];
}
