// What has been approved, and how far the node has got with it.

import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { count, t, when } from "../common/text.js";
import { closingNote } from "./closings.js";
import { progressBars } from "./grants.js";
import { card, explain } from "./parts.js";
import { callName } from "./proposals.js";

/** @typedef {{status: number, code?: string, detail: string}} Problem */
/** @typedef {{due?: number, signed: number, unsaved: number, held?: number, closing?: string, problem?: ?Problem, waits_for?: ?Problem}} Progress */
/** @typedef {{proposal: number, time: number, approved_by: string, call: string, state: string, progress: Progress}} Job */

/** @returns {[Element, (jobs: Job[]) => void]} The card, and what draws it. */
export function jobsCard() {
  const list = h("div.stack");
  /** @param {Job[]} jobs */
  const draw = (jobs) => show(list, jobs.length ? jobs.map(section) : h("p.soft", {}, t("no-jobs")));
  return [card("jobs", t("jobs"), list), draw];
}

/** @param {Problem} problem */
const reason = (problem) => explain({ ...problem, message: problem.detail });

/**
 * @param {Job} job
 * @returns {Element}
 */
function section({ proposal, time, approved_by: name, call, state, progress }) {
  const { due, held, closing, problem, waits_for: wait } = progress;
  const programme = new URL(call.split(" ")[1], location.origin).searchParams.get("programme");
  return h("section.stack.branch.job", {},
    h("b", {}, `#${proposal} ${callName(call)} `, programme && h("bdi", {}, programme)),
    h("span.soft", {}, t("approved-by", { name, time: when(time) })),
    Boolean(due) && progressBars(progress),
    state === "running" && note("care", "wait", [t("job-running"), wait && ` ${reason(wait)}`]),
    state === "done" && (closing ? closingNote({ state: closing }) : note("good", "yes", t("job-done"))),
    state === "failed" && note("bad", "warning", [t("job-failed"), problem && ` ${reason(problem)}`]),
    Boolean(held) && note("care", "warning", t("job-held", { count: count(held) })),
  );
}
