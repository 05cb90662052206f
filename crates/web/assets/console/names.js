// Whose an account is. The agency's pages draw an account at once, and fill in its name when the books have answered.

import { callOnce } from "../common/api.js";
import { h } from "../common/dom.js";
import { shorten } from "../common/icons.js";
import { t } from "../common/text.js";

/** @typedef {{name: string, place: string, kiosk: boolean}} AccountName */

const MOST_AT_ONCE = 200;
const FRESH_MS = 10_000;
/** A stolen phone's closing must not wait for busy books. */
const QUESTION_WAITS_MS = 3000;

/** @type {Map<string, {found: ?AccountName, at: number}>} */
const known = new Map();
/** @type {Set<string>} */
const wanted = new Set();

/** Call it when the screen changes, since the person who is signed in may have. */
export const forgetNames = () => known.clear();

/**
 * An account's name and place above its short code, or only that code.
 * @param {string} address
 * @returns {Element}
 */
export function nameTag(address) {
  if (Date.now() - (known.get(address)?.at ?? 0) > FRESH_MS) {
    if (!wanted.size) setTimeout(fillIn);
    wanted.add(address);
  }
  return tagOf(address);
}

/**
 * Accounts in words, for a question. Each keeps its whole address.
 * @param {string[]} addresses
 * @returns {Promise<string[]>}
 */
export async function describe(addresses) {
  await lookUp(addresses, { signal: AbortSignal.timeout(QUESTION_WAITS_MS) });
  return addresses.map((address) => {
    const found = known.get(address)?.found;
    return found ? `${[nameOf(found), found.place].filter(Boolean).join(", ")} (${address})` : address;
  });
}

/** @param {AccountName} found */
const nameOf = ({ name }) => name || t("erased-household");

/** @param {string} address */
function tagOf(address) {
  const [found, code] = [known.get(address)?.found, h("bdi", {}, shorten(address))];
  const parts = found ? [h("bdi", {}, nameOf(found)), h("span.soft", {}, found.place && [h("bdi", {}, found.place), " · "], code)] : code;
  return h("span.name-tag", { "data-account": address }, parts);
}

async function fillIn() {
  const addresses = [...wanted];
  wanted.clear();
  for (let at = 0; at < addresses.length; at += MOST_AT_ONCE) await lookUp(addresses.slice(at, at + MOST_AT_ONCE));
  for (const tag of document.querySelectorAll(".name-tag")) {
    const fresh = tagOf(tag.getAttribute("data-account") ?? "");
    if (!fresh.isEqualNode(tag)) tag.replaceWith(fresh);
  }
}

/**
 * After a failure the codes stay, and the next drawing asks again.
 * @param {string[]} addresses
 * @param {{signal?: AbortSignal}} options
 */
async function lookUp(addresses, options = {}) {
  const names = await callOnce("names", { body: { addresses }, ...options }).catch(() => null);
  if (!names) return;
  for (const address of addresses) known.set(address, { found: names[address.trim().toLowerCase()] ?? null, at: Date.now() });
}
