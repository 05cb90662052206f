// Showing and reading QR codes. The process that served the page draws and decodes them: see `web/src/qr`.
//
// Few browsers can decode one, and none lends its camera to a page that came over plain HTTP from another device.
// So a photo is offered too.

import { call } from "./api.js";
import { h, show, svg } from "./dom.js";
import { icon, note } from "./icons.js";
import { explain, t } from "./text.js";

/** @typedef {{size: number, path: string}} Drawing */

// The standard asks for four blank modules around a code.
const MARGIN = 4;
const SHOW_EACH_MS = 250;
const CAMERA_RETRY_MS = 1000;
const FIRST_PICTURE_WITHIN_MS = 10_000;
// A picture is taken more often than an animated code changes, so that few of its frames are missed.
const PICTURE_EVERY_MS = 80;
// Shrinking a picture of a screen blurs its pixels into the code's modules, so a smaller size may read where a larger fails.
const FILM_SIDES = [1280, 960];
const PHOTO_SIDES = [1280, 800, 480];

/** @type {(ms: number) => Promise<void>} */
const sleep = (ms) => new Promise((resume) => setTimeout(resume, ms));

/**
 * A code that has been drawn.
 * @param {Drawing} drawing
 * @param {string} label
 */
export function picture({ size, path }, label) {
  const viewBox = `${-MARGIN} ${-MARGIN} ${size + 2 * MARGIN} ${size + 2 * MARGIN}`;
  return svg("svg.qr", { viewBox, role: "img", "aria-label": label }, svg("path", { d: path }));
}

/**
 * Shows a text as a code, or several in turn until the screen is `left`.
 * @param {string[]} texts
 * @param {AbortSignal} left
 */
export function qrCode(texts, left, label = t("qr-code")) {
  const place = h("div.stack");
  /** @type {Element[]} */
  const pictures = [];
  const animate = async () => {
    for (let turn = 0; !left.aborted && (turn === 0 || texts.length > 1); turn++) {
      const [at, shown] = [turn % texts.length, sleep(SHOW_EACH_MS)];
      pictures[at] ??= picture(await call("qr", { body: { text: texts[at] } }), label);
      place.replaceChildren(pictures[at]);
      await shown;
    }
  };
  animate().catch((error) => show(place, note("bad", "warning", explain(error))));
  return place;
}

/**
 * A viewfinder and a button for a photo. `take` gets the text of each code that is seen, one at a time, until the screen is
 * `left`. What it throws goes to `complain`.
 * @param {{left: AbortSignal, take: (text: string) => Promise<unknown>, complain: (error: unknown) => void}} screen
 */
export function scanner({ left, take, complain }) {
  const video = h("video.viewfinder", { playsinline: true, hidden: true });
  /** @param {string} text */
  const offer = (text) => !left.aborted && take(text).catch(complain);
  /** @param {{target: HTMLInputElement}} event */
  const onchange = async ({ target }) => {
    const [file] = target.files ?? [];
    const photo = await createImageBitmap(file).catch(() => null);
    target.value = "";
    for (const side of PHOTO_SIDES) {
      const text = photo && (await read(photo, photo.width, photo.height, side));
      if (text) return offer(text);
    }
    complain({ status: 422, code: "no-code" });
  };
  film(video, left, offer);
  const input = h("input.unseen", { type: "file", accept: "image/*", capture: "environment", onchange });
  return [video, h("label.button.main", {}, icon("camera"), t("take-photo"), input)];
}

/**
 * A camera that is busy, is missing or has failed to start is tried again until the screen is `left`.
 * @param {AbortSignal} left
 * @returns {Promise<?MediaStream>}
 */
async function openCamera(left) {
  while (!left.aborted) {
    try {
      return await navigator.mediaDevices.getUserMedia({ video: { facingMode: "environment", width: { ideal: 1280 } } });
    } catch (error) {
      if (!(error instanceof DOMException && ["NotReadableError", "NotFoundError", "AbortError"].includes(error.name))) break;
      await sleep(CAMERA_RETRY_MS);
    }
  }
  return null;
}

/**
 * A camera that another app has taken, or that gives no picture, is opened again.
 * @param {HTMLVideoElement} video
 * @param {AbortSignal} left
 * @param {(text: string) => unknown} offer
 */
async function film(video, left, offer) {
  for (let camera; (camera = await openCamera(left)); await sleep(CAMERA_RETRY_MS)) {
    Object.assign(video, { srcObject: camera, muted: true, hidden: false });
    video.play().catch(() => {});
    const blankUntil = performance.now() + FIRST_PICTURE_WITHIN_MS;
    for (let turn = 0; !left.aborted && camera.active && (video.videoWidth > 0 || performance.now() < blankUntil); turn++) {
      const [rested, side] = [sleep(PICTURE_EVERY_MS), FILM_SIDES[turn % FILM_SIDES.length]];
      const text = video.videoWidth > 0 && (await read(video, video.videoWidth, video.videoHeight, side));
      if (text) await offer(text);
      await rested;
    }
    for (const track of camera.getTracks()) track.stop();
  }
}

/**
 * The text of a code in a picture, which is first shrunk to fit a square of `side`.
 * @param {CanvasImageSource} source
 * @param {number} fullWidth
 * @param {number} fullHeight
 * @param {number} side
 * @returns {Promise<?string>}
 */
async function read(source, fullWidth, fullHeight, side) {
  const scale = Math.min(1, side / Math.max(fullWidth, fullHeight));
  const [width, height] = [fullWidth, fullHeight].map((length) => Math.ceil(length * scale - 0.5));
  const canvas = h("canvas", { width, height });
  const context = Object.assign(canvas.getContext("2d"), { imageSmoothingQuality: "high" });
  context.drawImage(source, 0, 0, width, height);

  const { BarcodeDetector: Detector } = /** @type {any} */ (window);
  const native = Detector && (await new Detector().detect(canvas).catch(() => []));
  if (native?.length) return native[0].rawValue;
  const { data } = context.getImageData(0, 0, width, height);
  const grey = new Uint8Array(width * height).map((_, at) => (data[4 * at] + 2 * data[4 * at + 1] + data[4 * at + 2]) / 4);
  return call(`request/scan?width=${width}`, { body: grey }).then(({ text }) => text, () => null);
}
