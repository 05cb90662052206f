// Files that take payments and grants to and from a place with no link.

import { call, request } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { count, t, when } from "../common/text.js";
import { attempt, card, explain, field, person, save, state, table, today } from "./parts.js";

/** @typedef {{address: string, name: ?string, checkpoint: number, read_at: number}} Writer */
/** @typedef {{percent: number, largest: number, writers: Writer[]}} Status */
/** @typedef {{added: number, doubtful: number, known: number, damaged: number}} Imported */
/** @typedef {{writer: string, blocks: number, checkpoints: number, has_notice: boolean, has_lost_records: boolean, has_more: boolean, has_list: boolean, households: ?Imported, list_left_out: boolean, erased: number}} News */

const PROGRESS_MS = 500;

/** @returns {Promise<Status>} */
const status = () => call("boat");

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 */
export function boat(_parts, watch) {
  return h("div.pair", {}, readCard(), writeCard(watch));
}

/**
 * Shows in `outcome`, below `above`, how far the node has got with a file until `work` ends.
 * @template T
 * @param {Element} outcome
 * @param {unknown[]} above
 * @param {Promise<T>} work
 * @returns {Promise<T>}
 */
async function withProgress(outcome, above, work) {
  const bar = h("progress", { max: 100 });
  show(outcome, above, bar);
  // While a file is on its way to the node or from it, the figure is that of the last task.
  const draw = (/** @type {Status} */ { percent }) => (percent < 100 ? (bar.value = percent) : bar.removeAttribute("value"));
  const timer = setInterval(() => status().then(draw, () => {}), PROGRESS_MS);
  try {
    return await work;
  } finally {
    clearInterval(timer);
  }
}

function readCard() {
  const [files, outcome] = [h("input", { type: "file", multiple: true, required: true }), h("div.stack", { role: "status" })];
  const onsubmit = attempt(outcome, async () => {
    const { largest } = await status();
    /** @type {unknown[]} */
    const notes = [];
    for (const file of files.files) {
      const refusal = (/** @type {string} */ why) => note("bad", "warning", `${file.name}: ${why}`);
      if (file.size > largest) {
        notes.push(refusal(t("problem-boat-too-large")));
        continue;
      }
      try {
        const answer = await withProgress(outcome, notes, request("boat/read", { body: file }));
        notes.push(...newsOf(file.name, await answer.json()));
      } catch (error) {
        notes.push(refusal(explain(error)));
      }
    }
    return notes;
  });
  const form = h("form.stack", { onsubmit }, field(t("boat-files"), files), h("button.main", {}, t("boat-read")), outcome);
  return card("boat-read", t("boat-read-title"), h("p.soft", {}, t("boat-read-means")), form);
}

/**
 * @param {string} file
 * @param {News} news
 */
function newsOf(file, news) {
  const { writer, blocks, checkpoints, has_more: hasMore, has_list: hasList, households, list_left_out: isListLeftOut, erased } = news;
  const [isOwn, hasPayments] = [writer === state.node.address, blocks + checkpoints > 0];
  return [
    isOwn ? note("care", "warning", t("boat-own", { file })) : person(writer),
    hasPayments && note("good", "yes", t("boat-news", { file, blocks: count(blocks), checkpoints: count(checkpoints) })),
    !hasPayments && !isOwn && note("plain", "yes", t("boat-no-news", { file })),
    news.has_lost_records && note("bad", "warning", t("boat-lost-records")),
    news.has_notice && note("good", "yes", t("boat-notice")),
    hasMore && note("care", "warning", t("boat-more")),
    households && note(households.doubtful ? "care" : "good", "yes", t("imported", { ...households, file: t("tab-households") })),
    households && households.damaged > 0 && note("care", "warning", t("imported-damaged", { damaged: households.damaged })),
    erased > 0 && note("good", "yes", t("boat-erased", { count: count(erased) })),
    isListLeftOut && note("bad", "warning", t("boat-list-left-out")),
    hasList && !households && !isListLeftOut && note("care", "sending", t("boat-list-for-agency")),
  ];
}

/** @param {(draw: () => unknown) => void} watch */
function writeCard(watch) {
  const [list, outcome] = [h("div.stack"), h("div.stack", { role: "status" })];
  const writeFor = (/** @type {string[]} */ readers) =>
    attempt(outcome, async () => {
      const ends = [state.node.address, ...readers].map((address) => address.slice(4, 12)).join("-for-");
      await withProgress(outcome, [], save(`${ends}-${today()}.kestrel-boat`, "boat/write", { body: { readers } }));
      const isForNobody = state.node.role === "agency" && (await status()).writers.length === 0;
      return isForNobody ? note("care", "warning", t("boat-written-for-nobody")) : note("good", "yes", t("boat-written"));
    });
  const row = (/** @type {Writer} */ { address, name, checkpoint, read_at: readAt }) => [
    name ? h("bdi", {}, name) : person(address),
    when(readAt),
    count(checkpoint),
    h("button.small", { onclick: writeFor([address]) }, icon("in"), t("boat-write-for")),
  ];
  watch(async () => {
    const { writers } = await status();
    show(list, writers.length > 0 ? table(["boat-writer", "date", "boat-checkpoint#", "actions"], writers.map(row)) : h("p.soft", {}, t("boat-no-writers")));
  });
  const means = h("p.soft", {}, t(state.node.role === "agency" ? "boat-write-means-agency" : "boat-write-means"));
  return card("boat-write", t("boat-write-title"), means, h("button.main", { onclick: writeFor([]) }, icon("in"), t("boat-write")), outcome, list);
}
