// Pieces that several screens use.

import { call, request } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { face, icon, note, shorten } from "../common/icons.js";
import { explain as explainOnPhone, money, t } from "../common/text.js";
import { nameTag } from "./names.js";

/**
 * `node` is the last answer of `/v1/console`, and `session` of `/v1/session`. `left` is aborted when the screen changes.
 * @type {{node: any, session: any, left: AbortSignal}}
 */
export const state = { node: null, session: null, left: new AbortController().signal };

export const stage = (name, text = t(`stage-${name}`)) => h(`span.stage.${name}`, {}, icon(name), text);

export const finality = (thing) => stage(thing.final ? "final" : "provisional");

export const card = (name, title, ...children) => h(`section.card.stack.${name}`, {}, h("h2", {}, title), children);

/**
 * An account's picture and short code. On the agency's console it has the account's name too, unless that stands beside it.
 * @param {string} address
 */
export function person(address, isNamed = state.node.role === "agency") {
  if (address === state.node.agency) return h("span.row.person", { title: address }, h("span.face.agency", {}, icon("agency")), h("bdi", {}, t("agency")));
  return h("span.row.person", { title: address }, face(address), isNamed ? nameTag(address) : h("bdi", {}, shorten(address)));
}

/**
 * The same, which on the agency's console leads to the account's page.
 * @param {string} address
 */
export function personLink(address) {
  const hasPage = state.node.role === "agency" && address !== state.node.agency;
  return hasPage ? h("a", { href: `#/household/${address}` }, person(address)) : person(address);
}

/** `columns` are the names of texts. One that ends in `#` holds figures. */
export function table(columns, rows) {
  const cell = (tag) => (content, at) => h(columns[at].endsWith("#") ? `${tag}.figure` : tag, { "data-title": titles[at] }, content);
  const titles = columns.map((name) => t(`column-${name.replace("#", "")}`));
  const body = rows.map((row) => h("tr", {}, row.map(cell("td"))));
  return h("div.table", {}, h("table", {}, h("thead", {}, h("tr", {}, titles.map(cell("th")))), h("tbody", {}, body)));
}

/** A figure with its name, in the colour of `kind`. */
export const tile = (kind, name, figure, below) => h(`div.tile.${kind}`, {}, h("b", {}, t(name)), h("output", {}, figure), h("span.soft", {}, below));

/**
 * All the money that is issued, and the checkpoint that the totals are for.
 * @param {{money: {issued: number}, checkpoint: number, checkpoint_hash: string}} node
 */
export function issuedAsOf({ money: cents, checkpoint, checkpoint_hash: hash }) {
  return h("div.row", {}, h("output.issued.grow", {}, money(cents.issued)), h("span.soft", {}, t("checkpoint", { number: checkpoint }), h("div.code", { title: hash }, hash.slice(0, 12))));
}

export const field = (label, control, hint) => h("label.field", {}, h("b", {}, label), control, hint && h("span.soft", {}, hint));

/**
 * Why a call failed, in words for a node that is no phone.
 * @param {any} error
 * @returns {string}
 */
export const explain = (error) => (error.code === "not-ready" ? t("problem-catching-up") : explainOnPhone(error));

/** Why a call was not made. One that waits for a second person has not failed. */
export function failure(error) {
  if (error.code === "proposed") return note("care", "wait", explain(error));
  const why = note("bad", "warning", explain(error));
  const stall = error.code === "no-bank" && error.message.match(/kes1\w+/)?.[0];
  return stall ? h("div.stack", {}, why, personLink(stall)) : why;
}

/** A handler that does `work` once at a time, and shows in `outcome` what it returns, or why it failed. */
export function attempt(outcome, work) {
  return async (event) => {
    event.preventDefault();
    const button = event.submitter ?? event.currentTarget;
    button.disabled = true;
    show(outcome);
    try {
      show(outcome, await work());
    } catch (error) {
      show(outcome, failure(error));
    }
    button.disabled = false;
  };
}

/**
 * One of the agency's lists, or null while its node may lack some of its payments.
 * @param {string} path
 * @returns {Promise<?object>}
 */
export async function listed(path) {
  try {
    return await call(path);
  } catch (error) {
    if (error.code === "not-ready") return null;
    throw error;
  }
}

/**
 * The name of a programme or a mint.
 * @param {{name: ?string}} entry
 */
export const nameOf = ({ name }) => (name ? h("bdi", {}, name) : h("span.soft", {}, t("name-unknown")));

/** Hands the browser a file to keep. */
export function download(name, blob) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Fetches `/v1/PATH` as a file to keep. Meanwhile `progress`, if it is given, shows how much has come. */
export async function save(name, path, options, progress) {
  const draw = (bytes) => progress && show(progress, h("progress"), bytes > 0 && h("span.soft", {}, t("megabytes", { count: Math.floor(bytes / 1e6) })));
  let bytes = 0;
  draw(bytes);
  const transform = (part, out) => {
    draw((bytes += part.length));
    out.enqueue(part);
  };
  const { body } = await request(path, options);
  download(name, await new Response(body.pipeThrough(new TransformStream({ transform }))).blob());
}

/** The date in the agency's time zone, as 2027-06-30. */
export const today = () => state.node.today;
