// Ending a programme: closing balances, and uncollected grants back.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { count, money, t } from "../common/text.js";
import { attempt, card, field, personLink, save, table, today } from "./parts.js";

const DAY_S = 86_400;

export function endingCard() {
  const days = h("input", { type: "number", min: 0, max: 36_500, value: 90, required: true });
  const [saving, outcome] = [h("div.stack", { role: "status" }), h("div.stack", { role: "status" })];
  const onclick = attempt(saving, () => save(`balances-${today()}.csv`, "export/balances.csv", {}, saving));
  const onsubmit = attempt(outcome, async () => {
    show(outcome, h("progress"));
    const { accounts, cents, next, too_early: isTooEarly } = await call("recalls/check", { body: { before: Math.ceil(Date.now() / 1000) - days.value * DAY_S } });
    if (!accounts) return note("good", "yes", t("recall-none"));
    const found = h("p", {}, t("recall-found", { count: count(accounts), amount: money(cents) }));
    if (isTooEarly) return [found, note("care", "wait", t("recall-too-early"))];
    const values = { count: count(next.accounts.length), amount: money(next.cents) };
    const recall = attempt(outcome, async () => {
      if (!confirm(t("recall-confirm", values))) return null;
      const ordered = await call("recalls", { body: next });
      return note("good", "yes", t("recalled", { count: count(ordered.accounts.length), amount: money(ordered.cents) }));
    });
    return [found, table(["account"], next.accounts.map((/** @type {string} */ account) => [personLink(account)])), h("button.main", { type: "button", onclick: recall }, t("recall", values))];
  });
  const form = h("form.stack", { onsubmit, oninput: () => show(outcome) }, field(t("recall-days"), days, t("recall-means")), h("button", {}, t("recall-check")), outcome);
  return card("ending", t("ending-title"), h("p.soft", {}, t("balances-mean")), h("button", { onclick }, icon("in"), t("balances")), saving, form);
}
