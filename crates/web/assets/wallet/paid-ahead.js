// Grants that are the owner's already, and that join her money on their day.

import { note } from "../common/icons.js";
import { longDay, money, t } from "../common/text.js";
import { state } from "./state.js";

/**
 * The day in the agency's time zone.
 * @param {number} seconds
 */
const dueDay = (seconds) => longDay(seconds, /** @type {any} */ (state.wallet)?.notice?.time_zone ?? "UTC");

/** @param {{due_at: number}} payment */
export const dueInBrief = (payment) => t("due-on", { day: dueDay(payment.due_at) });

/** @param {{amount: number, due_at: number}} grant */
export const dueNote = ({ amount, due_at: due }) => note("plain", "wait", t("paid-ahead", { amount: money(amount), day: dueDay(due) }));
