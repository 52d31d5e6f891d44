import { app, callback, effect, t, write } from "roost-sdk";

const pay = effect({ name: "pay", args: {}, returns: t.boolean() }, async () => true);

// The callback's own answer has no prototype, so only a copy that the host makes inherits this.
Object.defineProperty(Object.prototype, "isCopy", { value: true, writable: true });
const returns = t.object({ isCopy: t.optional(t.boolean()) });

class Booth {
  issued = callback({ outcome: t.boolean(), returns }, () => Object.create(null));
  reserve = write({ returns }, (_, turn) => turn.run(pay, {}, this.issued));
  reserveWithNote = write(
    { returns: t.object({ isCopy: t.optional(t.boolean()), note: t.optional(t.string()) }) },
    (_, turn) => turn.run(pay, {}, this.issued),
  );
}

export default app({ classes: { booth: Booth }, effects: [pay] });
