// The losses that an upgrade has written off, and making one a debt again.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { money, t, toCents } from "../common/text.js";
import { attempt, card, person, table } from "./parts.js";

/** @typedef {{send: string, payee: string, lost: number, written_off: number, granted_since: number}} Loss */

const RETRY_MS = 3000;

/** @returns {Element} It stays hidden unless something is written off. */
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
    const rows = answer.losses.map((loss, index) => [person(loss.send.split(".")[0]), person(loss.payee), ...[loss.lost, loss.written_off, loss.granted_since].map(money), inputs[index]]);
    const columns = ["write-off-payer", "payee", "write-off-lost#", "written-off#", "granted-since#", "still-owed"];
    const form = h("form.stack", { onsubmit }, h("p.soft", {}, t("write-off-means")), table(columns, rows), h("button", {}, t("call-write-off")));
    show(place, card("write-off", t("write-off"), form, outcome));
    place.hidden = false;
  };
  // It is drawn once, so that typed amounts stay. The list of debtors says so if the node cannot answer yet.
  const load = () => call("write-off").then(draw, () => setTimeout(() => place.isConnected && load(), RETRY_MS));
  load();
  return place;
}
