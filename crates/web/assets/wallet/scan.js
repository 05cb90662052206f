// Reading QR codes: a request, or with no radio a payment, its receipt, and the two codes by which a phone catches up.

import { Problem, call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { qrCode, scanner } from "../common/qr.js";
import { explain, t } from "../common/text.js";
import { heading, to } from "./parts.js";
import { takeRequest } from "./pay.js";

/** @typedef {{left: AbortSignal}} Screen */
/** @typedef {{key?: string, amount?: string, id?: string}} Origin The till, or the payment, that the owner has come from. */

// The node takes no more frames than twice those of the largest code.
const MOST_FRAMES = 960;

/** @type {(origin: Origin) => string} */
const backTo = ({ key, amount, id }) => (key ? to("till", { amount, key }) : id ? to("payment", { id }) : to(""));

/**
 * With `only`, it takes no request: a customer's code must not take a stallholder from her till to a screen that pays.
 * @param {Origin & {only?: string}} parameters
 * @param {Screen} screen
 */
export function scan({ only, ...origin }, { left }) {
  const [complaint, progress] = [h("div.stack", { role: "alert" }), h("div.stack")];
  /** @param {unknown} error */
  const complain = (error) => show(complaint, note("bad", "warning", explain(error)));
  /** @type {string[]} */
  let frames = [];
  /** @param {string} text */
  const take = async (text) => {
    if (!only && !/^ur:/i.test(text)) return takeRequest(text);
    frames = [...frames.filter((frame) => frame !== text), text].slice(-MOST_FRAMES);
    const scanned = await call("codes", { body: { frames } }).catch((error) => {
      if (error instanceof Problem) frames.pop();
      show(progress);
      throw error;
    });
    if (left.aborted) return;
    if (scanned.kind === "partly") return show(progress, h("label", {}, t("code-reading"), h("progress", { max: scanned.of, value: scanned.read })));
    // The first screen would otherwise look as it did before the scan.
    if (scanned.kind === "answer" && !origin.key && !origin.id) sessionStorage.setItem("news", "code-answer-read");
    if (!scanned.reply?.length && !scanned.was_known) return location.replace(backTo({ ...origin, id: scanned.id ?? origin.id }));
    sessionStorage.setItem("reply", JSON.stringify(scanned));
    location.replace(to("reply", origin));
  };
  return [heading(t("scan"), only ? backTo(origin) : to("pay")), complaint, progress, scanner({ left, take, complain })];
}

/**
 * The code that answers the one just scanned, if any, and the warning of an old one. It gives no advice, which only the till and the history do.
 * @param {Origin} origin
 * @param {Screen} screen
 */
export function reply(origin, { left }) {
  const scanned = JSON.parse(sessionStorage.getItem("reply") ?? "null");
  if (!scanned) return location.replace(backTo(origin));
  const what = scanned.kind === "payment" ? "receipt" : "answer";
  const onward = { ...origin, id: scanned.id ?? origin.id };
  const hasCode = scanned.reply.length > 0;
  return [
    heading(t(hasCode ? `code-${what}` : "payment"), backTo(origin)),
    scanned.was_known && note("care", "warning", t("code-known")),
    hasCode && [qrCode(scanned.reply, left), h("p", {}, t(`code-${what}-means`))],
    scanned.asks && [h("p", {}, t("code-asks")), h("a.button.main", { href: to("scan", { only: 1, ...onward }) }, icon("scan"), t("code-question-next"))],
    h(scanned.asks ? "button" : "button.main", { onclick: () => location.replace(backTo(onward)) }, t("next")),
  ];
}

/**
 * A payment for its payee to scan, or without an `id` the question by which this phone catches up.
 * @param {Origin} origin
 * @param {Screen} screen
 */
export function code(origin, { left }) {
  const { id } = origin;
  const [what, path] = id ? ["payment", `history/${encodeURIComponent(id)}/code`] : ["question", "wallet/code"];
  const place = h("div.stack");
  const next = h("a.button.main", { href: to("scan", { only: 1, ...origin }) }, icon("scan"), t(`code-${what}-next`));
  call(path).then(
    ({ frames }) => show(place, qrCode(frames, left), h("p", {}, t(`code-${what}-means`)), next),
    (error) => show(place, note("bad", "warning", explain(error))),
  );
  return [heading(t(`code-${what}`), backTo(origin)), place];
}
