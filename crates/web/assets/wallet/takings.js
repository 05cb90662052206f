// What customers have paid on each day of a week, by this phone's calendar.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { dayOf, explain, money, t } from "../common/text.js";
import { heading, to } from "./parts.js";
import { oneAtATime } from "./state.js";

/** @typedef {{from: number, sales: number, taken: number, provisional: number, refunds: number, refunded: number}} Period */

const DAYS = 7;
/** No event tells of midnight, or that the history has become complete. */
const RELOAD_MS = 30_000;

/**
 * @param {{weeks?: string}} parameters How many weeks to go back.
 * @param {{watch: (draw: () => void) => void, left: AbortSignal}} screen
 */
export function takings({ weeks }, { watch, left }) {
  const back = Number(weeks) || 0;
  const [warning, list] = [h("div.stack"), h("ul.takings")];
  const load = async () => {
    /** @type {{periods: Period[], incomplete: boolean}} */
    const { periods, incomplete } = await call(`takings?bounds=${midnights(back * DAYS).join()}`);
    show(warning, incomplete && note("care", "warning", t("takings-incomplete")));
    show(list, periods.reverse().map(row));
  };
  const refresh = oneAtATime(load, left, (/** @type {unknown} */ error) => {
    show(warning, note("care", "wait", explain(error)));
    show(list);
  });
  watch(() => refresh());
  const timer = setInterval(refresh, RELOAD_MS);
  left.addEventListener("abort", () => clearInterval(timer));
  return [heading(t("takings")), warning, list, h("a.button", { href: to("takings", { weeks: back + 1 }) }, t("takings-earlier"))];
}

/**
 * The bounds of the week that ended so many days ago, in seconds. A day on which the clocks change has not 24 hours.
 * @param {number} daysAgo
 */
function midnights(daysAgo) {
  const now = new Date();
  const first = now.getDate() - daysAgo - DAYS + 1;
  return Array.from({ length: DAYS + 1 }, (_, day) => new Date(now.getFullYear(), now.getMonth(), first + day).getTime() / 1000);
}

/** @param {Period} period */
function row({ from, sales, taken, provisional, refunds, refunded }) {
  return h("li", {},
    h("h2", {}, dayOf({ time: from })),
    h("p.row", {}, h("b", {}, money(taken)), h("span", {}, t("takings-sales", { count: sales }))),
    provisional > 0 && note("care", "provisional", t("takings-provisional", { amount: money(provisional) })),
    refunds > 0 && note("plain", "out", t("takings-refunds", { count: refunds, amount: money(refunded), left: money(taken - refunded) })),
  );
}
