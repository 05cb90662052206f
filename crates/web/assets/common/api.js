// Calls to the process that served this page.

import { withPin } from "./pin.js";

const ANSWER_WITHIN_MS = 20_000;

// A link carries the token in its fragment, which a browser sends to nobody. It is moved from there to storage that
// only this address and port can read, so that it stays out of bookmarks and screenshots. Any site can make such a
// link, so the offered token replaces the stored one only after the process has accepted it.
const inLink = () => new URLSearchParams(location.hash.slice(1)).get("token");
let offered = /^[!-~]{1,256}$/.test(inLink() ?? "") ? inLink() : null;
if (inLink() !== null) history.replaceState(null, "", location.pathname + location.search);
if (offered && !localStorage.getItem("token")) localStorage.setItem("token", offered);
addEventListener("hashchange", () => inLink() !== null && location.reload());

/** Calls `send(token)` with the offered token, and if that is refused, with the stored one, and then with its successor. */
async function withToken(send) {
  const attempt = async (token) => {
    const response = await send(token);
    if (response.ok) localStorage.setItem("token", token);
    const renewalKey = response.headers.get("Kestrel-Renewal-Key");
    if (renewalKey) localStorage.setItem("renewal-key", renewalKey);
    return response;
  };
  if (offered) {
    const response = await attempt(offered);
    if (response.ok || response.status === 401) offered = null;
    if (response.status !== 401) return response;
  }
  const response = await attempt(localStorage.getItem("token"));
  const renewed = response.status === 401 && (await renew(response.headers.get("Kestrel-Challenge")));
  return renewed ? attempt(renewed) : response;
}

/** Each start of a node has a new token: see `node/src/api/token.rs`. Browsers offer an HMAC only on loopback and HTTPS. */
async function renew(challenge) {
  const [renewalKey, bytes] = [localStorage.getItem("renewal-key"), (text) => new TextEncoder().encode(text)];
  if (!challenge || !renewalKey || !crypto.subtle) return null;
  const key = await crypto.subtle.importKey("raw", bytes(renewalKey), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const mac = await crypto.subtle.sign("HMAC", key, bytes(`${challenge}:${location.port || 80}`));
  return challenge + Array.from(new Uint8Array(mac, 0, 16), (byte) => byte.toString(16).padStart(2, "0")).join("");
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
