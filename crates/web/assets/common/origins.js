// A node's two origins: the API's address, and the host name that is new with each start.

const DOMAIN = "kestrel.localhost";
const SETTING_LIFE_S = 400 * 24 * 3600;
const SCREEN_LIFE_S = 30;

/** Whether this page's origin, and so its storage, ends when the node stops. */
export const isOriginOfOneStart = location.hostname.endsWith(`.${DOMAIN}`);

/** @returns {Promise<{ofStart: string, ofApi: string}>} */
export async function origins() {
  const { host, port, api } = await (await fetch("/origins.json")).json();
  const [ofStart, ofApi] = [new URL(`http://${host}:${port}`), new URL(`http://${api}`)];
  // The port may be forwarded under another number.
  if (ofStart.port === ofApi.port) ofStart.port = ofApi.port = location.port;
  return { ofStart: ofStart.origin, ofApi: ofApi.origin };
}

/** @type {(name: string) => ?string} */
function cookie(name) {
  const pair = document.cookie.split("; ").find((pair) => pair.startsWith(`${name}=`));
  return new URLSearchParams(pair).get(name);
}

/**
 * The origins of all starts share their cookies. Any program on this machine can read and change them, so they hold no secret.
 * @param {string} name
 * @param {string} value
 * @param {number} seconds
 */
function setCookie(name, value, seconds) {
  if (isOriginOfOneStart) document.cookie = `${name}=${encodeURIComponent(value)}; Domain=${DOMAIN}; Path=/; Max-Age=${seconds}`;
}

/**
 * A setting of this browser's, which outlasts a start.
 * @param {string} name
 */
export const setting = (name) => localStorage.getItem(name) ?? cookie(name);

/**
 * @param {string} name
 * @param {string} value
 */
export function changeSetting(name, value) {
  localStorage.setItem(name, value);
  setCookie(name, value, SETTING_LIFE_S);
}

/**
 * Tells the page that this tab loads next, perhaps at another start's origin, which screen to return to.
 * @param {?string} hash
 */
export const passScreenOn = (hash) => hash && setCookie("screen", hash, SCREEN_LIFE_S);

/** The screen that was passed on, or else the first one. */
export function takePassedScreen() {
  const hash = cookie("screen");
  setCookie("screen", "", 0);
  return hash?.startsWith("#/") ? hash : "";
}
