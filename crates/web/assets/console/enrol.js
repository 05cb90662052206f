// A kiosk enrols a phone: its key and its household come in, and a voucher goes back.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { count, day, t, when } from "../common/text.js";
import { detailFields } from "./details.js";
import { attempt, card, field, person, save, state, table, today } from "./parts.js";
import { codeField, codeToGive } from "./swap.js";

/** @typedef {{address: string, voucher: string, code: string, new: boolean, twin: ?string, details_ignored: boolean}} Enrolled */
/** @typedef {{enrolled: number, unsent: number, latest: {address: string, time: number}[]}} Desk */
/** @typedef {{desk: Desk, allowance: ?{quota: number, used: number, ends: number}, key: string, closed: boolean}} Enrolments */

const WARN_OF_END_S = 30 * 86_400;

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 */
export function enrol(_parts, watch) {
  const outcome = h("div.stack", { role: "status" });
  const enrolling = card("enrol", t("enrol-title"), h("p", {}, t("enrol-means")), enrolForm(outcome));
  return h("div.pair", {}, enrolling, h("div.screen", {}, outcome, state.node.role === "registrar" && kioskCards(watch)));
}

/** @param {Element} outcome */
function enrolForm(outcome) {
  const [[keyField, key], [fields, read]] = [codeField(t("public-key"), "kestrel-key"), detailFields({})];
  const reason = h("select", {}, ["new", "lost", "restored"].map((value) => h("option", { value }, t(`reason-${value}`))));
  /**
   * The second of two quick clicks shows the first one's answer again, since the key is no longer new by then.
   * @type {?{asked: string, answer: Enrolled}}
   */
  let last = null;
  /** Whether the form still has the details with which a key was enrolled. */
  let isUsed = false;
  key.addEventListener("input", () => {
    if (!isUsed) return;
    const nextKey = key.value;
    form.reset();
    key.value = nextKey;
  });
  const oninput = () => {
    last = null;
    fields.hidden = fields.disabled = reason.value === "restored";
    show(outcome);
  };
  const next = () => {
    form.reset();
    oninput();
    form.scrollIntoView();
  };
  const onsubmit = attempt(outcome, async () => {
    const [asked, household] = [key.value, fields.disabled ? null : { ...read(), lost_phone: reason.value === "lost" }];
    if (last?.asked !== asked) last = { asked, answer: await call("enrolments", { body: { key: asked, household } }) };
    isUsed = key.value === asked;
    setTimeout(() => outcome.scrollIntoView({ block: "nearest" }));
    return key.value === asked && voucher(last.answer, reason.value, next);
  });
  const form = h("form.stack", { onsubmit, oninput, onreset: () => (isUsed = false) }, keyField, field(t("reason"), reason), fields, h("button.main", {}, t("enrol")));
  return form;
}

/**
 * @param {Enrolled} enrolled
 * @param {string} reason
 * @param {() => void} next
 */
function voucher({ address, voucher, code, new: isNew, twin, details_ignored: areIgnored }, reason, next) {
  return card(
    "voucher",
    t("voucher-title"),
    isNew ? note("good", "yes", t("enrolled")) : note("care", "warning", t("enrolled-before")),
    reason !== "restored" && !isNew && note("care", "warning", t(areIgnored ? "details-ignored" : "details-maybe-ignored")),
    reason === "lost" ? note("care", "phone", t("enrolled-for-lost")) : twin && note("care", "warning", t("enrolled-twin")),
    reason === "restored" && isNew && note("care", "warning", t("enrolled-unknown")),
    person(address),
    codeToGive(t("voucher"), voucher, "voucher.txt", code),
    h("button", { onclick: next }, t("next-person")),
  );
}

/** @param {(draw: () => unknown) => void} watch */
function kioskCards(watch) {
  const [summary, terms, renewal, outcome] = [h("div.stack"), h("div.stack"), h("div.stack"), h("div.stack", { role: "status" })];
  watch(async () => {
    const { desk, allowance, key, closed } = /** @type {Enrolments} */ (await call("enrolments"));
    show(
      summary,
      desk.unsent > 0 ? note("care", "sending", t("list-unsent", { count: count(desk.unsent) })) : h("p.soft", {}, t("list-sent")),
      desk.latest.length > 0 && table(["account", "date"], desk.latest.map(({ address, time }) => [person(address), when(time)])),
    );
    if (closed) show(terms, note("bad", "warning", t("problem-kiosk-closed")));
    else show(terms, allowance ? allowanceNote(allowance) : h("p.soft", {}, t("terms-none")));
    if (!renewal.firstChild) show(renewal, renewalForm(key));
  });
  const onclick = attempt(outcome, async () => {
    await save(`households-${state.node.address.slice(4, 12)}-${today()}.kestrel`, "enrolments/list", { method: "POST" });
    return note("good", "yes", t("list-saved"));
  });
  return [
    card("list", t("list-title"), h("p.soft", {}, t("list-means")), summary, h("button", { onclick }, icon("in"), t("list-save")), outcome),
    card("terms", t("terms-title"), terms, h("details", {}, h("summary", {}, t("renew-title")), renewal)),
  ];
}

/** @param {{quota: number, used: number, ends: number}} allowance */
function allowanceNote({ quota, used, ends }) {
  const isRunningOut = used >= 0.9 * quota || ends - state.node.now < WARN_OF_END_S;
  return note(isRunningOut ? "care" : "plain", isRunningOut ? "warning" : "yes", t("terms", { used: count(used), quota: count(quota), ends: day(ends) }));
}

/** @param {string} key */
function renewalForm(key) {
  const [[answerField, answer], outcome] = [codeField(t("renew-answer"), "kestrel-kiosk"), h("div.stack", { role: "status" })];
  const onsubmit = attempt(outcome, async () => {
    await call("enrolments/certificate", { method: "PUT", body: { certificate: answer.value } });
    return note("good", "yes", t("renewed"));
  });
  return h("form.stack", { onsubmit }, codeToGive(t("renew-key"), key, "kiosk-key.txt"), answerField, h("button", {}, t("renew")), outcome);
}
