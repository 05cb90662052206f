// The list of programmes, and creating one. Paying only ever chooses from that list.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { calendarDay, count, money, t, when } from "../common/text.js";
import { attempt, card, field, listed, nameOf, table } from "./parts.js";

/** @typedef {{name: ?string, time: ?number, payments: number, cents: number, taken_back: number, due_on: ?string}} Listed A programme or a mint. */

/**
 * @param {HTMLSelectElement} choice Is kept filled with the programmes.
 * @param {(draw: () => unknown) => void} watch
 * @returns {Element}
 */
export function programmesCard(choice, watch) {
  const [list, upgrade, outcome] = [h("div"), h("div"), h("div.stack", { role: "status" })];
  const name = h("input", { required: true });
  /** @type {(value: string, text: string) => Element} */
  const option = (value, text) => h("option", { value }, text);
  const began = h("select", { required: true }, option("", ""), option("after", t("began-after")), option("before", t("began-before")));
  /** @param {Listed} programme */
  const row = (programme) => [[nameOf(programme), programme.due_on && h("div.soft", {}, t("due-on", { day: calendarDay(programme.due_on) }))], programme.time && when(programme.time), count(programme.payments), money(programme.cents), money(programme.taken_back)];

  let lastCall = 0;
  const draw = async () => {
    const thisCall = ++lastCall;
    const answer = /** @type {?{programmes: Listed[], upgraded: boolean}} */ (await listed("programmes"));
    // An earlier answer may lack a programme that has just been created and chosen.
    if (!answer || thisCall !== lastCall) return;
    const { programmes, upgraded } = answer;
    show(list, programmes.length > 0 && table(["programme", "date", "grants#", "amount#", "taken-back#"], programmes.map(row)));
    const chosen = choice.value;
    show(choice, option("", t("choose-programme")), programmes.map((it) => it.name && option(it.name, it.name)));
    choice.value = chosen;
    if (upgraded && !began.parentNode) upgrade.append(field(t("began"), began));
  };
  watch(draw);

  /**
   * @param {{name: string, began_before_upgrade: boolean, even_if_similar?: boolean}} programme
   * @returns {Promise<Element | Element[]>}
   */
  const create = async (programme) => {
    let created;
    try {
      created = await call("programmes", { body: programme });
    } catch (/** @type {any} */ error) {
      if (error.code !== "similar-name") throw error;
      const onclick = attempt(outcome, () => create({ ...programme, even_if_similar: true }));
      return [note("care", "warning", t("problem-similar-name")), h("button", { type: "button", onclick }, t("create-anyway"))];
    }
    choice.append(option(created.name, created.name));
    choice.value = created.name;
    choice.dispatchEvent(new Event("input", { bubbles: true }));
    name.form.reset();
    await draw();
    return note(created.new ? "good" : "care", "yes", t(created.new ? "created" : "created-before"));
  };
  const onsubmit = attempt(outcome, () => create({ name: name.value, began_before_upgrade: began.value !== "after" }));
  const fields = [field(t("new-programme"), name, t("new-programme-means")), upgrade];
  const form = h("form.stack", { onsubmit, oninput: () => show(outcome) }, fields, h("button", {}, t("create")), outcome);
  return card("programmes", t("programmes"), list, form);
}
