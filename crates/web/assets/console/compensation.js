// Compensation: the accounts that owe money, and paying for those that are closed to the agency.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { count, money, t, toCents } from "../common/text.js";
import { close } from "./closings.js";
import { contests } from "./contests.js";
import { overpayments } from "./overpayments.js";
import { attempt, card, field, listed, personLink, state, table } from "./parts.js";
import { writeOff } from "./write-off.js";

/** @typedef {{account: string, heir: ?string, lost: number, short: number, stuck: number}} Debtor */
/** @typedef {{account: string, inherited: number, not_due: number, cap: number, paid: number, due: number, payable: number}} Case */
/** @typedef {{address: string, cents: number, code: string}} HeldPayee */
/** @typedef {{budget: ?number, approve: string[]}} Terms */

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 * @returns {Element[]}
 */
export function compensation(_parts, watch) {
  const [list, outcome] = [h("div.stack"), h("div.stack", { role: "alert" })];
  /** @param {Debtor} debtor */
  const row = ({ account, heir, lost, short, stuck }) => {
    const onclick = attempt(outcome, () => close(account, state.node.agency));
    return [personLink(account), money(lost), money(short + stuck), heir ? personLink(heir) : h("button.small", { onclick }, t("close-to-agency"))];
  };
  watch(async () => {
    const answer = /** @type {?{count: number, debtors: Debtor[]}} */ (await listed("debtors"));
    if (!answer) return;
    const debtors = [table(["account", "owes-lost#", "owes-short#", "heir"], answer.debtors.map(row)), h("p.soft", {}, t("debtors-mean", { all: count(answer.count) }))];
    show(list, answer.count ? debtors : note("good", "yes", t("no-debtors")));
  });
  return [card("debtors", t("debtors"), list, outcome), card("compensate", t("compensate"), termsForm()), contests(), writeOff(), overpayments(watch)];
}

/** @returns {Element} */
function termsForm() {
  const [budget, approve] = [h("input", { inputmode: "decimal", dir: "ltr" }), h("textarea.code", { rows: 2, dir: "ltr", spellcheck: "false" })];
  const outcome = h("div.stack", { role: "status" });
  const onsubmit = attempt(outcome, () => {
    const cents = toCents(budget.value);
    if (budget.value.trim() && !cents) return note("bad", "warning", t("problem-bad-amount"));
    return dryRun({ budget: cents || null, approve: approve.value.split(/\s+/).filter(Boolean) }, outcome);
  });
  const fields = [field(t("budget"), budget, t("budget-means")), field(t("approve"), approve, t("approve-means"))];
  return h("form.stack", { onsubmit, oninput: () => show(outcome) }, fields, h("button", {}, t("check")), outcome);
}

/**
 * @param {Terms} terms
 * @param {Element} outcome
 * @returns {Promise<unknown[]>}
 */
async function dryRun(terms, outcome) {
  const plan = await call("compensation/check", { body: terms });
  const onclick = attempt(outcome, async () => {
    const { saved, held } = await call("compensation", { body: terms, headers: { "Kestrel-Shown": plan.shown } });
    if (saved && held.length) return [note("care", "warning", t("others-paid")), heldTable(held)];
    return saved ? note("good", "yes", t("all-paid")) : note("care", "warning", t("compensation-unsaved"));
  });
  let action = h("button.main", { type: "button", onclick }, t("pay-all", { amount: money(plan.payable) }));
  if (!plan.payable) action = !plan.held.length && note("good", "yes", t("nothing-due"));
  else if (plan.over_budget) action = note("bad", "warning", t("needs-budget", { amount: money(plan.spent + plan.cost) }));
  else if (plan.payable > plan.reserve) action = note("bad", "warning", t("short", { amount: money(plan.payable - plan.reserve) }));
  return [planSummary(plan), action];
}

/** @param {HeldPayee[]} held */
export const heldTable = (held) =>
  held.length > 0 && table(["payee", "amount#", "fault"], held.map(({ address, cents, code }) => [personLink(address), money(cents), t(`fault-${code}`)]));

/**
 * For whom a dry run would pay, and whom.
 * @param {{cases: Case[], payees: {address: string, cents: number}[], held: HeldPayee[], forfeits: number, above_caps: number, budget: number, spent: number, cost: number}} plan
 * @returns {unknown[]}
 */
export function planSummary(plan) {
  /** @param {Case} it */
  const row = (it) => [personLink(it.account), ...[it.inherited, it.cap, it.paid, it.due, it.payable].map(money)];
  return [
    plan.cases.length > 0 && table(["account", "inherited#", "cap#", "repaid#", "owed#", "payable#"], plan.cases.map(row)),
    plan.cases.map((it) => it.not_due > 0 && h("div.row", {}, personLink(it.account), t("inherited-not-due", { amount: money(it.not_due) }))),
    plan.payees.length > 0 && table(["payee", "amount#"], plan.payees.map(({ address, cents }) => [personLink(address), money(cents)])),
    heldTable(plan.held),
    plan.forfeits > 0 && h("p", {}, t("forfeits-payable", { amount: money(plan.forfeits) })),
    plan.above_caps > 0 && note("care", "warning", t("above-caps", { above: money(plan.above_caps) })),
    h("p.soft", {}, t("budget-spent", { budget: money(plan.budget), spent: money(plan.spent), cost: money(plan.cost) })),
  ];
}
