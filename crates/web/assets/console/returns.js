// The recalled accounts that were in use after all, and giving their balances back.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { money, t } from "../common/text.js";
import { attempt, card, field, listed, personLink, table } from "./parts.js";

/** @typedef {{account: string, taken: number, spent: number, returned: number, balance: number}} Recalled */

/**
 * @param {(draw: () => unknown) => void} watch
 * @returns {Element}
 */
export function returnsCard(watch) {
  const [list, asking] = [h("div.stack"), h("div.stack")];
  /** @param {Recalled} recalled */
  const row = (recalled) => {
    const { account, taken, spent, returned, balance } = recalled;
    const button = balance > 0 && h("button.small", { onclick: () => show(asking, returnForm(recalled)) }, t("give-back", { amount: money(balance) }));
    return [personLink(account), money(taken), money(spent), money(returned), button];
  };
  watch(async () => {
    const answer = /** @type {?{accounts: Recalled[]}} */ (await listed("returns"));
    if (!answer) return;
    const rows = answer.accounts.map(row);
    show(list, rows.length ? [h("p.soft", {}, t("returns-mean")), table(["account", "recalled#", "spent#", "returned#", "amount"], rows)] : h("p.soft", {}, t("no-returns")));
  });
  return card("returns", t("returns"), list, asking);
}

/**
 * @param {Recalled} recalled
 * @returns {Element}
 */
function returnForm({ account, balance }) {
  const [heir, outcome] = [h("input.code", { name: "new-address", dir: "ltr", placeholder: "kes1…", required: true }), h("div.stack", { role: "status" })];
  const onsubmit = attempt(outcome, async () => {
    const { saved } = await call("returns", { body: { account, heir: heir.value.trim(), cents: balance } });
    return saved ? note("good", "yes", t("given-back")) : note("care", "warning", t("compensation-unsaved"));
  });
  return h("form.stack", { onsubmit }, personLink(account), field(t("return-heir"), heir, t("return-heir-means")), h("button.main", {}, t("give-back", { amount: money(balance) })), outcome);
}
