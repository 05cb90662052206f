// The agency's notice to every phone: the one in force, and the form for the next.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { noticeLines } from "../common/notice.js";
import { count, money, t, toCents, when } from "../common/text.js";
import { attempt, card, field, listed, state } from "./parts.js";

/** @typedef {import("../common/notice.js").Notice & {time: number}} Notice */

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 */
export function notice(_parts, watch) {
  const [present, next] = [h("div.stack"), h("div.stack")];
  const isAgency = state.node.role === "agency";
  watch(async () => {
    const { notice: held, peers } = await call("notice");
    show(present, held ? facts(held, peers) : h("p.soft", {}, t("no-notice")));
    if (!isAgency || next.firstChild) return;
    // The form starts from the present notice, which an old disk may lack until the node has caught up.
    const [latest, books] = /** @type {[?{notice: ?Notice}, {currency: string}]} */ (await Promise.all([listed("notice?to_change=true"), call("books")]));
    if (latest && !next.firstChild) next.append(form(latest.notice, books.currency));
  });
  return [card("present-notice", t("present-notice"), present), isAgency && card("next-notice", t("next-notice"), h("p.soft", {}, t("next-notice-means")), next)];
}

/**
 * @param {Notice} held
 * @param {number} peers
 */
function facts(held, peers) {
  const rows = [["currency", held.currency], ["time_zone", held.time_zone], ["first_limit", held.first_limit === null ? "" : money(held.first_limit)]];
  return [
    h("dl", {}, rows.map(([name, value]) => value && [h("dt", {}, t(`field-${name}`)), h("dd", {}, h("bdi", {}, value))])),
    noticeLines(held),
    h("p.soft", {}, t("notice-spread", { time: when(held.time), peers: count(peers) })),
  ];
}

/**
 * What the form's fields say of a notice.
 * @param {?Notice} held
 * @param {string} inBooks The currency in the books, or nothing.
 * @returns {Record<string, string>}
 */
function valuesOf(held, inBooks) {
  const limit = held?.first_limit ?? null;
  return {
    currency: inBooks || held?.currency || "",
    time_zone: held?.time_zone ?? Intl.DateTimeFormat().resolvedOptions().timeZone,
    first_limit: limit === null ? "" : money(limit),
    last_selling_day: held?.last_selling_day ?? "",
    last_cash_out_day: held?.last_cash_out_day ?? "",
    text: held?.text ?? "",
  };
}

/**
 * @param {?Notice} held
 * @param {string} inBooks The currency in the books, or nothing.
 * @returns {Element}
 */
function form(held, inBooks) {
  let before = valuesOf(held, inBooks);
  const inputs = {
    currency: h("input", { value: before.currency, maxlength: 3, dir: "ltr", required: true }),
    time_zone: h("input", { value: before.time_zone, dir: "ltr", required: true }),
    first_limit: h("input", { value: before.first_limit, inputmode: "decimal", dir: "ltr" }),
    last_selling_day: h("input", { type: "date", value: before.last_selling_day }),
    last_cash_out_day: h("input", { type: "date", value: before.last_cash_out_day }),
    text: h("textarea", { rows: 4, dir: "auto" }, before.text),
  };
  const outcome = h("div.stack", { role: "status" });
  const onsubmit = attempt(outcome, async () => {
    // Another officer may have sent a notice since. The fields that have not been edited here follow that one.
    const { notice: latest, shown } = await call("notice?to_change=true");
    const present = valuesOf(latest, inBooks);
    let bothHaveChanged = false;
    for (const [name, input] of Object.entries(inputs)) {
      if (input.value === before[name]) input.value = present[name];
      else if (present[name] !== before[name] && present[name] !== input.value) bothHaveChanged = true;
    }
    before = present;
    const overtaken = note("bad", "warning", t("notice-overtaken"));
    if (bothHaveChanged) return overtaken;
    const typed = Object.fromEntries(Object.entries(inputs).map(([name, input]) => [name, input.value.trim()]).filter(([, value]) => value));
    const cents = typed.first_limit && toCents(typed.first_limit);
    if (cents === null) return note("bad", "warning", t("problem-bad-amount"));
    if (!confirm(t("notice-confirm"))) return null;
    try {
      /** @param {boolean} evenIfPaidAhead */
      const send = (evenIfPaidAhead) => call("notice", { method: "PUT", body: { ...typed, first_limit: cents, even_if_paid_ahead: evenIfPaidAhead }, headers: { "Kestrel-Shown": shown } });
      const signed = await send(false).catch((error) => {
        if (error.code !== "paid-ahead" || !confirm(t("notice-paid-ahead"))) throw error;
        return send(true);
      });
      before = valuesOf(signed.notice, inBooks);
    } catch (error) {
      if (/** @type {{code?: string}} */ (error).code === "notice-changed") return overtaken;
      throw error;
    }
    // The node has tidied what was sent. A field that has been edited again meanwhile stays as it is.
    for (const [name, input] of Object.entries(inputs)) {
      if (input.value.trim() === (typed[name] ?? "")) input.value = before[name];
    }
    return note("good", "yes", t("notice-signed"));
  });
  const fields = Object.entries(inputs).map(([name, input]) => field(t(`field-${name}`), input, t(`notice-hint-${name}`)));
  return h("form.stack", { onsubmit, oninput: () => show(outcome) }, fields, h("button.main", {}, t("notice-send")), outcome);
}
