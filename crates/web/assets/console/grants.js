// The agency pays a file of grants: a dry run first, and then a progress bar.

import { request } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { calendarDay, count, money, t, toCents } from "../common/text.js";
import { mintCard } from "./mint.js";
import { attempt, card, explain, failure, field, personLink, table, tile } from "./parts.js";
import { placeList } from "./places.js";
import { programmesCard } from "./programmes.js";

const MOST_FAULTS = 200;
const FAULT_COLUMNS = ["line#", "fault", "payee"];
const HELD_BACK = ["paid-before", "paid-before-upgrade", "paid-other-account", "heir-listed", "paid-twin", "lost-records", "closed-to-agency", "closing-waits", "closing-lapsed", "reported-lost", "paid-by-kiosk", "unusual-amount", "repeat"];

/**
 * What is checked and then paid, whatever happens to the form or the file in between.
 * @typedef {{programme: string, body: Uint8Array, confirmed: number[], dueOn: string, isCurrent: () => boolean, isNew?: boolean}} Round
 */

export function grants(_, watch) {
  const programme = h("select", { required: true });
  const paying = card("grants", t("pay-grants"), grantsForm(programme));
  return h("div.pair", {}, paying, h("div.screen", {}, programmesCard(programme, watch), mintCard(watch)));
}

/** @param {HTMLSelectElement} programme */
function grantsForm(programme) {
  const file = h("input", { type: "file", accept: ".csv,.tsv,.txt,text/csv", required: true });
  const source = h("select", {}, ["file", "register"].map((value) => h("option", { value }, t(`source-${value}`))));
  const [each, perMember] = [0, 1].map(() => h("input", { inputmode: "decimal", placeholder: "0.00", dir: "ltr" }));
  const place = h("input", { dir: "auto" });
  const dueOn = h("input", { type: "date" });
  const fromFile = h("fieldset", {}, field(t("file"), file, t("file-means")));
  const fromRegister = h("fieldset.fields", { hidden: true }, field(t("each"), each), field(t("per-member"), perMember), field(t("only-place"), place));
  const outcome = h("div.stack", { role: "status" });
  const places = h("div.stack.places");
  let edits = 0;
  const oninput = () => {
    edits++;
    show(places);
    fromRegister.hidden = source.value === "file";
    fromFile.hidden = fromFile.disabled = !fromRegister.hidden;
    show(outcome);
  };
  const onsubmit = attempt(outcome, async () => {
    show(outcome, h("progress"));
    const editsThen = edits;
    const terms = { programme: programme.value, dueOn: dueOn.value, isCurrent: () => edits === editsThen };
    let body;
    if (source.value === "register") {
      const cents = [each, perMember].map((input) => toCents(input.value || "0"));
      if (cents.includes(null) || !cents.some(Boolean)) return note("bad", "warning", t("problem-bad-amount"));
      const covered = await placeList(place.value);
      if (!terms.isCurrent()) return null;
      show(places, covered);
      body = await (await request(`export/grants.csv?${new URLSearchParams({ each: cents[0], per_member: cents[1], place: place.value })}`)).arrayBuffer();
    } else {
      // A browser does not read a file that has changed since it was chosen.
      body = await file.files[0].arrayBuffer().catch(() => null);
    }
    if (body) return dryRun({ ...terms, body: new Uint8Array(body), confirmed: [] }, outcome);
    file.value = "";
    return note("care", "warning", t("file-changed"));
  });
  const fields = [field(t("programme"), programme, t("programme-means")), field(t("source"), source), fromFile, fromRegister, field(t("field-due_on"), dueOn, t("due-on-means"))];
  return [h("form.stack", { onsubmit, oninput }, fields, h("button", {}, t("check"))), places, outcome];
}

/**
 * @param {Round} round
 * @param {Element} outcome Where the result is shown. Confirming rows replaces it.
 */
async function dryRun(round, outcome) {
  const { programme, body, confirmed } = round;
  const terms = new URLSearchParams({ programme, confirm: confirmed.join(",") });
  if (round.dueOn) terms.set("due_on", round.dueOn);
  if (round.isNew) terms.set("even_if_repeated", "true");
  const plan = await (await request(`grants/check?${terms}`, { body })).json();
  if (!round.isCurrent()) return null;
  const { due, paid, reserve, faults } = plan;

  const progress = h("div.stack");
  const onclick = ({ currentTarget }) => {
    currentTarget.remove();
    pay(() => request(`grants?${terms}&skip_faults=${faults.length > 0}`, { body, headers: { "Kestrel-Shown": plan.shown } }), progress);
  };
  const verdict = () => {
    if (due.cents > reserve) return note("bad", "warning", t("short", { amount: money(due.cents - reserve) }));
    if (due.grants) return h("button.main", { onclick }, t(faults.length ? "pay-sound" : "pay-all", { amount: money(due.cents) }));
    if (faults.length) return note("bad", "warning", t("nothing-payable"));
    return paid.grants ? note("good", "yes", t("nothing-due")) : note("care", "warning", t("nothing-due"));
  };
  return [
    h("p.round", {}, t("round-of", { programme })),
    h("div.tiles", {}, tile("unclaimed", "due", count(due.grants), money(due.cents)), tile("settled", "paid-before", count(paid.grants), money(paid.cents)), tile("faults", "faults", count(faults.length), t("faults-means"))),
    summary(plan),
    plan.warnings.some(({ code }) => code === "repeat") && h("button", { onclick: attempt(outcome, () => dryRun({ ...round, isNew: true }, outcome)) }, t("new-round")),
    faults.length > 0 && faultList(faults, round, outcome),
    verdict(),
    progress,
  ];
}

/**
 * How the file was read, and what looks like a mistake.
 * @param {{columns: ?object, amounts: ?object, warnings: object[], strangers: number, due_on: ?string, paid_due_on?: string[], confirmed: {line: number, address: string, cents: number, overrides: BadRow[]}[]}} plan
 */
export function summary({ columns, amounts, warnings, strangers, confirmed, due_on: dueOn, paid_due_on: paidDueOn = [] }) {
  const warning = ({ code, rows, lines, column }) => {
    const where = lines.join(", ") + (rows > lines.length ? `… (${count(rows)})` : "");
    return note("care", "warning", t(`warning-${code}`, { lines: where, column: column ?? "" }));
  };
  return [
    columns && h("p.soft", {}, t(columns.in_cents ? "read-cents" : "read-units", { address: columns.address, amount: columns.amount })),
    amounts && h("p.soft", {}, t("spread", { smallest: money(amounts.smallest), median: money(amounts.median), largest: money(amounts.largest) })),
    dueOn && note("care", "wait", t("round-paid-ahead", { day: calendarDay(dueOn) })),
    paidDueOn.map((day) => note("plain", "wait", t("round-keeps-its-day", { day: calendarDay(day) }))),
    warnings.map(warning),
    strangers > 0 && note("care", "warning", t("warning-strangers", { count: count(strangers) })),
    confirmed.length > 0 && h("div.stack.confirmed", {},
      note("care", "warning", t("warning-confirmed", { count: count(confirmed.length) })),
      table(["line#", "payee", "amount#", "overrides"], confirmed.slice(0, MOST_FAULTS).map(({ line, address, cents, overrides }) => [count(line), personLink(address), money(cents), overrides.map((fault) => h("div", {}, reason(fault)))])),
    ),
  ];
}

/** @typedef {{line: number, address: ?string, code: string, first_line: ?number, paid: ?number, also: BadRow[]}} BadRow */

/** @param {BadRow} fault */
const reason = ({ code, first_line, paid }) => t(`fault-${code}`, { line: first_line ?? 0, amount: money(paid ?? 0) });

/** @type {(fault: BadRow, box?: unknown) => unknown[]} */
const faultRow = (fault, box) => [count(fault.line), [reason(fault), fault.also.map((other) => h("div", {}, reason(other))), box], fault.address && personLink(fault.address)];

/**
 * The rows that would be left out, for an approver, who cannot tick them.
 * @param {BadRow[]} faults
 */
export function leftOutList(faults) {
  return faults.length > 0 && [table(FAULT_COLUMNS, faults.slice(0, MOST_FAULTS).map((fault) => faultRow(fault))), faults.length > MOST_FAULTS && h("p.soft", {}, t("more-faults"))];
}

/**
 * A row that is held back has a box to tick. There is none that ticks them all, since that would pay a round twice.
 * @param {BadRow[]} faults
 * @param {Round} round
 * @param {Element} outcome
 */
function faultList(faults, round, outcome) {
  const row = (fault) => faultRow(fault, HELD_BACK.includes(fault.code) && h("label.row", {}, h("input", { type: "checkbox", name: "line", value: fault.line }), t("confirm-row")));
  const shown = faults.slice(0, MOST_FAULTS);
  const onsubmit = attempt(outcome, () => {
    const ticked = new FormData(form).getAll("line").map(Number);
    return dryRun({ ...round, confirmed: [...round.confirmed, ...ticked] }, outcome);
  });
  const form = h(
    "form.stack",
    { onsubmit },
    table(FAULT_COLUMNS, shown.map(row)),
    faults.length > MOST_FAULTS && h("p.soft", {}, t("more-faults")),
    shown.some(({ code }) => HELD_BACK.includes(code)) && h("button", {}, t("confirm-rows")),
  );
  return form;
}

/**
 * @param {{due?: number, signed: number, unsaved: number}} progress
 * @returns {Element[]}
 */
export function progressBars({ due, signed, unsaved }) {
  const bar = (name, value) => field(t(`progress-${name}`, { done: value, due }), h("progress", { value, max: due }));
  return [bar("signed", signed), bar("saved", Math.max(0, signed - unsaved))];
}

/**
 * Shows the lines of an answer as they come.
 * @param {Response} response
 * @param {Element} outcome
 * @param {string} ifCutOff The name of the text to show if they end early.
 */
export async function follow(response, outcome, ifCutOff) {
  let last = {};
  try {
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = "", read; !(read = await reader.read()).done; ) {
      const lines = (rest + read.value).split("\n");
      rest = lines.pop();
      if (!lines.length) continue;
      last = JSON.parse(lines.at(-1));
      if (last.due !== undefined) show(outcome, progressBars(last));
    }
  } catch {
    // The last line says how far it has got.
  }
  if (last.done && last.held) return outcome.append(note("care", "warning", t("left-out-meanwhile", { count: count(last.held) })));
  if (last.done) return outcome.append(note("good", "yes", t("all-paid")));
  if (!last.problem) return outcome.append(note("care", "warning", t(ifCutOff)));
  outcome.append(note("bad", "warning", `${explain({ ...last.problem, message: last.problem.detail })} ${t("interrupted")}`));
}

/**
 * @param {() => Promise<Response>} start
 * @param {Element} outcome
 */
async function pay(start, outcome) {
  show(outcome, h("progress"));
  try {
    await follow(await start(), outcome, "interrupted");
  } catch (error) {
    // A refusal has paid nothing. With no answer at all, some of it may have been paid.
    show(outcome, error.status ? failure(error) : note("bad", "warning", t("interrupted")));
  }
}
