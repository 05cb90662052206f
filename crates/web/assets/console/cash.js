// Cashing out: what the agency owes stalls, and the files for its bank.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { count, money, t, when } from "../common/text.js";
import { attempt, card, issuedAsOf, listed, person, save, stage, state, table, tile } from "./parts.js";

/** @typedef {{address: string, name: ?string, bank: ?string, cents: number, held: ?string, through: number, shown: ?string}} Stall */
/** @typedef {{number: number, time: number, cents: number, state: string}} Batch */
/** @typedef {{next: {through: number, cents: number}, stalls: number, owed: Stall[], unconfirmed: number, batches: Batch[]}} CashOuts */

/** @type {Record<string, string>} */
const STAGES = { retiring: "provisional", ready: "saved", sent: "sending", paid: "final", settled: "final" };

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 */
export function cash(_parts, watch) {
  const [totals, owed, batches] = [h("div.stack"), h("div.stack"), h("div.stack")];
  const [retired, filed] = [h("div.stack", { role: "status" }), h("div.stack", { role: "status" })];
  const draw = async () => {
    const answer = /** @type {?CashOuts} */ (await listed("cash-outs"));
    if (!answer || !state.node.money) return;
    show(totals, sums(state.node.money, answer.unconfirmed));
    show(owed, owedList(answer, retired, draw));
    const rows = answer.batches.map((batch) => batchRow(batch, filed, draw));
    show(batches, rows.length ? table(["batch", "date", "amount#", "status", "actions"], rows) : h("p.soft", {}, t("no-batches")));
  };
  watch(draw);
  return [
    card("sums", t("issued"), totals),
    card("owed", t("owed-title"), owed, retired),
    card("batches", t("batches"), h("p.soft", {}, t("batches-mean")), batches, filed),
  ];
}

/**
 * @param {Record<string, number>} cents
 * @param {number} unconfirmed
 */
function sums({ settled, provisional, unclaimed, forfeited, reserve, owed, redeemed }, unconfirmed) {
  return [
    issuedAsOf(state.node),
    h("div.tiles", {},
      tile("settled", "held", money(settled + provisional + unclaimed + forfeited), t("held-means")),
      tile("provisional", "owed", money(owed), t("owed-means")),
      tile("redeemed", "redeemed", money(redeemed), unconfirmed ? t("redeemed-unconfirmed", { amount: money(unconfirmed) }) : t("redeemed-means")),
      tile("reserve", "reserve", money(reserve - owed), t("reserve-less-owed")),
    ),
  ];
}

/**
 * @param {CashOuts} answer
 * @param {Element} outcome
 * @param {() => Promise<void>} draw
 */
function owedList({ next, stalls, owed }, outcome, draw) {
  if (!stalls) return h("p.soft", {}, t("nothing-owed"));
  /** @type {(stall: Stall, settled: boolean) => Element} */
  const decision = ({ address, cents, held, through, shown }, settled) => {
    const name = settled ? "settled" : "pay-held";
    const onclick = attempt(outcome, async () => {
      if (confirm(t(held === "voided" ? `voided-${name}-confirm` : `${name}-confirm`, { amount: money(cents) }))) await call("cash-outs", { body: { through, cents, stall: address, settled, shown } }).finally(draw);
    });
    return h("button.small", { onclick, "data-through": through }, t(`choice-${name}`));
  };
  /** @param {Stall} stall */
  const row = (stall) => [
    stallLink(stall),
    h("bdi", {}, stall.bank),
    money(stall.cents),
    stall.held && [whyHeld(stall), h("div.row.choices", {}, decision(stall, true), stall.held !== "no-bank" && decision(stall, false))],
  ];
  const onclick = attempt(outcome, async () => {
    if (!confirm(t("retire-confirm", { amount: money(next.cents) }))) return;
    await call("cash-outs", { body: next }).finally(draw);
  });
  return [
    table(["name", "bank", "amount#", "status"], owed.map(row)),
    stalls > owed.length && h("p.soft", {}, t("more-stalls", { all: count(stalls) })),
    next.cents > 0 && h("button.main", { onclick, "data-through": next.through }, t("retire", { amount: money(next.cents) })),
  ];
}

/**
 * @param {Batch} batch
 * @param {Element} outcome
 * @param {() => Promise<void>} draw
 */
function batchRow({ number, time, cents, state: name }, outcome, draw) {
  /** @param {boolean} copy */
  const take = (copy) => attempt(outcome, async () => {
    if (copy && name !== "paid" && !confirm(t("copy-confirm", { prefix: `K${number}-` }))) return null;
    if (!copy && !(await call("books")).currency) return note("bad", "warning", t("needs-currency"));
    try {
      await save(`${copy ? "COPY-of-" : ""}bank-${number}.csv`, `cash-outs/${number}/file`, { body: { copy } }).finally(draw);
    } catch (/** @type {any} */ error) {
      if (error.code !== "no-record") throw error;
      return offerAccounts(number, outcome);
    }
    return name === "paid" ? note("care", "warning", t("copy-of-paid")) : note("plain", "sending", t("file-taken"));
  });
  const markPaid = attempt(outcome, async () => {
    if (confirm(t("paid-confirm", { amount: money(cents) }))) await call(`cash-outs/${number}/paid`, { method: "POST" }).finally(draw);
  });
  /** @param {MouseEvent} event The second click of a double click on "File for the bank" lands here. */
  const markPaidOnce = (event) => event.detail < 2 && markPaid(event);
  const actions = h("div.row", {},
    name === "ready" && h("button.small", { onclick: take(false) }, icon("in"), t("take-file")),
    name === "sent" && h("button.small", { onclick: markPaidOnce }, t("mark-paid")),
    ["sent", "paid"].includes(name) && h("button.small", { onclick: take(true) }, t("take-copy")),
  );
  return [`K${number}`, when(time), money(cents), stage(STAGES[name], t(`batch-${name}`)), actions];
}

/**
 * The register's bank accounts for a batch that the books lack, and the button that approves them for a copy.
 * @param {number} number
 * @param {Element} outcome
 */
async function offerAccounts(number, outcome) {
  const { shown, stalls } = await call("cash-outs/check", { body: { copy_of: number } });
  const onclick = attempt(outcome, async () => {
    await call("cash-outs", { body: { copy_of: number, shown } });
    return note("good", "yes", t("copy-approved"));
  });
  return [note("care", "warning", t("problem-no-record")), payeeTable(stalls), h("button", { onclick }, t("approve-copy"))];
}

/**
 * Whom a batch would pay.
 * @param {Stall[]} stalls
 */
export function payeeTable(stalls) {
  /** @param {Stall} stall */
  const row = (stall) => [stallLink(stall), h("bdi", {}, stall.bank), money(stall.cents), stall.held && whyHeld(stall)];
  return table(["name", "bank", "amount#", "status"], stalls.map(row));
}

/** @param {Stall} stall */
function stallLink({ address, name }) {
  return h("a", { href: `#/household/${address}` }, name ? h("bdi", {}, name) : person(address));
}

/** @param {Stall} stall */
function whyHeld({ held, through }) {
  return stage("rejected", t(`held-${held}`, { batch: `K${through}` }));
}
