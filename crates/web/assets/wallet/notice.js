// What the agency has told every phone.

import { h, show } from "../common/dom.js";
import { lastCashOutDay, noticeLines } from "../common/notice.js";
import { t } from "../common/text.js";
import { state } from "./state.js";

/** @returns {?import("../common/notice.js").Notice} */
const held = () => /** @type {any} */ (state.wallet)?.notice;

/**
 * @param {(draw: () => void) => void} watch
 * @returns {Element}
 */
export function noticeCard(watch) {
  const card = h("section.stack.agency-notice");
  watch(() => {
    const notice = held();
    const lines = notice ? noticeLines(notice) : [];
    card.hidden = lines.length === 0;
    show(card, h("h2", {}, t("agency-notice")), lines);
  });
  return card;
}

export function cashOutDeadline() {
  const notice = held();
  return notice && lastCashOutDay(notice);
}
