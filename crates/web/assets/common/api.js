// Calls to the process that served this page.

import { passScreenOn, takePassedScreen } from "./origins.js";
import { withPin } from "./pin.js";

const ANSWER_WITHIN_MS = 20_000;

// A link carries the token in its fragment, which a browser sends to nobody. It is moved from there to storage that
// only this tab can read, so that it stays out of bookmarks and screenshots. Another tab at this address may show a page
// from whoever had the port while the process was down. Any site can make such a link, so the offered token replaces
// the stored one only after the process has accepted it.
const inLink = () => new URLSearchParams(location.hash.slice(1)).get("token");
let offered = /^[!-~]{1,256}$/.test(inLink() ?? "") ? inLink() : null;
const passedScreen = takePassedScreen();
if (inLink() !== null) {
  // A tab that a restart has locked returns to its screen, such as a till in mid-sale.
  history.replaceState(null, "", location.pathname + (sessionStorage.getItem("locked-at") ?? passedScreen));
  sessionStorage.removeItem("locked-at");
}
if (offered && !sessionStorage.getItem("token")) sessionStorage.setItem("token", offered);
addEventListener("beforeunload", () => passScreenOn(sessionStorage.getItem("locked-at")));
addEventListener("hashchange", () => inLink() !== null && location.reload());

/**
 * Says whether the next run's link returns to this screen. The app may load that link before any call has been refused.
 * @param {boolean} isWanted
 */
export function returnHere(isWanted) {
  if (inLink() !== null) return;
  if (isWanted) sessionStorage.setItem("locked-at", location.hash);
  else sessionStorage.removeItem("locked-at");
}

/** Calls `send(token)` with the offered token, and if that is refused, with the stored one. */
async function withToken(send) {
  if (offered) {
    const token = offered;
    const response = await send(token);
    if (response.ok) sessionStorage.setItem("token", token);
    if (response.ok || response.status === 401) offered = null;
    if (response.status !== 401) return response;
  }
  const stored = sessionStorage.getItem("token");
  const response = await send(stored);
  const isLocked = response.status === 401 && stored === sessionStorage.getItem("token");
  if (isLocked && inLink() === null) sessionStorage.setItem("locked-at", location.hash);
  return response;
}

/** An error that the process answered with. After any other error, it may or may not have acted. */
export class Problem extends Error {
  constructor({ detail, ...fields }) {
    super(detail);
    Object.assign(this, fields);
  }
}

/** Calls `/v1/PATH` and returns the `Response`. A `body` of bytes, or a file, goes as it is, and any other as JSON. */
export const request = (path, options) => withPin(() => requestOnce(path, options));

async function requestOnce(path, { method, body, headers, signal } = {}) {
  const isJson = body !== undefined && !ArrayBuffer.isView(body) && !(body instanceof Blob);
  const response = await withToken((token) => fetch(`/v1/${path}`, {
    method: method ?? (body === undefined ? "GET" : "POST"),
    headers: {
      Authorization: `Bearer ${token}`,
      "Content-Type": isJson ? "application/json" : "application/octet-stream",
      ...(sessionStorage.getItem("session") && { "Kestrel-Session": sessionStorage.getItem("session") }),
      ...headers,
    },
    body: isJson ? JSON.stringify(body) : body,
    signal,
  }));
  if (!response.ok) throw new Problem(await response.json());
  return response;
}

/** `request`, for JSON that comes promptly. What it throws has `isFailedCall`, unlike a fault of the page's own. */
export const call = (path, options) => withPin(() => callOnce(path, options));

/** The same, but it does not ask for the PIN. */
export async function callOnce(path, options) {
  try {
    const response = await requestOnce(path, { signal: AbortSignal.timeout(ANSWER_WITHIN_MS), ...options });
    return response.status === 204 ? null : await response.json();
  } catch (error) {
    // A time-out has a numeric `code`, which must not pass for the name of a refusal.
    throw Object.assign(error instanceof Problem ? error : new Error(error.message), { isFailedCall: true });
  }
}
