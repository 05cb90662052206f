// What the page stores. It reads and writes `localStorage`, which tabs share and which answers at once.
//
// At an origin that lasts for one start, that is a copy of what the node keeps. It is filled once, and each change is
// marked as unsaved until the node has it on its disk. At the API's address, where the Android app opens the page, it is all.

import { callOnce } from "../common/api.js";
import { changeSetting, isOriginOfOneStart, origins, setting } from "../common/origins.js";

/** @typedef {Record<string, string>} Entries */

const UNSAVED = "unsaved ";
const MOVED = "#moved=";
const RETRY_MS = 1000;

let retry = 0;

/**
 * @param {string} name
 * @param {?string} text Null removes it.
 */
export function store(name, text) {
  if (text === localStorage.getItem(name)) return;
  if (text === null) localStorage.removeItem(name);
  else localStorage.setItem(name, text);
  if (!isOriginOfOneStart) return;
  localStorage.setItem(UNSAVED + name, "");
  saveSoon();
}

/** Resolves once every change so far is on the node's disk, or throws. */
export async function saved() {
  if (!isOriginOfOneStart) return;
  await navigator.locks.request("storage", async () => {
    const names = Object.keys(localStorage).filter((name) => name.startsWith(UNSAVED)).map((name) => name.slice(UNSAVED.length));
    if (names.length === 0) return;
    const entries = Object.fromEntries(names.map((name) => [name, localStorage.getItem(name)]));
    await callOnce("page-storage", { method: "PATCH", body: { entries } });
    for (const name of names) {
      if (localStorage.getItem(name) === entries[name]) localStorage.removeItem(UNSAVED + name);
    }
  });
}

function saveSoon() {
  saved().catch(() => {
    clearTimeout(retry);
    retry = setTimeout(saveSoon, RETRY_MS);
  });
}

/**
 * Gets the storage of this wallet ready, or throws. It never resolves if the page has to be left for that.
 * @param {string} wallet Its address, with which the names of its entries end.
 */
export async function loadStorage(wallet) {
  if (!isOriginOfOneStart) return;
  await navigator.locks.request("storage", async () => {
    if (localStorage.getItem("loaded")) return;
    const { entries } = await callOnce("page-storage", {});
    for (const [name, text] of Object.entries(entries)) localStorage.setItem(name, text);
    localStorage.setItem("loaded", "yes");
  });
  await moveOnce(wallet);
  saveSoon();
}

/**
 * Earlier releases served the page at the API's address. Each browser goes there once, with no token, for what it has stored.
 * A service worker there may keep it from returning, so it tries only once in a start.
 * @param {string} wallet
 */
async function moveOnce(wallet) {
  const done = `moved-${wallet}`;
  if (location.hash.startsWith(MOVED)) {
    const moved = location.hash.slice(MOVED.length);
    history.replaceState(null, "", location.pathname + (sessionStorage.getItem("moved-from") ?? ""));
    sessionStorage.removeItem("moved-from");
    if (!takeMoved(moved, wallet)) return;
    // If the node does not get it now, the next start fetches it again.
    await saved().then(() => changeSetting(done, "yes"), () => {});
    // The language may have changed.
    location.reload();
  } else if (!setting(done) && !localStorage.getItem("ticket")) {
    const [{ ofApi }, ticket] = [await origins(), crypto.randomUUID()];
    localStorage.setItem("ticket", ticket);
    sessionStorage.setItem("moved-from", location.hash);
    location.replace(`${ofApi}/move#${ticket}`);
  } else {
    return;
  }
  await new Promise(() => {});
}

/**
 * Stores what has come, and says whether this page had asked for it. Any site can make such a link.
 * @param {string} moved
 * @param {string} wallet
 */
function takeMoved(moved, wallet) {
  /** @type {{ticket: string, entries: Entries}} */
  const { ticket, entries } = JSON.parse(decodeURIComponent(moved));
  if (!ticket || ticket !== localStorage.getItem("ticket")) return false;
  for (const [name, text] of Object.entries(entries)) {
    if (name.endsWith(` ${wallet}`)) store(name, JSON.stringify(merge(JSON.parse(text), JSON.parse(localStorage.getItem(name) ?? "null"))));
  }
  if (entries.language && !setting("language")) changeSetting("language", entries.language);
  return true;
}

/**
 * All that either holds. Where they differ, the newer counts.
 * @param {object} older
 * @param {?object} newer
 */
function merge(older, newer) {
  if (!Array.isArray(older) || !Array.isArray(newer)) return newer ? { ...older, ...newer } : older;
  const texts = new Set([...older, ...newer].map((item) => JSON.stringify(item)));
  return [...texts].map((text) => JSON.parse(text));
}
