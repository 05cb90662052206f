// The losses from before an upgrade, and saying which are still owed.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { money, t, toCents } from "../common/text.js";
import { attempt, card, personLink, table } from "./parts.js";

/** @typedef {{send: string, payee: string, lost: number, written_off: number, undecided: boolean, granted_since: number}} Loss */

const RETRY_MS = 3000;

/** @type {(loss: Loss) => string[]} */
const unrepaid = ({ undecided, written_off: cents }) => (undecided ? [cents, 0] : [0, cents]).map(money);

/** @returns {Promise<unknown>} For the first screen, a link to any losses that await a decision. */
export async function undecidedNotice() {
  const losses = /** @type {Loss[]} */ ((await call("write-off").catch(() => null))?.losses ?? []).filter((loss) => loss.undecided);
  const amount = money(losses.reduce((sum, loss) => sum + loss.written_off, 0));
  return losses.length > 0 && h("a.plain", { href: "#/compensation" }, note("care", "warning", t("notice-undecided", { count: losses.length, amount })));
}

/** @returns {Element} It stays hidden unless there are such losses. */
export function writeOff() {
  const [place, outcome] = [h("div", { hidden: true }), h("div.stack", { role: "status" })];
  /** @param {?{losses: Loss[]}} answer */
  const draw = (answer) => {
    if (!answer || (place.hidden && !answer.losses.length)) return;
    const inputs = answer.losses.map(() => h("input", { inputmode: "decimal", dir: "ltr", "aria-label": t("column-still-owed") }));
    const onsubmit = attempt(outcome, async () => {
      const typed = answer.losses.map(({ send }, index) => [send, inputs[index].value.trim()]).filter(([, text]) => text);
      if (!typed.length || typed.some(([, text]) => text !== "0" && !toCents(text))) return note("bad", "warning", t("problem-bad-amount"));
      draw(await call("write-off", { body: { still_owed: typed.map(([send, text]) => `${send}=${toCents(text) || 0}`) } }));
      return note("good", "yes", t("reinstated"));
    });
    const rows = answer.losses.map((loss, index) => [personLink(loss.send.split(".")[0]), personLink(loss.payee), money(loss.lost), ...unrepaid(loss), money(loss.granted_since), inputs[index]]);
    const onclick = attempt(outcome, async () => {
      // A typed amount would be taken for made good.
      if (inputs.some((input) => input.value.trim())) return note("care", "warning", t("decide-typed-first"));
      draw(await call("write-off", { body: { rest_made_good: true } }));
      return note("good", "yes", t("rest-written-off"));
    });
    const rest = answer.losses.some((loss) => loss.undecided) && h("button", { type: "button", onclick }, t("rest-made-good"));
    const columns = ["write-off-payer", "payee", "write-off-lost#", "undecided#", "written-off#", "granted-since#", "still-owed"];
    const form = h("form.stack", { onsubmit }, h("p.soft", {}, t("write-off-means")), table(columns, rows), h("button", {}, t("call-write-off")), rest);
    show(place, card("write-off", t("write-off"), form, outcome));
    place.hidden = false;
  };
  // It is drawn once, so that typed amounts stay. The list of debtors says so if the node cannot answer yet.
  const load = () => call("write-off").then(draw, () => setTimeout(() => place.isConnected && load(), RETRY_MS));
  load();
  return place;
}
