// What the agency has told every phone.

import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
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

/**
 * A warning once the last day for selling is over. It comes even while the screen stays open.
 * @param {(draw: () => void) => void} watch
 * @param {"seller" | "buyer"} reader
 * @returns {Element}
 */
export function sellingEnded(watch, reader) {
  const place = h("div.stack.selling-ended", { "aria-live": "polite", hidden: true });
  watch(() => {
    place.hidden = !held()?.selling_has_ended;
    show(place, !place.hidden && note("bad", "no", t(`selling-ended-${reader}`)));
  });
  return place;
}

export function cashOutDeadline() {
  const notice = held();
  return notice && lastCashOutDay(notice);
}
