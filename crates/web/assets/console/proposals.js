// What one person has prepared, for another to read and approve.

import { call, request } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { count, day, money, t, when } from "../common/text.js";
import { payeeTable } from "./cash.js";
import { closingNote } from "./closings.js";
import { heldTable, planSummary } from "./compensation.js";
import { contestSummary } from "./contests.js";
import { erasedNotes } from "./erasure.js";
import { follow, leftOutList, summary as fileSummary } from "./grants.js";
import { certificateCard } from "./kiosks.js";
import { mintedNote, offerAnyway } from "./mint.js";
import { forgetNames } from "./names.js";
import { grantsNotDue } from "./paid-ahead.js";
import { attempt, card, personLink, save, state } from "./parts.js";

/** @typedef {{id: number, time: number, prepared_by: string, method: string, target: string, summary: ?string}} Proposal */

const NAMED = ["erasures", "mints", "grants", "compensation", "closings", "recalls", "returns", "write-off", "overpayments", "contests", "cash-outs", "kiosks", "households", "staff", "enrolments", "programmes", "notice", "books"];
const OPTIONAL_IN_NOTICE = ["first_limit", "last_selling_day", "last_cash_out_day", "text"];
const AMOUNTS = ["amount", "first_limit", "cents", "budget"];

/** @param {string} target */
const subjectOf = (target) => target.split(/[/?]/)[2];

/**
 * A logged call, in words.
 * @param {string} line
 */
export function callName(line) {
  const [method, target] = line.split(" ");
  const subject = subjectOf(target);
  if (method === "GET") return t("call-export");
  if (subject === "periods") return t(method === "POST" ? "period-export" : "period-delete");
  if (/\/(file|paid|decision|fetch)$/.test(target)) return t(`call-${target.split("/").at(-1)}`);
  return NAMED.includes(subject) ? t(`call-${subject}`) : line;
}

/** @returns {[Element, (proposals: Proposal[]) => void]} The card, and what draws it. */
export function proposalsCard() {
  const [list, outcome] = [h("div.stack"), h("div.stack", { role: "status" })];
  /** @type {Map<number, Element>} */
  let drawn = new Map();
  /** @param {Proposal[]} proposals */
  const draw = (proposals) => {
    if (list.firstChild && proposals.map(({ id }) => id).join() === [...drawn.keys()].join()) return;
    drawn = new Map(proposals.map((proposal) => [proposal.id, drawn.get(proposal.id) ?? section(proposal, outcome)]));
    list.replaceChildren(...(proposals.length ? drawn.values() : [h("p.soft", {}, t("no-proposals"))]));
  };
  return [card("proposals", t("proposals"), list, outcome), draw];
}

/**
 * @param {Proposal} proposal
 * @param {Element} outcome
 */
function section(proposal, outcome) {
  const { id, time, prepared_by: by, method, target } = proposal;
  const [{ name, role }, subject, review] = [state.session.member, subjectOf(target), h("div.stack")];
  const [path, options] = [target.slice("/v1/".length), { method, headers: { "Kestrel-Proposal": id } }];
  const approve = attempt(outcome, () => unlessApproved(id, async () => {
    if (subject === "grants") {
      const progress = h("div.stack", {}, h("progress"));
      show(outcome, progress);
      await follow(await request(path, options), progress, "approved-no-answer");
      return progress;
    }
    if (subject === "mints") return approveMint(proposal, () => call(path, options), outcome);
    if (subject === "erasures") {
      show(outcome, h("progress"));
      const progress = await (await request(path, options)).json();
      forgetNames();
      return erasedNotes(progress);
    }
    const answer = await call(path, options);
    if (subject === "recalls") return note("good", "yes", t("recalled", { count: count(answer.accounts.length), amount: money(answer.cents) }));
    if (subject === "contests") return contestSummary(answer);
    if (answer.saved === false) return note("care", "warning", t("approved-unsaved"));
    if (answer.held?.length) return [note("care", "warning", t("others-paid")), heldTable(answer.held)];
    if (subject === "closings") return closingNote(answer);
    return subject === "kiosks" ? certificateCard(answer) : note("good", "yes", t("approved"));
  }));
  const approveButton = role === "approver" && name !== by && h("button.main", { onclick: approve }, t("approve-it"));
  // What these would pay is not in the proposal, so the approver sees a dry run first.
  const needsDryRun = ["contests", "grants", "compensation", "cash-outs"].includes(subject);
  const dryRun = attempt(review, () => unlessApproved(id, async () => {
    show(review, h("progress"));
    const plan = await (await request(path.replace(subject, `${subject}/check`), options)).json();
    if (subject === "contests") return [contestSummary(plan), approveButton];
    Object.assign(options.headers, { "Kestrel-Shown": plan.shown });
    if (plan.stalls) return [payeeTable(plan.stalls), approveButton];
    const sums = plan.due ? t("would-pay-grants", { count: count(plan.due.grants), amount: money(plan.due.cents), faults: count(plan.faults.length) }) : t("would-pay", { amount: money(plan.payable) });
    return [h("b", {}, sums), plan.due ? [fileSummary(plan), leftOutList(plan.faults)] : planSummary(plan), approveButton];
  }));
  if (subject === "closings") grantsNotDue(String(JSON.parse(proposal.summary ?? "{}").account)).then((lines) => show(review, lines.map((line) => note("care", "warning", line))));
  const fileButton = subject === "grants" && h("button", { onclick: attempt(outcome, () => save(`proposal-${id}.csv`, `proposals/${id}`, {}, outcome)) }, t("proposal-file"));
  const decline = attempt(outcome, () => call(`proposals/${id}`, { method: "DELETE" }).then(() => note("plain", "no", t("declined"))));
  return h("section.stack.branch.proposal", {},
    h("b", {}, `#${id} ${callName(`${method} ${target}`)}`),
    h("span.soft", {}, t("prepared-by", { name: by, time: when(time) })),
    h("dl", {}, facts(proposal).map(([key, value]) => [h("dt", {}, key), h("dd", {}, value)])),
    h("div.row.choices", {}, needsDryRun ? h("button", { onclick: dryRun }, t("check")) : approveButton, fileButton, role !== "viewer" && h("button", { onclick: decline }, t("decline"))),
    review,
  );
}

/**
 * Does `work`, or says that the proposal is approved already. A colleague may have clicked first, or the answer may have been lost.
 * @param {number} id
 * @param {() => Promise<unknown>} work
 * @returns {Promise<unknown>}
 */
async function unlessApproved(id, work) {
  try {
    return await work();
  } catch (/** @type {any} */ error) {
    if (error.code === "goes-on") return note("care", "wait", t("job-running"));
    if (error.status && error.code !== "not-waiting") throw error;
    const staff = await call("staff").catch(() => null);
    if (!staff && !error.status) return note("care", "warning", t("approved-no-answer"));
    const job = staff?.approved.find((/** @type {{proposal: number}} */ { proposal }) => proposal === id);
    if (!job || job.state === "failed") throw error;
    return note("plain", "yes", t("approved-already", { name: job.approved_by }));
  }
}

/**
 * If the name has come to look like another's, the approver can say that it is new money, which a second person must then approve.
 * @param {Proposal} proposal
 * @param {() => Promise<{new: boolean, saved: boolean}>} approve
 * @param {Element} outcome
 */
async function approveMint({ id, summary }, approve, outcome) {
  const order = JSON.parse(summary ?? "{}");
  try {
    const minted = await approve();
    return minted.new && minted.saved ? note("good", "yes", t("approved")) : mintedNote(minted, order.amount);
  } catch (/** @type {any} */ error) {
    return offerAnyway(error, attempt(outcome, async () => {
      await call(`proposals/${id}`, { method: "DELETE" });
      await call("mints", { body: { ...order, even_if_doubtful: true } });
    }));
  }
}

/**
 * Every field of a call, so that nothing is approved unseen.
 * @param {Proposal} proposal
 * @returns {[string, unknown][]}
 */
function facts({ target, summary }) {
  const { pathname, searchParams } = new URL(target, location.origin);
  const [, , , account] = pathname.split("/");
  const { people = [], ...fields } = JSON.parse(summary ?? "{}");
  const all = [...(account ? [["account", account]] : []), ...searchParams, ...Object.entries(fields), ...[people].flat().flatMap(Object.entries)];
  // A correction has only what it changes, so there a blank is an erasure.
  const isCorrection = subjectOf(target) === "households";
  const given = all.filter(([key, value]) => ((isCorrection || key === "same_household") && value !== null) || (!["shown", "contest"].includes(key) && ![null, "", false, "false"].includes(value) && value.length !== 0));
  // A notice replaces the whole of the last one, so what it leaves out is removed.
  const removed = subjectOf(target) === "notice" ? OPTIONAL_IN_NOTICE.filter((key) => given.every(([name]) => name !== key)) : [];
  return [...given, ...removed.map((key) => [key])].map(([key, value]) => [factName(key), value === undefined ? h("b", {}, t("notice-has-none")) : factValue(key, value)]);
}

/** @param {string} key */
function factName(key) {
  try {
    return t(`field-${key}`);
  } catch {
    return key;
  }
}

/**
 * @param {string} key
 * @param {any} value
 * @returns {unknown}
 */
function factValue(key, value) {
  if (Array.isArray(value)) return h("div.table", {}, value.map((item) => h("div", {}, factValue(key, item))));
  if (AMOUNTS.includes(key) && typeof value === "number") return h("b", {}, money(value));
  if (key === "before" && typeof value === "number") return day(value);
  if (key === "same_household") return t(value ? "heir-same" : "heir-other");
  if (value === "") return h("b", {}, t("erased"));
  if (value === true || value === "true") return t("yes");
  if (value === state.node.agency) return t("agency");
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return /^kes1\w+$/.test(text) ? [personLink(text), h("div.code.soft", {}, text)] : h("bdi", {}, text);
}
