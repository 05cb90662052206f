// What the node has told this page, kept up to date by polling.
//
// A stream would hold one of the six connections that a browser opens to a host, so six tabs could make no other call.

import { call } from "../common/api.js";
import { loadStorage, store } from "./storage.js";

const POLL_MS = 200;
const RETRY_MS = 1000;
/** Once the node has been asked something for this long, what is on the screen may be stale. */
export const SILENCE_MS = 4500;

const changes = new EventTarget();

export const state = {
  /** The last `GET /v1/wallet`. */
  wallet: null,
  /** Why the node is not answering, if it is not. Whatever is on the screen may then be stale. */
  trouble: null,
};

const tell = (name, data) => changes.dispatchEvent(new CustomEvent("change", { detail: { name, data } }));
const sleep = (ms) => new Promise((resume) => setTimeout(resume, ms));

/** Follows the node. Resolves once it has said whose wallet this is. */
export const connect = () => new Promise(follow);

async function follow(onAnswer) {
  const lose = (error) => {
    state.trouble = error;
    tell("trouble");
  };
  for (let cursor = ""; ; await sleep(state.trouble || document.hidden ? RETRY_MS : POLL_MS)) {
    const silence = state.wallet && setTimeout(() => lose(new Error("no answer")), SILENCE_MS);
    const news = await call(`changes?since=${cursor}`).catch(lose);
    clearTimeout(silence);
    if (!news) continue;
    if (!state.wallet && !(await loadStorage(news.wallet.address).then(() => true, lose))) continue;
    const isReset = news.reset || state.trouble;
    const hasChanged = JSON.stringify(news.wallet) !== JSON.stringify(state.wallet);
    [cursor, state.wallet, state.trouble] = [news.cursor, news.wallet, null];
    if (isReset || hasChanged) tell(isReset ? "reset" : "wallet");
    for (const { event, payment } of news.changed) tell(event, payment);
    onAnswer();
  }
}

/** Calls `draw(event, data)` now with "reset", and after each change until `signal` is aborted. */
export function watch(draw, signal) {
  changes.addEventListener("change", ({ detail }) => draw(detail.name, detail.data), { signal });
  draw("reset");
}

/**
 * Makes a job that asks the node something run one at a time, and once more if it was wanted meanwhile. If a call of
 * its fails, `onFailure` is told, and it is tried again until the screen is `left`.
 */
export function oneAtATime(job, left, onFailure) {
  let [isRunning, isWanted, retry] = [false, false, null];
  const run = async () => {
    isWanted = true;
    if (isRunning) return;
    isRunning = true;
    try {
      while (isWanted && !left?.aborted) {
        isWanted = false;
        clearTimeout(retry);
        await job().catch((error) => {
          if (!error.isFailedCall) throw error;
          onFailure?.(error);
          retry = setTimeout(run, RETRY_MS);
        });
      }
    } finally {
      isRunning = false;
    }
  };
  return run;
}

/** Something small that the page remembers for this wallet. */
export function recall(name, otherwise) {
  return JSON.parse(localStorage.getItem(`${name} ${state.wallet.address}`)) ?? otherwise;
}

/** Changes that. Null forgets it. */
export function remember(name, value) {
  store(`${name} ${state.wallet.address}`, value === null ? null : JSON.stringify(value));
}

export const randomKey = () => Array.from(crypto.getRandomValues(new Uint32Array(4)), (word) => word.toString(36)).join("-");
