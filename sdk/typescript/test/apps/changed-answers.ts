// What a deploy may make of the `Desk` in `answers.ts`, for the tests in `crates/roost-sandbox`.

import { app, callback, t, write } from "roost-sdk";

class Widened {
  issued = callback(
    { outcome: t.boolean(), returns: t.object({ seat: t.string(), doorCode: t.string() }) },
    () => ({ seat: "A1", doorCode: "4711" }),
  );
  reserve = write({ returns: t.object({ seat: t.string(), row: t.int() }) }, () => ({
    seat: "A1",
    row: 1,
  }));
}

class Renamed {
  issued = callback(
    { outcome: t.boolean(), returns: t.object({ place: t.string(), doorCode: t.string() }) },
    () => ({ place: "A1", doorCode: "4711" }),
  );
  reserve = write({ returns: t.object({ place: t.string() }) }, () => ({ place: "A1" }));
}

export default app({ classes: { widened: Widened, renamed: Renamed } });
