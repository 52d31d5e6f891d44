// `Intl.DateTimeFormat`, in American English and any time zone, which is what libraries of dates need.
// It throws a `RangeError` at a locale or an option that it would have to ignore.

import { host } from "../host.js";

type Options = Intl.DateTimeFormatOptions;
type Part = { type: string; value: string };

const NUMBERS = ["numeric", "2-digit"];
const WORDS = ["long", "short", "narrow"];

/** The values that each option may have. */
const SUPPORTED: Record<string, unknown[]> = {
  localeMatcher: ["lookup", "best fit"],
  formatMatcher: ["best fit"],
  calendar: ["gregory"],
  numberingSystem: ["latn"],
  hourCycle: ["h11", "h12", "h23", "h24"],
  weekday: WORDS,
  era: WORDS,
  year: NUMBERS,
  month: [...NUMBERS, ...WORDS],
  day: NUMBERS,
  dayPeriod: [],
  hour: NUMBERS,
  minute: NUMBERS,
  second: NUMBERS,
  fractionalSecondDigits: [1, 2, 3],
  timeZoneName: ["short", "shortOffset", "longOffset"],
  dateStyle: ["full", "long", "medium", "short"],
  timeStyle: ["long", "medium", "short"],
};

const DATE: Options = { year: "numeric", month: "numeric", day: "numeric" };
const TIME: Options = { hour: "numeric", minute: "2-digit", second: "2-digit" };
const DATE_STYLES: Record<string, Options> = {
  full: { ...DATE, weekday: "long", month: "long" },
  long: { ...DATE, month: "long" },
  medium: { ...DATE, month: "short" },
  short: { ...DATE, year: "2-digit" },
};
const TIME_STYLES: Record<string, Options> = {
  long: { ...TIME, timeZoneName: "short" },
  medium: TIME,
  short: { hour: "numeric", minute: "2-digit" },
};

const DATE_FIELDS = ["weekday", "year", "month", "day"] as const;
const TIME_FIELDS = ["hour", "minute", "second", "fractionalSecondDigits"] as const;

/** By the fields that are asked for. The second is for a month that is a word. */
const LAYOUTS: Record<string, [string, string?]> = {
  "": [""],
  weekday: ["weekday"],
  year: ["year"],
  month: ["month"],
  day: ["day"],
  "year month": ["month/year", "month year"],
  "month day": ["month/day", "month day"],
  "year month day": ["month/day/year", "month day, year"],
  "weekday month day": ["weekday, month/day", "weekday, month day"],
  "weekday year month day": ["weekday, month/day/year", "weekday, month day, year"],
  hour: ["hour"],
  "hour minute": ["hour:minute"],
  "hour minute second": ["hour:minute:second"],
  "hour minute second fractionalSecondDigits": ["hour:minute:second.fractionalSecond"],
};

const WEEKDAYS = "Sunday Monday Tuesday Wednesday Thursday Friday Saturday".split(" ");
const MONTHS =
  "January February March April May June July August September October November December".split(
    " ",
  );

/** American English shortens only the names of America's zones. With their offsets in hours. */
const SHORT_NAMES: Record<string, number> = {
  ...{ AST: -4, EST: -5, CST: -6, MST: -7, PST: -8, AKST: -9, HST: -10, UTC: 0 },
  ...{ ADT: -3, EDT: -4, CDT: -5, MDT: -6, PDT: -7, AKDT: -8, HDT: -9 },
};

const isEnglish = (locale: unknown) => /^en(-us)?$/i.test(String(locale));
const unsupported = (what: string) => new RangeError(`\`Intl.DateTimeFormat\` lacks ${what} here`);
const pad = (number: number, digits = 2) => String(number).padStart(digits, "0");

function zoneAt(name: string, time: number) {
  const zone = name === "UTC" ? (["UTC", 0, "UTC"] as const) : host.zone(name, time);
  if (!zone) throw new RangeError(`there is no time zone \`${name}\``);
  return zone;
}

function nameZone(style: string | undefined, seconds: number, short: string): string {
  if (style === "short" && SHORT_NAMES[short] === seconds / 3600) return short;
  if (seconds === 0) return "GMT";
  const [size, isLong] = [Math.abs(seconds), style === "longOffset"];
  const hours = pad(Math.floor(size / 3600), isLong ? 2 : 1);
  const minutes = isLong || size % 3600 ? `:${pad(Math.floor(size / 60) % 60)}` : "";
  return `GMT${seconds < 0 ? "-" : "+"}${hours}${minutes}${size % 60 ? `:${pad(size % 60)}` : ""}`;
}

/** Checks the options, and puts fields in the place of styles and defaults. */
function resolve(given: Options, wanted?: "date" | "time" | "both"): Options {
  let options: Options = {};
  for (const [name, values] of Object.entries(SUPPORTED)) {
    const value = Reflect.get(given, name);
    if (value === undefined) continue;
    if (!values.includes(value)) throw unsupported(`\`${name}: ${value}\``);
    Reflect.set(options, name, value);
  }
  const has = (fields: readonly (keyof Options)[]) => fields.some((it) => options[it]);
  const { dateStyle = "", timeStyle = "" } = options;
  if (dateStyle || timeStyle) {
    const isUnwanted = wanted === "date" ? timeStyle : wanted === "time" && dateStyle;
    if (isUnwanted || has([...DATE_FIELDS, ...TIME_FIELDS, "era", "timeZoneName"])) {
      throw new TypeError("a style cannot be used with these options");
    }
    options = { ...options, ...DATE_STYLES[dateStyle], ...TIME_STYLES[timeStyle] };
  } else if (wanted === "date" || wanted === "time") {
    const [fields, defaults] = wanted === "date" ? [DATE_FIELDS, DATE] : [TIME_FIELDS, TIME];
    if (!has(fields)) options = { ...options, ...defaults };
  } else if (!has([...DATE_FIELDS, ...TIME_FIELDS])) {
    options = { ...options, ...DATE, ...(wanted && TIME) };
  }
  const { hour12 } = given;
  const hourCycle = hour12 === undefined ? (options.hourCycle ?? "h12") : hour12 ? "h12" : "h23";
  const timeZone = zoneAt(String(given.timeZone ?? "UTC"), 0)[0];
  return { ...options, timeZone, ...(options.hour && { hourCycle, hour12: hourCycle < "h2" }) };
}

/** The names of parts, and the text between them. */
function layoutOf(options: Options): string[] {
  const { era, year, month = "numeric", hour12, timeZoneName } = options;
  const lay = (all: readonly (keyof Options)[]) => {
    const fields = all.filter((it) => options[it]).join(" ");
    const layouts = LAYOUTS[fields];
    if (!layouts || (era && !year)) throw unsupported("this set of fields");
    return (WORDS.includes(month) && layouts[1]) || layouts[0];
  };
  const date = `${lay(DATE_FIELDS)}${era ? " era" : ""}`;
  const time = [lay(TIME_FIELDS), hour12 && "dayPeriod", timeZoneName && "timeZoneName"];
  const between = month === "long" ? " ~ " : date === "weekday" && !timeZoneName ? " " : ", ";
  const whole = [date, time.filter(Boolean).join(" ")].filter(Boolean).join(between);
  return whole.split(/\b/).map((it) => it.replace("~", "at"));
}

export class DateTimeFormat {
  readonly #locale: string;
  readonly #options: Options;
  readonly #layout: string[];

  constructor(
    locales?: string | string[],
    options: Options = {},
    wanted?: "date" | "time" | "both",
  ) {
    const [locale = "en-US"] = [locales].flat();
    if (!isEnglish(locale)) throw unsupported(`the locale \`${locale}\`, or any but \`en-US\`,`);
    this.#locale = locale.length === 2 ? "en" : "en-US";
    this.#options = resolve(options, wanted);
    this.#layout = layoutOf(this.#options);
  }

  static supportedLocalesOf(locales: string | string[] = []): string[] {
    return [locales].flat().filter(isEnglish);
  }

  resolvedOptions(): Options & { locale: string } {
    return { locale: this.#locale, calendar: "gregory", numberingSystem: "latn", ...this.#options };
  }

  readonly format = (date?: Date | number): string =>
    this.formatToParts(date)
      .map((part) => part.value)
      .join("");

  formatToParts(date: Date | number = Date.now()): Part[] {
    const options = this.#options;
    const time = new Date(Number(date)).getTime();
    const [, seconds, short] = zoneAt(options.timeZone ?? "UTC", time);
    const local = new Date(time + 1000 * seconds);
    if (Number.isNaN(local.getTime())) throw new RangeError("the time is not valid");

    const number = (style: string | undefined, value: number) =>
      style === "2-digit" ? pad(value % 100) : String(value);
    const word = (style: string | undefined, value = "") =>
      style === "long" ? value : value.slice(0, style === "short" ? 3 : 1);
    const [year, month, hours] = [local.getUTCFullYear(), local.getUTCMonth(), local.getUTCHours()];
    const hour = { h11: hours % 12, h12: hours % 12 || 12, h23: hours, h24: hours || 24 };
    const eras = year > 0 ? ["Anno Domini", "AD", "A"] : ["Before Christ", "BC", "B"];
    const values: Record<string, string | undefined> = {
      weekday: word(options.weekday, WEEKDAYS[local.getUTCDay()]),
      era: eras[WORDS.indexOf(options.era ?? "")],
      year: number(options.year, year > 0 ? year : 1 - year),
      month: WORDS.includes(options.month ?? "")
        ? word(options.month, MONTHS[month])
        : number(options.month, month + 1),
      day: number(options.day, local.getUTCDate()),
      hour: number(options.hour12 ? options.hour : "2-digit", hour[options.hourCycle ?? "h12"]),
      minute: pad(local.getUTCMinutes()),
      second: pad(local.getUTCSeconds()),
      fractionalSecond: pad(local.getUTCMilliseconds(), 3).slice(0, options.fractionalSecondDigits),
      dayPeriod: hours < 12 ? "AM" : "PM",
      timeZoneName: nameZone(options.timeZoneName, seconds, short),
    };
    return this.#layout.map((it) => ({
      type: it in values ? it : "literal",
      value: values[it] ?? it,
    }));
  }
}
