// What the node has told this page, kept up to date by its event stream.

import { follow } from "../common/api.js";

const changes = new EventTarget();

export const state = {
  /** The last `GET /v1/wallet`. */
  wallet: null,
  /** Why the stream is down, if it is. Whatever is on the screen may then be stale. */
  trouble: null,
};

/** Follows the node. Resolves once it has said whose wallet this is. */
export function connect() {
  return new Promise((resolve) => {
    const tell = (name, data) => changes.dispatchEvent(new CustomEvent("change", { detail: { name, data } }));
    let isReset = false;
    const hear = (name, data) => {
      // A reset is passed on with the wallet that follows it, so that nobody acts on the one from before a break.
      if (name === "reset") return void (isReset = true);
      if (name === "wallet") Object.assign(state, { wallet: data, trouble: null });
      tell(isReset ? "reset" : name, data);
      isReset = false;
      resolve();
    };
    follow("events", hear, (error) => {
      state.trouble = error;
      tell("trouble");
    });
  });
}

/** Calls `draw(event, data)` now with "reset", and after each change until `signal` is aborted. */
export function watch(draw, signal) {
  changes.addEventListener("change", ({ detail }) => draw(detail.name, detail.data), { signal });
  draw("reset");
}

/** Makes a job that asks the node something run one at a time, and once more if it was wanted meanwhile. */
export function oneAtATime(job) {
  let [isRunning, isWanted] = [false, false];
  return async () => {
    isWanted = true;
    if (isRunning) return;
    isRunning = true;
    try {
      while (isWanted) {
        isWanted = false;
        await job();
      }
    } finally {
      isRunning = false;
    }
  };
}

/** Something small that this browser remembers for this wallet. */
export function recall(name, otherwise) {
  return JSON.parse(localStorage.getItem(`${name} ${state.wallet.address}`)) ?? otherwise;
}

/** Changes that. */
export function remember(name, value) {
  localStorage.setItem(`${name} ${state.wallet.address}`, JSON.stringify(value));
}
