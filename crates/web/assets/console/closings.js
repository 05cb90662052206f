// Closing an account, and the list of closings.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { money, t } from "../common/text.js";
import { describe } from "./names.js";
import { grantsNotDue } from "./paid-ahead.js";
import { attempt, card, field, listed, personLink, state, table } from "./parts.js";
import { returnsCard } from "./returns.js";

/** @typedef {{account: string, heir: string, state: string, forwarded: number}} Closing */

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 * @returns {Element[]}
 */
export function closings(_parts, watch) {
  const list = h("div.stack");
  /** @param {Closing} closing */
  const row = (closing) => [personLink(closing.account), personLink(closing.heir), t(`closing-${closing.state}`), money(closing.forwarded)];
  watch(async () => {
    const answer = /** @type {?{closings: Closing[]}} */ (await listed("closings"));
    if (!answer) return;
    const rows = answer.closings.map(row);
    show(list, rows.length ? table(["account", "heir", "verdict", "forwarded#"], rows) : h("p.soft", {}, t("no-closings")));
  });
  return [card("close", t("close-title"), closeForm()), card("closings", t("closings"), list), returnsCard(watch)];
}

/**
 * Asks whether to close an account, and if so orders that.
 * @param {string} account
 * @param {string} heir
 * @param {boolean} [sameHousehold]
 * @param {boolean} [reportedLost]
 * @returns {Promise<?Element>}
 */
export async function close(account, heir, sameHousehold, reportedLost) {
  const [whose, whoseHeir] = await describe([account, heir]);
  const question = t("close-confirm", { account: whose, heir: heir === state.node.agency ? t("agency") : whoseHeir });
  if (!confirm([question, ...(await grantsNotDue(account))].join("\n\n"))) return null;
  return closingNote(await call("closings", { body: { account, heir, same_household: sameHousehold, reported_lost: reportedLost } }));
}

/**
 * A warning, until the account is closed.
 * @param {{state: string}} closing
 * @returns {Element}
 */
export function closingNote(closing) {
  return closing.state === "closed" ? note("good", "yes", t("closing-closed")) : note("care", "wait", t(`closing-${closing.state}`));
}

/**
 * The fields that name an heir, and what closes an account to it.
 * @returns {[Element[], (account: string) => Promise<?Element>]}
 */
export function heirFields() {
  const heir = h("input.code", { name: "heir", dir: "ltr", placeholder: "kes1…", required: true });
  const options = ["same", "other"].map((value) => h("option", { value }, t(`heir-${value}`)));
  const whose = h("select", { required: true }, h("option", { value: "" }), options);
  const fields = [field(t("close-heir"), heir, t("close-heir-means")), field(t("heir-whose"), whose, t("heir-whose-means"))];
  // Without such a report, closing an unused account to the agency is a recall, which a thief ends by using the phone.
  const isLost = () => heir.value.trim() === state.node.agency && confirm(t("close-is-lost"));
  return [fields, (account) => close(account, heir.value, whose.value === "same", isLost())];
}

/** @returns {Element} */
function closeForm() {
  const account = h("input.code", { name: "account", dir: "ltr", placeholder: "kes1…", required: true });
  const [[fields, closeToHeir], outcome] = [heirFields(), h("div.stack", { role: "alert" })];
  const onsubmit = attempt(outcome, () => closeToHeir(account.value));
  return h("form.stack", { onsubmit, oninput: () => show(outcome) }, h("p.soft", {}, t("close-means")), field(t("close-account"), account), fields, h("button", {}, t("close")), outcome);
}
