// Words and numbers in the reader's language. To add one, copy `locales/en` and name it here.

import { FluentBundle, FluentResource } from "../vendor/fluent.js";
import { h } from "./dom.js";
import { changeSetting, setting } from "./origins.js";

const LANGUAGES = {
  en: { name: "English", dir: "ltr" },
  fr: { name: "Français", dir: "ltr" },
  ar: { name: "العربية", dir: "rtl" },
};

const wishes = [setting("language"), ...navigator.languages];
const locale = wishes.find((wish) => wish && Object.hasOwn(LANGUAGES, wish.split("-")[0])) ?? "en";
const language = locale.split("-")[0];
const bundle = new FluentBundle(locale);

/** Loads `common.ftl` and a page's own file, and sets the page's language and direction. */
export async function loadTexts(page) {
  const files = ["common", page].map(async (name) => (await fetch(`/assets/locales/${language}/${name}.ftl`)).text());
  for (const text of await Promise.all(files)) bundle.addResource(new FluentResource(text));
  Object.assign(document.documentElement, { lang: language, dir: LANGUAGES[language].dir });
  document.title = t(`${page}-title`);
}

/** A text. One that is missing throws, so that tests notice. */
export function t(id, values) {
  if (!bundle.hasMessage(id)) throw new Error(`no text is called ${id}`);
  return bundle.formatPattern(bundle.getMessage(id).value, values);
}

/** Why a call failed, in plain words. */
export function explain(error) {
  if (!error.status) return t("problem-no-answer");
  if (error.status === 401) return t("problem-token");
  return bundle.hasMessage(`problem-${error.code}`) ? t(`problem-${error.code}`, { number: error.number ?? 0 }) : error.message;
}

const DECIMALS = { minimumFractionDigits: 2, maximumFractionDigits: 2 };
const plain = new Intl.NumberFormat(locale, DECIMALS);
const signed = new Intl.NumberFormat(locale, { ...DECIMALS, signDisplay: "exceptZero" });

/** Dividing by 100 would round a large amount. One above 2^53 has been rounded already, and is marked. */
function format(style, cents) {
  if (!Number.isSafeInteger(cents)) return `≈${style.format(cents / 100)}`;
  return style.format(`${cents}e-2`);
}

/** 1250 as 12.50. */
export const money = (cents) => format(plain, cents);

/** 1250 as +12.50. */
export const change = (cents) => format(signed, cents);

/** A count, with its thousands marked. */
export const count = (number) => number.toLocaleString(locale);

/** Seconds since 1970, as a time of day if that is today. With `isDayOnly`, only their day in UTC is known. */
export function when(seconds, isDayOnly = false) {
  const time = new Date(seconds * 1000);
  if (isDayOnly) return time.toLocaleDateString(locale, { day: "numeric", month: "short", timeZone: "UTC" });
  const isToday = time.toDateString() === new Date().toDateString();
  return time.toLocaleString(locale, { ...(!isToday && { day: "numeric", month: "short" }), hour: "numeric", minute: "2-digit" });
}

/**
 * When a payment arrived here, or else its payer's date. Empty for a payment with neither.
 * @param {{time: ?number, day_only: boolean, arrived: ?number}} payment
 * @returns {string}
 */
export function dateOf({ time, day_only: isDayOnly, arrived }) {
  if (typeof arrived === "number") return when(arrived);
  return time === null ? "" : when(time, isDayOnly);
}

/**
 * The day of that, with its weekday.
 * @param {{time: ?number, day_only?: boolean, arrived?: ?number}} payment
 * @returns {string}
 */
export function dayOf({ time, day_only: isDayOnly, arrived }) {
  const seconds = arrived ?? time;
  if (seconds === null) return "";
  const timeZone = isDayOnly && typeof arrived !== "number" ? "UTC" : undefined;
  return new Date(seconds * 1000).toLocaleDateString(locale, { weekday: "long", day: "numeric", month: "long", timeZone });
}

/**
 * What its payer's clock said, with the year, if that is far from its arrival. Otherwise empty.
 * @param {{time: ?number, day_only: boolean, arrived: ?number}} payment
 * @returns {string}
 */
export function payersDateOf({ time, day_only: isDayOnly, arrived }) {
  if (typeof arrived !== "number" || time === null || Math.abs(arrived - time) <= (isDayOnly ? 25 : 1) * 3600) return "";
  const format = isDayOnly ? { timeZone: "UTC" } : { timeStyle: /** @type {const} */ ("short") };
  return t("payers-date", { time: new Date(time * 1000).toLocaleString(locale, { dateStyle: "medium", ...format }) });
}

/** Seconds since 1970, as a date with its year. */
export const day = (seconds) => new Date(seconds * 1000).toLocaleDateString(locale, { dateStyle: "medium" });

/**
 * A day such as 2027-06-30, whatever this device's time zone.
 * @param {string} date
 */
export const calendarDay = (date) => longDay(Date.parse(date) / 1000, "UTC");

/**
 * Seconds since 1970, as the day in a time zone.
 * @param {number} seconds
 * @param {string} timeZone
 */
export const longDay = (seconds, timeZone) => new Date(seconds * 1000).toLocaleDateString(locale, { dateStyle: "long", timeZone });

/** Seconds since 1970, as "3 days ago". */
export function ago(seconds) {
  const minutes = Math.max(1, (Date.now() / 1000 - seconds) / 60);
  const [unit, length] = [["day", 24 * 60], ["hour", 60], ["minute", 1]].find(([, length]) => minutes >= length);
  return new Intl.RelativeTimeFormat(locale).format(-Math.floor(minutes / length), unit);
}

/** What somebody typed, as cents, or null. Arabic and Persian digits are digits too. */
export function toCents(typed) {
  // A pasted amount may have direction marks, and a currency's sign at one end. A cent's sign would change the sum.
  const bare = typed.replace(/[\u061c\u200e\u200f\u2066-\u2069]/g, "").replace(/^\s*(?![¢￠])\p{Sc}|(?![¢￠])\p{Sc}\s*$/u, "");
  const digits = bare.trim().replace(/[٠-٩۰-۹]/g, (digit) => digit.charCodeAt(0) % 16);
  const marked = digits.replaceAll("،", ",");
  // Thousands are marked as `money` prints them. Decimals, a second mark or the Arabic mark show that they are thousands.
  const grouped = marked.match(/^[1-9]\d{0,2}([.,٬\s])\d{3}(\1\d{3})*((?!\1)[.,٫]\d{1,2})?$/);
  const isThousands = grouped && (grouped[2] || grouped[3] || !".,".includes(grouped[1]));
  // Otherwise three digits after the mark may be thousands or not, so they are refused rather than guessed at.
  const parts = (isThousands ? marked.replaceAll(grouped[1], "") : marked).match(/^(\d{0,12})(?:[.,٫](\d{0,2}))?$/);
  return parts && /\d/.test(digits) ? Number(parts[1] + (parts[2] ?? "").padEnd(2, "0")) : null;
}

/** A button for each other language, in that language. */
export function languageButtons() {
  const choose = (code) => () => {
    changeSetting("language", code);
    location.reload();
  };
  const others = Object.entries(LANGUAGES).filter(([code]) => code !== language);
  return others.map(([code, { name }]) => h("button.small", { lang: code, onclick: choose(code) }, name));
}
