// A payee says that a lost payment is still owed, though its payer says that it was retried. A person rules on that.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { money, t, when } from "../common/text.js";
import { attempt, card, personLink, table } from "./parts.js";
import { codeField } from "./swap.js";

/**
 * @typedef {{payer: string, payee: string, cents: number, state: string, sales: number, payments: number, proved: boolean,
 *   notes: {request: ?string, time: number, words: string}[]}} Contested
 */

const RECHECK_MS = 2000;

/** @returns {Element} */
export function contests() {
  const [[fields, text], outcome] = [codeField(t("contest-code"), "kestrel-contest"), h("div.stack", { role: "status" })];
  /** @type {(contest: string, found: Contested) => unknown[]} */
  const offer = (contest, found) => {
    const onclick = attempt(outcome, async () => offer(contest, await call("contests", { body: { contest, even_if_unproved: !found.proved } })));
    // A ruling counts only once it is final.
    if (found.state === "signed") setTimeout(() => recheck(contest), RECHECK_MS);
    const ruling = found.state === "discharged" && h(found.proved ? "button.main" : "button", { type: "button", onclick }, t(found.proved ? "call-contests" : "uphold-anyway"));
    return [contestSummary(found), ruling];
  };
  /** @param {string} contest */
  const recheck = async (contest) => {
    const found = await call("contests/check", { body: { contest } }).catch(() => null);
    if (!outcome.isConnected || text.value !== contest) return;
    if (found) show(outcome, offer(contest, found));
    else setTimeout(() => recheck(contest), RECHECK_MS);
  };
  const onsubmit = attempt(outcome, async () => {
    const contest = text.value;
    return offer(contest, await call("contests/check", { body: { contest } }));
  });
  const form = h("form.stack", { onsubmit, oninput: () => show(outcome) }, h("p.soft", {}, t("contests-mean")), fields, h("button", {}, t("contest-read")), outcome);
  return card("contests", t("contests"), form);
}

/**
 * @param {Contested} found
 * @returns {unknown[]}
 */
export function contestSummary({ payer, payee, cents, state, sales, payments, proved, notes }) {
  const rows = notes.map(({ request, time, words }) => [h("span.code", {}, request ?? "–"), when(time), h("bdi", {}, words)]);
  const verdict = proved ? note("good", "yes", t("contest-proved", { sales, payments })) : note("care", "warning", t("contest-unproved", { sales, payments }));
  return [
    table(["write-off-payer", "payee", "amount#"], [[personLink(payer), personLink(payee), money(cents)]]),
    rows.length > 0 && table(["note-request", "note-time", "note-words"], rows),
    state === "discharged" ? verdict : note(state === "signed" ? "care" : "good", state === "signed" ? "wait" : "yes", t(`contest-${state}`)),
  ];
}
