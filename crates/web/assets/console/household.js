// One account: whose it is, what it has been paid and why not, and what the agency can do about it.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { calendarDay, money, t, when } from "../common/text.js";
import { closingNote, heirFields } from "./closings.js";
import { detailFields, detailList } from "./details.js";
import { eraseCard } from "./erasure.js";
import { attempt, card, listed, nameOf, person, personLink, stage, table } from "./parts.js";

/** @typedef {import("./details.js").Household} Household */
/** @typedef {{programme: ?string, id: string, cents: number, time: number, due_on: ?string, state: string}} Grant */
/** @typedef {{programme: string, time: number, line: number, cents: number, fault: string}} LeftOut */
/** @typedef {{household: ?Household, account: string, balance: number, closing: ?string, heir: ?string, replaces: string[], grants: Grant[], earlier_grants: Grant[], left_out: LeftOut[]}} Report */

/** @type {Record<string, string>} */
const STAGES = { collected: "final", forwarded: "final", "given-back": "final", uncollected: "provisional", "not-due": "provisional", sent: "sending" };
/** @type {Record<string, string>} */
const WITHOUT_FIGURES = { "paid-other-account": "left-out-other-account", "heir-listed": "left-out-other-account", "paid-before": "left-out-paid-before", overpaid: "left-out-overpaid" };

/**
 * @param {string[]} parts
 * @param {(draw: () => unknown) => void} watch
 */
export function household([address = ""], watch) {
  const [who, paid, editing, outcome] = [h("div.stack"), h("div.stack"), h("div.stack"), h("div.stack", { role: "status" })];
  const path = `households/${encodeURIComponent(address)}`;
  const draw = async () => {
    const report = /** @type {?Report} */ (await listed(path));
    if (!report) return;
    // A decision to pay covers this twin, so it must be on the page.
    const twin = report.household?.status === "ok" || report.household?.erased ? null : report.household?.twin;
    const twinReport = twin ? /** @type {?Report} */ (await listed(`households/${twin}`)) : null;
    if (twin && !twinReport) return;
    const beside = twinReport?.household && h("div.stack.twin", {}, note("care", "warning", t(`doubt-${report.household?.doubt}`)), detailList(twinReport.household));
    /** @param {boolean} pay */
    const decide = (pay) => h("button.small", { "data-twin": report.household?.twin, onclick: attempt(outcome, () => call(`${path}/decision`, { body: { pay, twin: report.household?.twin ?? "", status: report.household?.status } }).then(draw)) }, t(pay ? "choice-pay" : "choice-exclude"));
    const [status, isErased] = [report.household?.status, Boolean(report.household?.erased)];
    show(who, summary(address, report), beside, status && status !== "replaced" && !isErased && h("div.row.choices", {}, decide(status !== "ok")));
    show(paid, grantList(report));
    if (isErased) show(editing, note("plain", "no", t("problem-erased")));
    else if (!editing.firstChild) show(editing, editForm(path, report.household, draw));
    erasing.hidden = !report.household || (isErased && !erasing.querySelector("progress, .note.good"));
  };
  const erasing = h("div", { hidden: true }, eraseCard(address, draw));
  watch(draw);
  return [
    h("div.pair", {}, card("who", t("household"), who, outcome), card("paid", t("household-grants"), paid)),
    h("div.pair", {}, card("edit", t("edit-title"), editing), card("stop", t("stop-title"), stopForm(address))),
    erasing,
  ];
}

/**
 * @param {string} address
 * @param {Report} report
 */
function summary(address, { household, account, balance, closing, heir, replaces }) {
  return [
    household ? detailList(household) : [person(address), note("care", "unknown", t("not-in-register"))],
    household?.shared_account ? h("div.row", {}, t("shares-account"), personLink(household.shared_account)) : h("p.code.soft", {}, address),
    household && household.status !== "ok" && note("care", "warning", t(`status-${household.status}`)),
    account === "open" ? h("p", {}, t("account-balance", { amount: money(balance) })) : note("care", "warning", t(`account-${account}`)),
    closing && closing !== "closed" && closingNote({ state: closing }),
    heir && h("div.row", {}, t("column-heir"), personLink(heir)),
    replaces.map((old) => h("div.row", {}, t("replaces"), personLink(old))),
  ];
}

/** @param {Report} report */
function grantList({ grants, earlier_grants: earlier, left_out: leftOut }) {
  /** @param {Grant} grant */
  const row = ({ programme, cents, time, due_on: day, state }) => [nameOf({ name: programme }), [when(time), day && h("div.soft", {}, t("due-on", { day: calendarDay(day) }))], money(cents), stage(STAGES[state] ?? "rejected", t(`grant-${state}`))];
  /** @param {Grant[]} rows */
  const list = (rows) => table(["programme", "date", "amount#", "status"], rows.map(row));
  /** @param {LeftOut} row */
  const why = ({ programme, line, cents, fault }) => {
    // The books keep the fault's code, and not its figures.
    const reason = t(WITHOUT_FIGURES[fault] ?? `fault-${fault}`);
    return note("care", "warning", `${t("left-out", { programme, line, amount: money(cents) })} ${reason}`);
  };
  return [
    leftOut.map(why),
    grants.length > 0 && list(grants),
    earlier.length > 0 && [h("b", {}, t("earlier-grants")), list(earlier)],
    grants.length + earlier.length === 0 && h("p.soft", {}, t("no-grants")),
    grants.some(({ state }) => state === "uncollected") && h("p.soft", {}, t("uncollected-means")),
  ];
}

/**
 * @param {string} path
 * @param {?Household} household
 * @param {() => Promise<void>} draw
 */
function editForm(path, household, draw) {
  const [[fields, read], outcome] = [detailFields(household?.details ?? {}), h("div.stack", { role: "status" })];
  /** @type {Record<string, unknown>} */
  let shown = household?.details ?? {};
  const onsubmit = attempt(outcome, async () => {
    // Only what was changed here is sent, so that it undoes nothing that a kiosk or a colleague has said meanwhile.
    const typed = read();
    const changes = Object.entries(typed).map(([name, value]) => [name, value === shown[name] ? null : value]);
    await call(path, { method: "PUT", body: { lost_phone: null, ...Object.fromEntries(changes) } });
    shown = typed;
    await draw();
    return note("good", "yes", t("saved"));
  });
  return h("form.stack", { onsubmit, oninput: () => show(outcome) }, fields, h("button", {}, t("save")), outcome);
}

/** @param {string} address */
function stopForm(address) {
  const [[fields, closeToHeir], outcome] = [heirFields(), h("div.stack", { role: "alert" })];
  const onsubmit = attempt(outcome, () => closeToHeir(address));
  return h("form.stack", { onsubmit }, h("p.soft", {}, t("stop-means")), fields, h("button", {}, t("close")), outcome);
}
