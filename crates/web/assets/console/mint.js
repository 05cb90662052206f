// The agency's reserve: minting, and the list of past mints.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { money, t, toCents, when } from "../common/text.js";
import { attempt, card, field, listed, nameOf, state, table } from "./parts.js";

/**
 * @param {(draw: () => unknown) => void} watch
 * @returns {Element}
 */
export function mintCard(watch) {
  const [reserve, past] = [h("output.reserve"), h("div.mints")];
  /** @param {import("./programmes.js").Listed} mint */
  const row = (mint) => [nameOf(mint), mint.time && when(mint.time), money(mint.cents)];
  watch(async () => {
    show(reserve, state.node.money && money(state.node.money.reserve));
    const answer = /** @type {?{mints: import("./programmes.js").Listed[]}} */ (await listed("mints"));
    if (answer) show(past, answer.mints.length > 0 && table(["mint", "date", "amount#"], answer.mints.map(row)));
  });
  return card("mint", t("reserve"), reserve, mintForm(), past);
}

/** @returns {Element} */
function mintForm() {
  const [amount, name] = [h("input", { inputmode: "decimal", placeholder: "0.00", dir: "ltr", required: true }), h("input", { required: true })];
  const outcome = h("div.stack", { role: "alert" });
  /**
   * @param {{name: string, amount: number, even_if_doubtful?: boolean}} order
   * @returns {Promise<Element | Element[]>}
   */
  const mint = async (order) => {
    try {
      return mintedNote(await call("mints", { body: order }), order.amount);
    } catch (/** @type {any} */ error) {
      return offerAnyway(error, attempt(outcome, () => mint({ ...order, even_if_doubtful: true })));
    }
  };
  const onsubmit = attempt(outcome, () => {
    const cents = toCents(amount.value);
    if (!cents) return note("bad", "warning", t("problem-bad-amount"));
    if (!confirm(t("mint-confirm", { amount: money(cents) }))) return null;
    return mint({ name: name.value, amount: cents });
  });
  const fields = [field(t("mint-amount"), amount), field(t("mint-name"), name, t("mint-name-means"))];
  return h("form.stack", { onsubmit, oninput: () => show(outcome) }, fields, h("button", {}, t("mint")), outcome);
}

/**
 * @param {{new: boolean, saved: boolean}} minted
 * @param {number} cents
 */
export function mintedNote(minted, cents) {
  const done = t(minted.new ? "minted" : "minted-before", { amount: money(cents) });
  if (!minted.saved) return note("care", "warning", `${done} ${t("mint-unsaved")}`);
  return note(minted.new ? "good" : "care", "yes", done);
}

/**
 * Asks whether a mint that may be an earlier one is new money. It throws any other error again.
 * @param {{code: string}} error
 * @param {(event: Event) => unknown} onclick
 */
export function offerAnyway(error, onclick) {
  if (!["similar-name", "doubtful"].includes(error.code)) throw error;
  return [note("care", "warning", t(`problem-${error.code}`)), h("button", { type: "button", onclick }, t("mint-anyway"))];
}
