// Reading a request's QR code, from the live camera or from a photo.
//
// Few browsers can decode one, and none lends its camera to a page that came over plain HTTP from another device.
// So the node decodes pictures too, and a photo always works.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { explain, t } from "../common/text.js";
import { heading, to } from "./parts.js";
import { takeRequest } from "./pay.js";

const FRAME_EVERY_MS = 250;
const FRAME_SIDE = 720;
// Shrinking a photo of a screen blurs its pixels into the code's modules, so a smaller size may read where a larger fails.
const PHOTO_SIDES = [1280, 800, 480];

export function scan(_, { left }) {
  const [video, complaint] = [h("video.viewfinder", { playsinline: true, hidden: true }), h("div.stack", { role: "alert" })];
  const complain = (error) => show(complaint, note("bad", "warning", explain(error)));
  const take = (text) => !left.aborted && takeRequest(text).catch(complain);

  const onchange = async ({ target }) => {
    const photo = await createImageBitmap(target.files[0]).catch(() => null);
    target.value = "";
    for (const side of photo ? PHOTO_SIDES : []) {
      const text = await read(photo, photo.width, photo.height, side);
      if (text) return take(text);
    }
    complain({ status: 422, code: "no-code" });
  };
  film(video, left, take);
  return [
    heading(t("scan"), to("pay")),
    video,
    complaint,
    h("label.button.main", {}, icon("camera"), t("take-photo"), h("input.unseen", { type: "file", accept: "image/*", capture: "environment", onchange })),
  ];
}

async function film(video, left, take) {
  const camera = await navigator.mediaDevices?.getUserMedia({ video: { facingMode: "environment" } }).catch(() => null);
  if (!camera) return;
  Object.assign(video, { srcObject: camera, muted: true, hidden: false });
  await video.play().catch(() => {});
  while (!left.aborted) {
    const text = video.videoWidth > 0 && (await read(video, video.videoWidth, video.videoHeight, FRAME_SIDE));
    if (text) await take(text);
    await new Promise((resume) => setTimeout(resume, FRAME_EVERY_MS));
  }
  for (const track of camera.getTracks()) track.stop();
}

/** The text of a code in a picture, which is first shrunk to fit a square of `side`. */
async function read(picture, fullWidth, fullHeight, side) {
  const scale = Math.min(1, side / Math.max(fullWidth, fullHeight));
  const [width, height] = [fullWidth, fullHeight].map((length) => Math.ceil(length * scale - 0.5));
  const canvas = h("canvas", { width, height });
  const context = Object.assign(canvas.getContext("2d"), { imageSmoothingQuality: "high" });
  context.drawImage(picture, 0, 0, width, height);

  const native = "BarcodeDetector" in window && (await new BarcodeDetector().detect(canvas).catch(() => []));
  if (native?.length) return native[0].rawValue;
  const { data } = context.getImageData(0, 0, width, height);
  const grey = new Uint8Array(width * height).map((_, at) => (data[4 * at] + 2 * data[4 * at + 1] + data[4 * at + 2]) / 4);
  return call(`request/scan?width=${width}`, { body: grey }).then(({ text }) => text, () => null);
}
