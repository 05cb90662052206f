// Reports on rounds, and keeping the books safe.

import { call, request } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { count, money, t, when } from "../common/text.js";
import { endingCard } from "./ending.js";
import { attempt, card, field, save, table, today } from "./parts.js";
import { periodsCard } from "./periods.js";

/** @typedef {{id: number, programme: string, series: string, time: number, rows: number, cents: number, programme_paid: ?number}} Round */

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 */
export function books(_parts, watch) {
  return [roundsCard(watch), statementCard(), periodsCard(watch), h("div.pair", {}, h("div.screen", {}, backupCard(), currencyCard(watch)), endingCard())];
}

/** @param {(draw: () => unknown) => void} watch */
function roundsCard(watch) {
  const [list, outcome] = [h("div.stack"), h("div.stack", { role: "status" })];
  /** @type {(round: Round, at: number) => unknown[]} A programme's sum stands only beside its latest file. */
  const row = ({ id, programme, time, rows, cents, programme_paid: paid }, at) => {
    const onclick = attempt(outcome, () => save(`round-${id}-${today()}.csv`, `rounds/${id}/report.csv`, {}, outcome));
    const sum = paid === null ? "–" : money(paid);
    return [h("bdi", {}, programme), when(time), count(rows), money(cents), at === 0 ? sum : h("span.soft", {}, t("counted-above")), h("button.small", { onclick }, icon("in"), t("round-report"))];
  };
  watch(async () => {
    const rounds = /** @type {Round[]} */ (await call("rounds"));
    const programmes = [...new Set(rounds.map(({ series }) => series))];
    const rows = programmes.flatMap((series) => rounds.filter((round) => round.series === series).map(row));
    show(list, rows.length ? table(["programme", "date", "rows#", "asked#", "programme-paid#", "actions"], rows) : h("p.soft", {}, t("no-rounds")));
  });
  return card("rounds", t("rounds"), h("p.soft", {}, t("rounds-mean")), list, outcome);
}

function statementCard() {
  const [first, last] = [0, 1].map(() => h("input", { type: "date", required: true, value: today() }));
  const outcome = h("div.stack", { role: "status" });
  const onsubmit = attempt(outcome, () => {
    const period = `first_day=${first.value}&last_day=${last.value}`;
    return save(`grants-${first.value}-to-${last.value}.csv`, `export/statement.csv?${period}`, {}, outcome);
  });
  const fields = h("fieldset.fields", {}, field(t("first-day"), first), field(t("last-day"), last));
  return card("statement", t("statement"), h("p.soft", {}, t("statement-means")), h("form.stack", { onsubmit }, fields, h("button", {}, icon("in"), t("statement-save")), outcome));
}

function backupCard() {
  const [file, outcome] = [h("input", { type: "file", required: true }), h("div.stack", { role: "status" })];
  const onclick = attempt(outcome, () => save(`books-${today()}.backup`, "books/backup", {}, outcome));
  const onsubmit = attempt(outcome, async () => {
    if (!confirm(t("restore-confirm"))) return null;
    show(outcome, h("progress"));
    await request("books/restore", { body: file.files[0] });
    return note("good", "yes", t("restored"));
  });
  return card(
    "backup",
    t("backup-title"),
    h("p.soft", {}, t("backup-means")),
    h("button.main", { onclick }, icon("in"), t("backup")),
    h("form.stack", { onsubmit }, field(t("restore-file"), file), h("button", {}, t("restore"))),
    outcome,
  );
}

/** @param {(draw: () => unknown) => void} watch */
function currencyCard(watch) {
  const [code, outcome] = [h("input", { required: true, maxlength: 3, dir: "ltr" }), h("div.stack", { role: "status" })];
  // A field shows its default until somebody types in it.
  watch(async () => (code.defaultValue = (await call("books")).currency));
  const onsubmit = attempt(outcome, async () => {
    await call("books", { method: "PUT", body: { currency: code.value } });
    return note("good", "yes", t("saved"));
  });
  return card("currency", t("currency"), h("form.stack", { onsubmit }, field(t("currency-code"), code, t("currency-means")), h("button", {}, t("save")), outcome));
}
