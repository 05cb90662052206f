// The agency's notice in words, as a phone and a console show it.

import { h } from "./dom.js";
import { note } from "./icons.js";
import { calendarDay, t } from "./text.js";

/**
 * @typedef {object} Notice
 * @property {string} currency
 * @property {?number} first_limit
 * @property {string} time_zone
 * @property {?string} last_selling_day
 * @property {boolean} selling_has_ended
 * @property {?string} last_cash_out_day
 * @property {boolean} cashing_out_has_ended
 * @property {?string} text
 */

/** @param {Notice} notice */
export function lastCashOutDay({ last_cash_out_day: day, cashing_out_has_ended: isOver }) {
  return day && note(isOver ? "bad" : "care", isOver ? "no" : "wait", t(isOver ? "cash-out-ended" : "cash-out-ends", { day: calendarDay(day) }));
}

/**
 * Its text and its last days. The list is empty if it has none.
 * @param {Notice} notice
 */
export function noticeLines(notice) {
  const { text, last_selling_day: day, selling_has_ended: isOver } = notice;
  const selling = day && note(isOver ? "bad" : "care", isOver ? "no" : "wait", t(isOver ? "selling-ended" : "selling-ends", { day: calendarDay(day) }));
  return [selling, lastCashOutDay(notice), ...(text ?? "").split("\n").map((line) => line && h("p", { dir: "auto" }, line))].filter(Boolean);
}
