// What is owed for rejected payments, and what to do about it.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { explain, money, t } from "../common/text.js";
import { nameOf } from "./parts.js";
import { oneAtATime, state } from "./state.js";

/** @typedef {{id: string, to: string, kind: string, due: number, optional: number, required: boolean, paid_alike: number, waived_alike: number}} Debt */
/** @typedef {{watch: (draw: () => void) => void, left: AbortSignal}} Screen */

/** The first screen shows so many debts. The others follow as those are dealt with. */
const SHOWN = 3;

/**
 * The owner's debts, each with the button that pays it. With `id`, only the debt for that payment.
 * @param {Screen} screen
 * @param {string} [id]
 */
export function debtNotices({ watch, left }, id) {
  const place = h("div.stack.debts", { hidden: true });
  let drawnFor = "";
  const refresh = oneAtATime(async () => {
    /** @type {{debts: number, money?: {owed: number, due: number}}} */
    const { debts: count, money: has } = state.wallet ?? { debts: 0 };
    const totals = JSON.stringify([count, has?.owed, has?.due]);
    if (totals === drawnFor) return;
    /** @type {Debt[]} */
    const debts = count > 0 && has ? await call("debts") : [];
    const shown = debts.filter((debt) => !id || debt.id === id).slice(0, SHOWN);
    [drawnFor, place.hidden] = [totals, shown.length === 0];
    show(place, shown.map(debtNotice));
  }, left);
  watch(() => refresh());
  return place;
}

/**
 * What a payee can expect of a rejected payment, or how much of it has been made good.
 * @param {{direction: string, owed: number, due: number, undecided: number, loss: ?string}} payment
 */
export function nextStep({ direction, owed, due, undecided, loss }) {
  if (direction === "in" && undecided > 0) return note("plain", "wait", t("undecided-in", { amount: money(undecided) }));
  if (direction !== "in" || owed === 0 || ["unpaid", "waived"].includes(loss ?? "")) return null;
  return note("plain", "wait", t(due > 0 ? "owed-due-in" : "owed-excused-in", { amount: money(owed) }));
}

/** @param {Debt} debt */
function debtNotice({ id, to, kind, due, optional, required, paid_alike: count, waived_alike: waived }) {
  const complaint = h("div.stack", { role: "alert" });
  const values = { amount: money(optional), name: nameOf(to), count };
  /** @type {(action: string, label: string) => HTMLElement} */
  const choice = (action, label) => {
    const button = h("button", {}, label);
    button.addEventListener("click", async () => {
      button.disabled = true;
      try {
        await call(`debts/${encodeURIComponent(id)}/${action}`, { method: "POST" });
      } catch (error) {
        show(complaint, note("bad", "warning", explain(error)));
        button.disabled = false;
      }
    });
    return button;
  };
  // While something is due, the balance is empty, and a tap could pay nothing.
  if (due > 0) return note("care", "wait", t("debt-due", { ...values, amount: money(due) }));
  const choices = kind.endsWith("lost")
    ? [choice(`pay?paid_alike=${count}`, t("debt-yes", values)), choice("decline", t(`debt-no-${kind}`))]
    : choice("pay", t("pay-rest", values));
  return h("section.stack.debt", {},
    note("care", "warning", t(`debt-${kind}`, values)),
    kind === "lost" && waived > 0 && h("p", {}, t("debt-waived-alike", { ...values, count: waived })),
    required && h("p", {}, t("debt-required")),
    complaint,
    choices,
  );
}
