// Reading a request's QR code.

import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { scanner } from "../common/qr.js";
import { explain, t } from "../common/text.js";
import { heading, to } from "./parts.js";
import { takeRequest } from "./pay.js";

/**
 * @param {unknown} _
 * @param {{left: AbortSignal}} screen
 */
export function scan(_, { left }) {
  const complaint = h("div.stack", { role: "alert" });
  /** @param {unknown} error */
  const complain = (error) => show(complaint, note("bad", "warning", explain(error)));
  return [heading(t("scan"), to("pay")), complaint, scanner({ left, take: takeRequest, complain })];
}
