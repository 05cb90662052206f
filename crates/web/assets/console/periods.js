// Periods: exporting the checkpoints since the last export.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { count, money, t, when } from "../common/text.js";
import { attempt, card, save, table } from "./parts.js";

/** @typedef {{first: number, last: number, time: number, postings: number, money: Record<string, number>, has_files: boolean}} Period */
/** @typedef {{state: string, percent: number, failure: ?string}} Job */

/** @param {(draw: () => unknown) => void} watch */
export function periodsCard(watch) {
  const [list, progress, outcome] = [h("div.stack"), h("div.stack.job", { role: "status" }), h("div.stack", { role: "status" })];
  const draw = async () => {
    const { periods, voided, job } = /** @type {{periods: Period[], voided: Period[], job: ?Job}} */ (await call("periods"));
    const rows = periods.toReversed().map((period) => periodRow(period, outcome, draw));
    const warnings = voided.map(({ first, last, time }) => note("care", "warning", t("period-voided", { first: count(first), last: count(last), time: when(time) })));
    show(list, warnings, rows.length ? table(["date", "checkpoints", "postings#", "issued#", "actions"], rows) : h("p.soft", {}, t("no-periods")));
    show(progress, job && jobState(job));
  };
  watch(draw);
  const onclick = attempt(outcome, () => call("periods", { method: "POST" }).then(draw));
  return card("periods", t("periods"), h("p.soft", {}, t("periods-mean")), list, h("button.main", { onclick }, t("period-export")), progress, outcome);
}

/** @param {Job} job */
function jobState({ state, percent, failure }) {
  if (failure) return note("bad", "warning", t("export-failed", { why: failure }));
  if (state === "exported") return note("good", "yes", t("job-exported"));
  return [h("progress", { max: 100, value: percent }), h("span.soft", {}, t(`job-${state}`, { percent }))];
}

/**
 * @param {Period} period
 * @param {Element} outcome
 * @param {() => Promise<void>} draw
 */
function periodRow({ first, last, time, postings, money: cents, has_files: hasFiles }, outcome, draw) {
  /** @type {(file: string, label: string) => Element} */
  const saver = (file, label) => {
    const onclick = attempt(outcome, () => save(`${first}-to-${last}-${file}`, `periods/${last}/${file}`, {}, outcome));
    return h("button.small", { onclick }, icon("in"), t(label));
  };
  const onclick = attempt(outcome, async () => {
    if (confirm(t("period-delete-confirm"))) await call(`periods/${last}`, { method: "DELETE" }).then(draw);
  });
  const actions = hasFiles && h("div.row", {}, saver("payments.csv", "period-payments"), saver("export.tar", "period-files"), h("button.small", { onclick }, t("period-delete")));
  return [when(time), h("bdi", {}, `${count(first)} – ${count(last)}`), count(postings), money(cents.issued), actions];
}
