// Dates in time zones come out as they do in Node.js.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DateTime } from "luxon";
import { inSandbox } from "./support.js";

async function assertAsInNode<T>(run: (given: T) => string[], given: T, imports?: string) {
  // Some versions of Node.js put a narrow space before AM and PM.
  const expected = run(given).map((it) => it.replaceAll("\u202f", " "));
  assert.deepEqual(await inSandbox(run, given, imports), expected);
}

test("each set of fields is laid out as in Node.js", async () => {
  const [n, two] = ["numeric", "2-digit"] as const;
  const dates: Intl.DateTimeFormatOptions[] = [{}, { weekday: "long" }, { year: n }, { day: two }];
  for (const month of [n, two, "short", "long", "narrow"] as const) {
    const day = { month, day: n };
    dates.push({ month }, { month, year: n }, day, { ...day, year: two });
    dates.push({ ...day, weekday: "short" }, { ...day, weekday: "long", year: n, era: "short" });
  }
  const times: Intl.DateTimeFormatOptions[] = [
    {},
    { timeZoneName: "longOffset" },
    { hour: n },
    { hour: two, minute: n, timeZoneName: "short" },
    { hour: n, minute: two, second: two, hourCycle: "h23" },
    { hour: n, minute: n, second: n, fractionalSecondDigits: 2, timeZoneName: "shortOffset" },
  ];
  const all = dates.flatMap((date) => times.map((time) => ({ ...date, ...time })));
  for (const dateStyle of [undefined, "full", "long", "medium", "short"] as const) {
    for (const timeStyle of [undefined, "long", "medium", "short"] as const) {
      all.push({ dateStyle, timeStyle });
    }
  }
  const format = (all: Intl.DateTimeFormatOptions[]) =>
    all.map((options) => {
      const format = new Intl.DateTimeFormat("en-US", { ...options, timeZone: "Asia/Kolkata" });
      return `${JSON.stringify(options)} ${format.format(Date.UTC(2021, 2, 4, 19, 6, 7, 890))}`;
    });
  await assertAsInNode(format, all);
});

test("zones have their offsets and short names, in winter and in summer", async () => {
  const zones = `America/New_York America/Phoenix America/Anchorage America/Havana America/St_Johns
    Pacific/Honolulu Europe/London europe/berlin Asia/Shanghai Asia/Manila Australia/Lord_Howe UTC`;
  const format = (zones: string[]) =>
    zones.flatMap((timeZone) =>
      [Date.UTC(2020, 0, 9), Date.UTC(2020, 6, 9, 12)].map((time) =>
        new Date(time).toLocaleString("en-US", { timeZone, timeZoneName: "short" }),
      ),
    );
  await assertAsInNode(format, zones.split(/\s+/));
});

test("luxon reckons across a change of the clocks", async () => {
  const reckon = (zone: string) => {
    const opens = DateTime.fromISO("2021-03-13T02:30", { zone, locale: "en-US" });
    return [opens, opens.plus({ days: 1 }), opens.setZone("Asia/Tokyo").startOf("week")].flatMap(
      (it) => [
        `${it.toISO()} ${it.toMillis()} ${it.isInDST}`,
        it.toFormat("cccc d LLL yyyy, HH:mm ZZZZ ZZ"),
        it.toLocaleString(DateTime.DATETIME_FULL),
        String(it.setZone("Nowhere/Else").isValid),
      ],
    );
  };
  await assertAsInNode(reckon, "America/New_York", 'import { DateTime } from "luxon";');
});
