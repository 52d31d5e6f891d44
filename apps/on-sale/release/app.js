(() => {
  var __defProp = Object.defineProperty;
  var __export = (target, all) => {
    for (var name in all)
      __defProp(target, name, { get: all[name], enumerable: true });
  };

  // roost-sdk/dist/src/host.js
  var host = Reflect.get(globalThis, "__roost");
  var UNLISTED = -1;

  // roost-sdk/dist/src/web/console.js
  function show(value) {
    if (value instanceof Error)
      return `${value}
${value.stack}`;
    if (typeof value !== "object")
      return String(value);
    try {
      return JSON.stringify(value instanceof Map || value instanceof Set ? [...value] : value);
    } catch {
      return Object.prototype.toString.call(value);
    }
  }
  function logger(level) {
    return (...values) => host.log(level, values.map(show).join(" "));
  }
  var console2 = {
    debug: logger("debug"),
    log: logger("info"),
    info: logger("info"),
    warn: logger("warn"),
    error: logger("error")
  };

  // roost-sdk/dist/src/web/events.js
  var events_exports = {};
  __export(events_exports, {
    AbortController: () => AbortController2,
    AbortSignal: () => AbortSignal,
    Event: () => Event,
    EventTarget: () => EventTarget
  });
  var Event = class {
    type;
    target = null;
    constructor(type) {
      this.type = type;
    }
  };
  var EventTarget = class {
    /** For each type of event, its listeners and whether each is to be called only once. */
    #listeners = /* @__PURE__ */ new Map();
    addEventListener(type, listener, options) {
      if (options?.signal?.aborted)
        return;
      options?.signal?.addEventListener("abort", () => this.removeEventListener(type, listener));
      const listeners = this.#listeners.get(type) ?? /* @__PURE__ */ new Map();
      this.#listeners.set(type, listeners.set(listener, options?.once ?? false));
    }
    removeEventListener(type, listener) {
      this.#listeners.get(type)?.delete(listener);
    }
    dispatchEvent(event) {
      event.target = this;
      for (const [listener, isOnce] of [...this.#listeners.get(event.type) ?? []]) {
        if (isOnce)
          this.removeEventListener(event.type, listener);
        try {
          if (typeof listener === "function")
            listener.call(this, event);
          else
            listener.handleEvent(event);
        } catch (error) {
          console.error(error);
        }
      }
      return true;
    }
  };
  var AbortSignal = class extends EventTarget {
    aborted = false;
    reason;
    onabort = null;
    static abort(reason) {
      const controller = new AbortController2();
      controller.abort(reason);
      return controller.signal;
    }
    static any(signals) {
      const controller = new AbortController2();
      for (const signal of signals) {
        if (signal.aborted)
          controller.abort(signal.reason);
        else
          signal.addEventListener("abort", () => controller.abort(signal.reason));
      }
      return controller.signal;
    }
    static timeout(milliseconds) {
      const controller = new AbortController2();
      const abort = () => controller.abort(new DOMException("the time ran out", "TimeoutError"));
      setTimeout(abort, milliseconds);
      return controller.signal;
    }
    throwIfAborted() {
      if (this.aborted)
        throw this.reason;
    }
  };
  var AbortController2 = class {
    signal = new AbortSignal();
    abort(reason = new DOMException("it was aborted", "AbortError")) {
      if (this.signal.aborted)
        return;
      Object.assign(this.signal, { aborted: true, reason });
      const event = new Event("abort");
      this.signal.dispatchEvent(event);
      this.signal.onabort?.(event);
    }
  };

  // roost-sdk/dist/src/web/bytes.js
  function view(source) {
    if (source instanceof ArrayBuffer)
      return new Uint8Array(source);
    if (!ArrayBuffer.isView(source))
      throw new TypeError("bytes are an ArrayBuffer or a view of one");
    return new Uint8Array(source.buffer, source.byteOffset, source.byteLength);
  }
  function join(parts) {
    const whole = new Uint8Array(parts.reduce((sum, part2) => sum + part2.length, 0));
    let at = 0;
    for (const part2 of parts) {
      whole.set(part2, at);
      at += part2.length;
    }
    return whole;
  }

  // roost-sdk/dist/src/web/forms.js
  var bytesOf;
  function encode(part2) {
    if (part2 instanceof Blob)
      return bytesOf(part2);
    const isBytes = part2 instanceof ArrayBuffer || ArrayBuffer.isView(part2);
    return isBytes ? view(part2) : new TextEncoder().encode(String(part2));
  }
  var Blob = class _Blob {
    #bytes;
    size;
    type;
    static {
      bytesOf = (blob) => blob.#bytes;
    }
    constructor(parts = [], { type = "" } = {}) {
      this.#bytes = join(Array.from(parts, encode));
      this.size = this.#bytes.length;
      this.type = /^[ -~]*$/.test(type) ? type.toLowerCase() : "";
    }
    slice(start, end, type) {
      return new _Blob([this.#bytes.subarray(start, end)], { type });
    }
    async bytes() {
      return this.#bytes.slice();
    }
    async arrayBuffer() {
      return this.#bytes.slice().buffer;
    }
    async text() {
      return new TextDecoder().decode(this.#bytes);
    }
  };
  var File = class extends Blob {
    name;
    lastModified;
    constructor(parts, name, options = {}) {
      super(parts, options);
      this.name = name;
      this.lastModified = options.lastModified ?? Date.now();
    }
  };
  function entry(name, value, fileName) {
    if (!(value instanceof Blob))
      return [String(name), String(value)];
    if (value instanceof File && fileName === void 0)
      return [String(name), value];
    return [String(name), new File([value], fileName ?? "blob", value)];
  }
  var FormData = class {
    #entries = [];
    append(name, value, fileName) {
      this.#entries.push(entry(name, value, fileName));
    }
    set(name, value, fileName) {
      const first = this.#entries.findIndex(([it]) => it === String(name));
      this.delete(name);
      this.#entries.splice(first < 0 ? Infinity : first, 0, entry(name, value, fileName));
    }
    delete(name) {
      this.#entries = this.#entries.filter(([it]) => it !== String(name));
    }
    get(name) {
      return this.getAll(name)[0] ?? null;
    }
    getAll(name) {
      return this.#entries.filter(([it]) => it === String(name)).map(([, value]) => value);
    }
    has(name) {
      return this.get(name) !== null;
    }
    forEach(visit, self) {
      for (const [name, value] of this)
        visit.call(self, value, name, this);
    }
    entries() {
      return this.#entries.map((it) => [...it]).values();
    }
    keys() {
      return this.#entries.map(([name]) => name).values();
    }
    values() {
      return this.#entries.map(([, value]) => value).values();
    }
    [Symbol.iterator]() {
      return this.entries();
    }
  };
  for (const [value, { prototype }] of Object.entries({ Blob, File, FormData })) {
    Object.defineProperty(prototype, Symbol.toStringTag, { value, configurable: true });
  }
  var withCrLf = (text) => text.replace(/\r\n|\r|\n/g, "\r\n");
  var quote = (text) => `"${text.replace(/["\r\n]/g, encodeURIComponent)}"`;
  var unquote = (text) => text.replace(/%(22|0D|0A)/g, decodeURIComponent);
  function writeForm(form) {
    const boundary = `roost-${crypto.randomUUID()}`;
    const parts = [...form].flatMap(([name, value]) => {
      const head = `--${boundary}\r
Content-Disposition: form-data; name=${quote(withCrLf(name))}`;
      if (typeof value === "string")
        return [`${head}\r
\r
${withCrLf(value)}\r
`];
      const type2 = value.type || "application/octet-stream";
      return [
        `${head}; filename=${quote(value.name)}\r
Content-Type: ${type2}\r
\r
`,
        value,
        "\r\n"
      ];
    });
    const type = `multipart/form-data; boundary=${boundary}`;
    return new Blob([...parts, `--${boundary}--\r
`], { type });
  }
  function readForm(type, body) {
    const form = new FormData();
    const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
    if (/^application\/x-www-form-urlencoded\s*(;|$)/i.test(type)) {
      for (const pair of new URLSearchParams(`&${decoder.decode(body)}`))
        form.append(...pair);
      return form;
    }
    const parts = host.multipart(type, body);
    if (typeof parts === "string")
      throw new TypeError(`the body is not a form: ${parts}`);
    for (const [name, file, kind = "text/plain", bytes] of parts) {
      if (name === void 0)
        throw new TypeError("a part of the form has no name");
      if (file === void 0)
        form.append(unquote(name), decoder.decode(bytes));
      else
        form.append(unquote(name), new File([bytes], unquote(file), { type: kind }));
    }
    return form;
  }

  // roost-sdk/dist/src/web/operations.js
  var waiting = /* @__PURE__ */ new Map();
  function onCompletion(operation, listener) {
    waiting.set(operation, listener);
  }
  function completion(operation) {
    return new Promise((resolve2) => onCompletion(operation, (...all) => resolve2(all)));
  }
  function cancel(operation) {
    if (waiting.delete(operation))
      host.cancel(operation);
  }
  function settle(operation, first, second, third) {
    waiting.get(operation)?.(first, second, third);
    waiting.delete(operation);
  }

  // roost-sdk/dist/src/web/fetch.js
  function contentOf(body) {
    if (typeof body === "string")
      return body;
    if (body === null || body === void 0)
      return NO_BYTES;
    if (body instanceof URLSearchParams)
      return body.toString();
    if (body instanceof Blob)
      return bytesOf(body).slice();
    if (body instanceof ArrayBuffer || ArrayBuffer.isView(body))
      return view(body).slice();
    throw new TypeError("a body is text, bytes, a Blob, FormData or URLSearchParams");
  }
  function typeOf(body) {
    if (typeof body === "string")
      return "text/plain;charset=UTF-8";
    if (body instanceof URLSearchParams)
      return "application/x-www-form-urlencoded;charset=UTF-8";
    if (body instanceof Blob)
      return body.type;
  }
  var NO_BYTES = new Uint8Array();
  var content = /* @__PURE__ */ Symbol();
  var outgoing;
  var receive;
  var Body = class {
    #content;
    #type;
    #headers;
    /** Headers that the host has checked, until they are read. */
    #received;
    static {
      receive = (body, headers) => {
        body.#received = headers;
      };
      outgoing = (body, status) => {
        if (body.#headers ?? body.#received)
          return [status, body.#content, [...body.headers].flat()];
        return [status, body.#content, body.#type ? ["content-type", body.#type] : []];
      };
    }
    constructor(given2, headers, type) {
      const body = typeof given2 === "object" && given2 instanceof FormData ? writeForm(given2) : given2;
      this.#content = contentOf(body);
      this.#type = type ?? typeOf(body);
      if (headers !== void 0)
        this.#setHeaders(headers);
      if (this.#content === NO_BYTES) {
        Object.defineProperty(this, content, { value: NO_BYTES, configurable: true });
      }
    }
    #setHeaders(given2) {
      const headers = new Headers(given2);
      if (this.#type && !headers.has("content-type"))
        headers.set("content-type", this.#type);
      this.#headers = headers;
      return headers;
    }
    get headers() {
      return this.#headers ?? this.#setHeaders(this.#received);
    }
    get [content]() {
      if (typeof this.#content === "string")
        this.#content = new TextEncoder().encode(this.#content);
      return this.#content;
    }
    async bytes() {
      return this[content].slice();
    }
    async arrayBuffer() {
      return this[content].slice().buffer;
    }
    async text() {
      return new TextDecoder().decode(this[content]);
    }
    // biome-ignore lint/suspicious/noExplicitAny: as in the standard's types
    async json() {
      return JSON.parse(await this.text());
    }
    async blob() {
      return new Blob([this[content]], { type: this.headers.get("content-type") ?? "" });
    }
    async formData() {
      return readForm(this.headers.get("content-type") ?? "", this[content]);
    }
  };
  var signalOf;
  var Request = class _Request extends Body {
    url;
    method;
    redirect;
    #signal;
    static {
      signalOf = (request2) => request2.#signal;
    }
    constructor(input, init = {}) {
      const base = input instanceof _Request ? input : void 0;
      super(init.body ?? base?.[content], init.headers ?? base?.headers);
      this.url = base?.url ?? new URL(String(input)).href;
      this.method = (init.method ?? base?.method ?? "GET").toUpperCase();
      this.#signal = init.signal ?? (base && signalOf(base));
      this.redirect = init.redirect ?? base?.redirect ?? "manual";
      if (init.integrity)
        throw new TypeError("`integrity` is not supported");
    }
    get signal() {
      this.#signal ??= new AbortController().signal;
      return this.#signal;
    }
    clone() {
      return new _Request(this);
    }
  };
  var NO_INIT = {};
  var Response = class _Response extends Body {
    status;
    statusText;
    url = "";
    constructor(body, init = NO_INIT, type) {
      super(body, init.headers, type);
      this.status = init.status ?? 200;
      this.statusText = init.statusText ?? "";
      if (!(this.status >= 200 && this.status < 600))
        throw new RangeError("a status is 200 to 599");
    }
    static json(value, init) {
      return new _Response(JSON.stringify(value), init, "application/json");
    }
    static redirect(url, status = 302) {
      return new _Response(null, { status, headers: { location: String(url) } });
    }
    get ok() {
      return this.status < 300;
    }
    clone() {
      const { status, statusText, headers, url } = this;
      return Object.assign(new _Response(this[content], { statusText, headers }), { status, url });
    }
  };
  var REDIRECTS = [301, 302, 303, 307, 308];
  function fetch2(input, init) {
    return new Promise((resolve2, reject) => {
      const request2 = new Request(input, init);
      const { method, url, headers } = request2;
      const signal = signalOf(request2);
      signal?.throwIfAborted();
      const operation = host.fetch({ method, url, headers: [...headers] }, request2[content]);
      signal?.addEventListener("abort", () => {
        cancel(operation);
        reject(signal.reason);
      });
      const respond2 = (error, head, body) => {
        if (error !== void 0)
          throw new TypeError(`fetch failed: ${error}`);
        const { status, statusText } = head;
        const response = Object.assign(new Response(body, { statusText }), { status, url });
        receive(response, head.headers);
        if (request2.redirect !== "manual" && REDIRECTS.includes(response.status)) {
          throw new TypeError('fetch got a redirect, and follows none: use `redirect: "manual"`');
        }
        return response;
      };
      onCompletion(operation, (error, head, body) => {
        try {
          resolve2(respond2(error, head, body));
        } catch (thrown) {
          reject(thrown);
        }
      });
    });
  }

  // roost-sdk/dist/src/web/dates.js
  var NUMBERS = ["numeric", "2-digit"];
  var WORDS = ["long", "short", "narrow"];
  var SUPPORTED = {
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
    timeStyle: ["long", "medium", "short"]
  };
  var DATE = { year: "numeric", month: "numeric", day: "numeric" };
  var TIME = { hour: "numeric", minute: "2-digit", second: "2-digit" };
  var DATE_STYLES = {
    full: { ...DATE, weekday: "long", month: "long" },
    long: { ...DATE, month: "long" },
    medium: { ...DATE, month: "short" },
    short: { ...DATE, year: "2-digit" }
  };
  var TIME_STYLES = {
    long: { ...TIME, timeZoneName: "short" },
    medium: TIME,
    short: { hour: "numeric", minute: "2-digit" }
  };
  var DATE_FIELDS = ["weekday", "year", "month", "day"];
  var TIME_FIELDS = ["hour", "minute", "second", "fractionalSecondDigits"];
  var LAYOUTS = {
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
    "hour minute second fractionalSecondDigits": ["hour:minute:second.fractionalSecond"]
  };
  var WEEKDAYS = "Sunday Monday Tuesday Wednesday Thursday Friday Saturday".split(" ");
  var MONTHS = "January February March April May June July August September October November December".split(" ");
  var SHORT_NAMES = {
    ...{ AST: -4, EST: -5, CST: -6, MST: -7, PST: -8, AKST: -9, HST: -10, UTC: 0 },
    ...{ ADT: -3, EDT: -4, CDT: -5, MDT: -6, PDT: -7, AKDT: -8, HDT: -9 }
  };
  var isEnglish = (locale) => /^en(-us)?$/i.test(String(locale));
  var unsupported = (what) => new RangeError(`\`Intl.DateTimeFormat\` lacks ${what} here`);
  var pad = (number, digits = 2) => String(number).padStart(digits, "0");
  function zoneAt(name, time) {
    const zone = name === "UTC" ? ["UTC", 0, "UTC"] : host.zone(name, time);
    if (!zone)
      throw new RangeError(`there is no time zone \`${name}\``);
    return zone;
  }
  function nameZone(style, seconds, short) {
    if (style === "short" && SHORT_NAMES[short] === seconds / 3600)
      return short;
    if (seconds === 0)
      return "GMT";
    const [size, isLong] = [Math.abs(seconds), style === "longOffset"];
    const hours = pad(Math.floor(size / 3600), isLong ? 2 : 1);
    const minutes = isLong || size % 3600 ? `:${pad(Math.floor(size / 60) % 60)}` : "";
    return `GMT${seconds < 0 ? "-" : "+"}${hours}${minutes}${size % 60 ? `:${pad(size % 60)}` : ""}`;
  }
  function resolve(given2, wanted) {
    let options = {};
    for (const [name, values] of Object.entries(SUPPORTED)) {
      const value = Reflect.get(given2, name);
      if (value === void 0)
        continue;
      if (!values.includes(value))
        throw unsupported(`\`${name}: ${value}\``);
      Reflect.set(options, name, value);
    }
    const has = (fields) => fields.some((it) => options[it]);
    const { dateStyle = "", timeStyle = "" } = options;
    if (dateStyle || timeStyle) {
      const isUnwanted = wanted === "date" ? timeStyle : wanted === "time" && dateStyle;
      if (isUnwanted || has([...DATE_FIELDS, ...TIME_FIELDS, "era", "timeZoneName"])) {
        throw new TypeError("a style cannot be used with these options");
      }
      options = { ...options, ...DATE_STYLES[dateStyle], ...TIME_STYLES[timeStyle] };
    } else if (wanted === "date" || wanted === "time") {
      const [fields, defaults] = wanted === "date" ? [DATE_FIELDS, DATE] : [TIME_FIELDS, TIME];
      if (!has(fields))
        options = { ...options, ...defaults };
    } else if (!has([...DATE_FIELDS, ...TIME_FIELDS])) {
      options = { ...options, ...DATE, ...wanted && TIME };
    }
    const { hour12 } = given2;
    const hourCycle = hour12 === void 0 ? options.hourCycle ?? "h12" : hour12 ? "h12" : "h23";
    const timeZone = zoneAt(String(given2.timeZone ?? "UTC"), 0)[0];
    return { ...options, timeZone, ...options.hour && { hourCycle, hour12: hourCycle < "h2" } };
  }
  function layoutOf(options) {
    const { era, year, month = "numeric", hour12, timeZoneName } = options;
    const lay = (all) => {
      const fields = all.filter((it) => options[it]).join(" ");
      const layouts = LAYOUTS[fields];
      if (!layouts || era && !year)
        throw unsupported("this set of fields");
      return WORDS.includes(month) && layouts[1] || layouts[0];
    };
    const date = `${lay(DATE_FIELDS)}${era ? " era" : ""}`;
    const time = [lay(TIME_FIELDS), hour12 && "dayPeriod", timeZoneName && "timeZoneName"];
    const between = month === "long" ? " ~ " : date === "weekday" && !timeZoneName ? " " : ", ";
    const whole = [date, time.filter(Boolean).join(" ")].filter(Boolean).join(between);
    return whole.split(/\b/).map((it) => it.replace("~", "at"));
  }
  var DateTimeFormat = class {
    #locale;
    #options;
    #layout;
    constructor(locales, options = {}, wanted) {
      const [locale = "en-US"] = [locales].flat();
      if (!isEnglish(locale))
        throw unsupported(`the locale \`${locale}\`, or any but \`en-US\`,`);
      this.#locale = locale.length === 2 ? "en" : "en-US";
      this.#options = resolve(options, wanted);
      this.#layout = layoutOf(this.#options);
    }
    static supportedLocalesOf(locales = []) {
      return [locales].flat().filter(isEnglish);
    }
    resolvedOptions() {
      return { locale: this.#locale, calendar: "gregory", numberingSystem: "latn", ...this.#options };
    }
    format = (date) => this.formatToParts(date).map((part2) => part2.value).join("");
    formatToParts(date = Date.now()) {
      const options = this.#options;
      const time = new Date(Number(date)).getTime();
      const [, seconds, short] = zoneAt(options.timeZone ?? "UTC", time);
      const local = new Date(time + 1e3 * seconds);
      if (Number.isNaN(local.getTime()))
        throw new RangeError("the time is not valid");
      const number = (style, value) => style === "2-digit" ? pad(value % 100) : String(value);
      const word = (style, value = "") => style === "long" ? value : value.slice(0, style === "short" ? 3 : 1);
      const [year, month, hours] = [local.getUTCFullYear(), local.getUTCMonth(), local.getUTCHours()];
      const hour = { h11: hours % 12, h12: hours % 12 || 12, h23: hours, h24: hours || 24 };
      const eras = year > 0 ? ["Anno Domini", "AD", "A"] : ["Before Christ", "BC", "B"];
      const values = {
        weekday: word(options.weekday, WEEKDAYS[local.getUTCDay()]),
        era: eras[WORDS.indexOf(options.era ?? "")],
        year: number(options.year, year > 0 ? year : 1 - year),
        month: WORDS.includes(options.month ?? "") ? word(options.month, MONTHS[month]) : number(options.month, month + 1),
        day: number(options.day, local.getUTCDate()),
        hour: number(options.hour12 ? options.hour : "2-digit", hour[options.hourCycle ?? "h12"]),
        minute: pad(local.getUTCMinutes()),
        second: pad(local.getUTCSeconds()),
        fractionalSecond: pad(local.getUTCMilliseconds(), 3).slice(0, options.fractionalSecondDigits),
        dayPeriod: hours < 12 ? "AM" : "PM",
        timeZoneName: nameZone(options.timeZoneName, seconds, short)
      };
      return this.#layout.map((it) => ({
        type: it in values ? it : "literal",
        value: values[it] ?? it
      }));
    }
  };

  // roost-sdk/dist/src/web/locale.js
  var intl = {
    // It may be called without `new`.
    DateTimeFormat: new Proxy(DateTimeFormat, {
      apply: (_, __, given2) => new DateTimeFormat(...given2)
    })
  };
  function replace(prototype, name, value) {
    Object.defineProperty(prototype, name, { value, writable: true, configurable: true });
  }
  function guard(prototype, name, isSupported) {
    const method = Reflect.get(prototype, name);
    function guarded(...given2) {
      if (isSupported(given2))
        return method.apply(this, given2);
      throw new RangeError(`\`Intl\` has only dates here, so \`${name}\` takes no locale or options`);
    }
    replace(prototype, name, guarded);
  }
  var areLeftOut = (given2) => given2.every((it) => it === void 0);
  for (const { prototype } of [Array, BigInt, Number, Object.getPrototypeOf(Uint8Array)]) {
    guard(prototype, "toLocaleString", areLeftOut);
  }
  for (const [name, wanted] of [
    ["toLocaleString", "both"],
    ["toLocaleDateString", "date"],
    ["toLocaleTimeString", "time"]
  ]) {
    const plain = Date.prototype[name];
    replace(Date.prototype, name, function(locales, options) {
      if (areLeftOut([locales, options]) || Number.isNaN(+this))
        return plain.call(this);
      return new DateTimeFormat(locales, options, wanted).format(this);
    });
  }
  guard(String.prototype, "localeCompare", (given2) => given2.length < 2 || areLeftOut(given2.slice(1)));
  for (const name of ["toLocaleLowerCase", "toLocaleUpperCase"]) {
    guard(String.prototype, name, ([locale]) => !/^(az|el|hy|lt|tr)\b/i.test(String(locale)));
  }

  // roost-sdk/dist/src/web/ed25519.js
  var ED25519 = "Ed25519";
  var KEY_BYTES = 32;
  var hex = (text) => Uint8Array.from(text.split(" "), (it) => Number.parseInt(it, 16));
  var PREFIXES = {
    raw: new Uint8Array(),
    spki: hex("30 2a 30 05 06 03 2b 65 70 03 21 00"),
    pkcs8: hex("30 2e 02 01 00 30 05 06 03 2b 65 70 04 22 04 20")
  };
  var materials = /* @__PURE__ */ new WeakMap();
  function make(type, bytes, extractable, usages) {
    const only = type === "private" ? "sign" : "verify";
    if (usages.some((it) => it !== only) || type === "private" && usages.length === 0) {
      throw new DOMException(`a ${type} key is used to ${only}`, "SyntaxError");
    }
    if (bytes.length !== KEY_BYTES)
      throw unfit();
    const key = Object.create(CryptoKey.prototype, {
      type: { value: type },
      extractable: { value: extractable },
      algorithm: { value: { name: ED25519 } },
      usages: { value: Object.freeze([...new Set(usages)]) }
    });
    materials.set(key, bytes);
    return key;
  }
  var unfit = () => new DOMException("it is not an Ed25519 key for this use", "DataError");
  function encode2(bytes) {
    const text = btoa(String.fromCharCode(...bytes));
    return text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  }
  function decode(text = "") {
    if (!/^[\w-]{43}$/.test(text))
      throw unfit();
    const bytes = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
    return Uint8Array.from(bytes, (it) => it.charCodeAt(0));
  }
  function generate(extractable, usages) {
    const seed = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
    const [toVerify, others] = [true, false].map((is2) => usages.filter((it) => it === "verify" === is2));
    return {
      privateKey: make("private", seed, extractable, others ?? []),
      publicKey: make("public", host.publicEd25519(seed), true, toVerify ?? [])
    };
  }
  function read(format, data, extractable, usages) {
    if (format === "jwk")
      return readJwk(data, extractable, usages);
    const [prefix, bytes] = [PREFIXES[format], view(data)];
    if (prefix.some((byte, nth) => bytes[nth] !== byte))
      throw unfit();
    const type = format === "pkcs8" ? "private" : "public";
    return make(type, bytes.slice(prefix.length), extractable, usages);
  }
  function readJwk(jwk, extractable, usages) {
    const { kty, crv, alg = ED25519, use = "sig", key_ops = usages, ext = true, d, x } = jwk;
    const isItsKind = kty === "OKP" && crv === ED25519 && [ED25519, "EdDSA"].includes(alg);
    const isAllowed = use === "sig" && usages.every((it) => key_ops.includes(it));
    if (!isItsKind || !isAllowed || extractable && !ext)
      throw unfit();
    if (d === void 0)
      return make("public", decode(x), extractable, usages);
    if (encode2(host.publicEd25519(decode(d))) !== x)
      throw unfit();
    return make("private", decode(d), extractable, usages);
  }
  function publicJwk(point) {
    return { kty: "OKP", crv: ED25519, x: encode2(point) };
  }
  function write(format, key, bytes) {
    const isPrivate = key.type === "private";
    if (!key.extractable || format !== "jwk" && isPrivate !== (format === "pkcs8")) {
      throw new DOMException(`this key cannot be exported as ${format}`, "InvalidAccessError");
    }
    if (format !== "jwk")
      return join([PREFIXES[format], bytes]).buffer;
    const jwk = publicJwk(isPrivate ? host.publicEd25519(bytes) : bytes);
    return { ...jwk, ...isPrivate && { d: encode2(bytes) }, key_ops: [...key.usages], ext: true };
  }

  // roost-sdk/dist/src/web/signatures.js
  var { subtle } = crypto;
  var engine = /* @__PURE__ */ Object.create(null);
  for (const name of ["generateKey", "importKey", "exportKey", "sign", "verify"]) {
    Reflect.set(engine, name, subtle[name].bind(subtle));
  }
  var nameOf = (algorithm) => typeof algorithm === "string" ? algorithm : algorithm?.name;
  var is = (algorithm, name) => nameOf(algorithm)?.toLowerCase() === name.toLowerCase();
  var twins = /* @__PURE__ */ new WeakMap();
  function materialFor(usage, key) {
    const material = materials.get(key);
    if (material && key.usages.includes(usage))
      return material;
    throw new DOMException(`this key cannot ${usage} with Ed25519`, "InvalidAccessError");
  }
  async function schemeOf(algorithm, key) {
    if (is(algorithm, ED25519)) {
      return [ED25519, publicJwk(materialFor("verify", key))];
    }
    const open = twins.get(key) ?? key;
    const isFit = open?.type === "public" && open.extractable && open.usages.includes("verify");
    if (!isFit || !is(algorithm, key.algorithm.name))
      return void 0;
    const { name } = key.algorithm;
    const hash = Reflect.get(name === "ECDSA" ? Object(algorithm) : key.algorithm, "hash");
    return [`${name} ${nameOf(hash)}`, await engine.exportKey("jwk", open)];
  }
  var methods = {
    async generateKey(algorithm, extractable, usages) {
      if (is(algorithm, ED25519))
        return generate(extractable, usages);
      return engine.generateKey(algorithm, extractable, usages);
    },
    async importKey(format, data, algorithm, extractable, usages) {
      if (is(algorithm, ED25519))
        return read(format, data, extractable, usages);
      const read3 = (from, isOpen) => engine.importKey(format, from, algorithm, isOpen, usages);
      const copy = format === "jwk" ? { ...data, ext: true } : view(data).slice();
      const key = await read3(data, extractable);
      if (key.type === "public" && !extractable)
        twins.set(key, await read3(copy, true));
      return key;
    },
    async exportKey(format, key) {
      const material = materials.get(key);
      return material ? write(format, key, material) : engine.exportKey(format, key);
    },
    async sign(algorithm, key, data) {
      if (!is(algorithm, ED25519))
        return engine.sign(algorithm, key, data);
      return host.signEd25519(materialFor("sign", key), view(data)).buffer;
    },
    async verify(algorithm, key, signature, data) {
      const [signed, bytes] = [view(signature).slice(), view(data).slice()];
      const scheme = await schemeOf(algorithm, key);
      const isValid = scheme && host.verify?.(scheme[0], JSON.stringify(scheme[1]), bytes, signed);
      return isValid ?? engine.verify(algorithm, key, signed, bytes);
    }
  };
  for (const [name, value] of Object.entries(methods)) {
    Object.defineProperty(SubtleCrypto.prototype, name, {
      value,
      writable: true,
      configurable: true
    });
  }

  // roost-sdk/dist/src/web/timers.js
  var timers_exports = {};
  __export(timers_exports, {
    clearTimeout: () => clearTimeout,
    setTimeout: () => setTimeout2
  });
  var timeouts = /* @__PURE__ */ new Set();
  function setTimeout2(handler, milliseconds = 0, ...args) {
    const timeout = host.sleep(milliseconds);
    timeouts.add(timeout);
    completion(timeout).then(() => timeouts.delete(timeout) && handler(...args)).catch(console.error);
    return timeout;
  }
  function clearTimeout(timeout) {
    if (timeouts.delete(timeout))
      cancel(timeout);
  }

  // roost-sdk/dist/src/web/globals.js
  Object.assign(globalThis, events_exports, timers_exports, { console: console2, self: globalThis, Intl: intl });
  Object.assign(globalThis, { fetch: fetch2, Request, Response, Blob, File, FormData });
  Math.random = host.random;

  // roost-sdk/dist/src/types.js
  function typeOfPart(type, whole, name) {
    if (type.kind === "tuple")
      return type.items[Number(name)];
    const variants = type.variants;
    const variant = variants?.find((it) => it.name === Reflect.get(whole, type.tag));
    const members = variant?.members ?? type.members;
    return members?.find((it) => it.name === name)?.value ?? (type.item ?? type.value);
  }
  function withNulls(type, value) {
    if (type?.kind === "optional")
      return withNulls(type.value, value) ?? null;
    if (type?.kind === "with_default")
      return withNulls(type.value, value);
    if (value instanceof Map || value instanceof Set || typeof value === "number" && !Number.isFinite(value)) {
      throw new TypeError(`an initial value or a default cannot hold ${value}`);
    }
    if (typeof value !== "object" || value === null)
      return value;
    const part2 = (name, it) => withNulls(type && typeOfPart(type, value, name), it);
    if (Array.isArray(value))
      return value.map((it, nth) => part2(String(nth), it));
    if (typeof Reflect.get(value, "toJSON") === "function")
      return value;
    return Object.fromEntries(Object.entries(value).map(([name, it]) => [name, part2(name, it)]));
  }
  var listed = (members) => Object.entries(members).map(([name, value]) => ({ name, value }));
  var t = {
    boolean: () => ({ kind: "boolean" }),
    /** A whole number that JavaScript holds exactly: one below 2⁵³ in size. */
    int: (options = {}) => ({ kind: "int", ...options }),
    /** A finite number. */
    number: (bounds = {}) => ({ kind: "number", ...bounds }),
    /** Its length is counted in Unicode code points. */
    string: (length = {}) => ({ kind: "string", ...length }),
    /** One of these strings. */
    enum: (...words) => ({ kind: "enum", words }),
    /** Any JSON value. The properties of its objects come back sorted by name. */
    json: () => ({ kind: "json" }),
    /** It may be left out. JSON has `null` for that, and code sees `undefined`. */
    optional: (value) => ({
      kind: "optional",
      value
    }),
    /**
     * A property that reads as `fallback` where it is left out, as in rows that are older than it.
     * If its type is optional, one that is there as `undefined` is not left out: it is stored as null.
     */
    withDefault: (value, fallback) => ({
      kind: "with_default",
      value,
      fallback: withNulls(value, fallback)
    }),
    array: (item2, length = {}) => ({
      kind: "array",
      item: item2,
      ...length
    }),
    tuple: (...items) => ({ kind: "tuple", items }),
    /** An object with any names. They come back sorted. */
    record: (value) => ({
      kind: "record",
      value
    }),
    /** Properties that are not listed are left out when a value is read or written. */
    object: (members) => ({
      kind: "object",
      members: listed(members)
    }),
    /** What a list's `page` gives. */
    page: (value) => {
      const entries2 = t.array(t.object({ position: t.int(), mark: t.int(), value }));
      return { kind: "object", members: listed({ length: t.int(), previous: t.int(), entries: entries2 }) };
    },
    /** One of several objects. Its property `tag` names which. */
    union: (tag, variants) => ({
      kind: "union",
      tag,
      variants: Object.entries(variants).map(([name, it]) => ({ name, members: listed(it) }))
    })
  };

  // roost-sdk/dist/src/methods.js
  var Refusal = class {
    code;
    detail;
    constructor(code, detail = code) {
      this.code = code;
      this.detail = detail;
    }
    toString() {
      return `Refusal ${this.code}: ${this.detail}`;
    }
  };
  var Callable = class {
    /** @internal */
    place = UNLISTED;
    /** @internal */
    declared;
    /** @internal */
    handler;
    constructor(declared, handler) {
      this.declared = { returns: t.json(), ...declared, args: t.object(declared.args ?? {}) };
      this.handler = handler;
      if ("onLeave" in declared && !declared.onLeave) {
        throw new TypeError("declare a method before the one that names it as `onLeave`");
      }
    }
    /** @internal How the description of another method names this one. */
    toJSON() {
      return this.place;
    }
  };
  var Method = class extends Callable {
  };
  var Callback = class extends Callable {
  };
  var Later = class {
  };
  var later = new Later();
  var read2 = (options, handler) => new Method({ ...options, readOnly: true }, handler);
  var write2 = (options, handler) => new Method({ ...options }, handler);
  function callback(options, handler) {
    const { returns = t.json() } = options;
    const answers = options.returns !== void 0;
    return new Callback({ ...options, returns, answers, allow: "internal" }, handler);
  }
  var Migration = class {
    schema;
    handler;
    constructor(schema, handler) {
      this.schema = schema;
      this.handler = handler;
    }
  };
  var Expiry = class {
    milliseconds;
    constructor(milliseconds) {
      this.milliseconds = milliseconds;
    }
  };
  function expireAfter(milliseconds) {
    return new Expiry(milliseconds);
  }

  // roost-sdk/dist/src/state.js
  var Field = class {
    /** @internal */
    place = UNLISTED;
    /** @internal */
    declared;
    constructor(declared) {
      this.declared = declared;
    }
  };
  var Cell = class extends Field {
    get() {
      return host.get(this.place);
    }
    set(value) {
      host.set(this.place, void 0, value);
    }
    /** Stores what `change` returns, and returns it. To clear an optional value, return `null`. */
    update(change) {
      const stored = this.get();
      const value = change(stored);
      if (value === void 0 && stored !== void 0) {
        throw new TypeError("`update` got nothing back: return the new value, or `null` to clear it");
      }
      this.set(value);
      return value;
    }
    /** Returns the value and frees its row, so the cell has its initial value again. */
    take() {
      const value = this.get();
      host.remove(this.place);
      return value;
    }
  };
  function* entries(field, range) {
    const { from, after, through, before, reverse = false } = range;
    const [skipsStart, hasEnd] = [after !== void 0, through !== void 0];
    const scan = host.scan(field.place, after ?? from, skipsStart, through ?? before, hasEnd);
    for (; ; ) {
      const entry2 = host.next(scan, reverse);
      if (entry2 === void 0)
        return;
      yield entry2;
    }
  }
  var Table = class extends Field {
    get(key) {
      return host.get(this.place, key);
    }
    has(key) {
      return host.has(this.place, key);
    }
    set(key, value) {
      host.set(this.place, key, value);
    }
    /** Counts as a write even if the key is absent, since finding out would cost a read. */
    delete(key) {
      host.remove(this.place, key);
    }
    /** The entries in the range, in order, read as they are asked for. */
    range(range = {}) {
      return entries(this, range);
    }
    [Symbol.iterator]() {
      return this.range();
    }
  };
  var List = class extends Field {
    get length() {
      return host.length(this.place);
    }
    get(position) {
      return position < 0 ? void 0 : host.get(this.place, position);
    }
    /** Appends the item and returns its position, counting from 0. */
    push(item2) {
      return host.push(this.place, item2);
    }
    /**
     * Clients can follow the list through a read-only method that takes `from` and returns this. A
     * negative `from` counts back from the end. With none, it gives the last few entries.
     */
    page(from) {
      return host.page(this.place, from ?? null);
    }
    /** The items at position `from` and after, read as they are asked for. */
    *range({ from = 0, reverse = false } = {}) {
      const scan = host.scan(this.place, Math.max(from, 0), false, void 0, false);
      for (; ; ) {
        const entry2 = host.next(scan, reverse);
        if (entry2 === void 0)
          return;
        yield entry2[1];
      }
    }
    [Symbol.iterator]() {
      return this.range();
    }
  };
  function cell(value, initial) {
    return new Cell({ layout: { cell: withNulls(value, initial) ?? null }, value });
  }
  function table(key, value) {
    return new Table({ layout: { table: key }, value });
  }
  function list(item2) {
    return new List({ layout: "list", value: item2 });
  }

  // roost-sdk/dist/src/stub.js
  var deliver = /* @__PURE__ */ Symbol();
  var prototypes = /* @__PURE__ */ new Map();
  function defineStub(target, methods2) {
    const functions = methods2.map(([name, place2]) => {
      function call(args = {}) {
        return this[deliver](place2, args);
      }
      return [name, call];
    });
    prototypes.set(target, Object.fromEntries(functions));
  }
  function stub(target, to) {
    const prototype = prototypes.get(target);
    if (!prototype)
      throw new TypeError(`the class \`${target.name}\` is not listed in the app`);
    const made = Object.create(prototype);
    made[deliver] = to;
    return made;
  }

  // roost-sdk/dist/src/turn.js
  var started = (then) => then?.declared.answers ? later : void 0;
  var turn = {
    get id() {
      return host.fact("id");
    },
    get tenant() {
      return host.fact("tenant");
    },
    get caller() {
      return host.fact("caller");
    },
    get claims() {
      return host.fact("claims");
    },
    get version() {
      return host.fact("version");
    },
    get uniqueName() {
      return host.fact("uniqueName");
    },
    get lives() {
      return host.fact("lives");
    },
    get restoredFrom() {
      return host.fact("restoredFrom");
    },
    setTimer: (name, at, method, args = {}) => host.setTimer(name, at, method.place, args),
    cancelTimer: (name) => host.cancelTimer(name),
    send: (to, id) => stub(to, (method, args) => host.send(method, id, args)),
    ask: (to, id, then, context2 = {}) => stub(to, (method, args) => {
      host.send(method, id, args, then.place, context2);
      return started(then);
    }),
    run: (effect2, args, then, context2 = {}) => {
      host.run(effect2.place, args, then?.place, context2);
      return started(then);
    },
    broadcast: (topic2, event) => host.broadcast(topic2.place, event),
    postpone: () => host.postpone(),
    delete: () => host.deleteObject()
  };

  // roost-sdk/dist/src/route.js
  var Problem = class extends Error {
    status;
    code;
    detail;
    /** `unknown` if a write may have taken effect. */
    outcome = "not_applied";
    retryable = false;
    /** Of the object that refused. */
    version;
    constructor(status, code, detail) {
      super(`${code}: ${detail}`);
      this.status = status;
      this.code = code;
      this.detail = detail;
    }
  };

  // roost-sdk/dist/src/guest/tasks.js
  var results;
  var failure;
  function result() {
    if (failure)
      throw failure.error;
    return results;
  }
  function succeed(values) {
    results = values;
  }
  function fail(error) {
    failure = { error };
  }
  function effectRunner({ handler }) {
    return (args, key) => {
      try {
        Promise.resolve(handler(args, { key })).then((it) => succeed([it]), fail);
      } catch (error) {
        fail(error);
      }
    };
  }

  // roost-sdk/dist/src/guest/routes.js
  var given;
  function part(name) {
    return given ? given[name] : host.request(name);
  }
  function defineLazily(object, name, make2) {
    let value;
    const get = () => value ??= make2();
    const set = (assigned) => {
      value = assigned;
    };
    Object.defineProperty(object, name, { get, set, enumerable: true, configurable: true });
  }
  var request = new Request("http://localhost");
  defineLazily(request, "method", () => part("method").toUpperCase());
  defineLazily(request, "url", () => new URL(part("url")).href);
  defineLazily(request, "headers", () => new Headers(part("headers")));
  defineLazily(request, content, () => part("bytes"));
  var NO_OPTIONS = {};
  var edge = {
    body: void 0,
    object(target, id, chosen = NO_OPTIONS) {
      const { eachTime = false, ...options } = chosen;
      return stub(target, (method, args) => {
        return new Promise((resolve2, reject) => {
          const call = host.call(method, id, args, options, eachTime);
          onCompletion(call, (problem, value) => {
            if (!problem)
              return resolve2(value);
            reject(Object.assign(new Problem(problem.status, problem.code, problem.detail), problem));
          });
        });
      });
    },
    mintId: () => host.mintId()
  };
  for (const name of ["params", "caller", "site", "clientAddress"]) {
    defineLazily(edge, name, () => part(name));
  }
  Object.defineProperty(edge, "claims", { get: () => part("claims") });
  function respond(response) {
    try {
      if (!(response instanceof Response))
        throw new TypeError("a route must return a Response");
      const { status } = response;
      if (given)
        succeed([{ response: { status, headers: [...response.headers] } }, response[content]]);
      else
        succeed(outgoing(response, status | 0));
    } catch (error) {
      fail(error);
    }
  }
  function refuse(error) {
    if (error instanceof Problem)
      succeed([{ problem: { ...error } }]);
    else
      fail(error);
  }
  function routeRunner({ handler }) {
    return (head, bytes, body) => {
      if (head)
        given = { ...head, bytes };
      edge.body = body;
      try {
        Promise.resolve(handler(request, edge)).then(respond, refuse);
      } catch (error) {
        refuse(error);
      }
    };
  }

  // roost-sdk/dist/src/guest/link.js
  var Listing = class {
    fields = [];
    methods = [];
    handlers = [];
    migrations = [];
    addClass(name, target) {
      const stubs = [];
      let migration2;
      let expiry;
      const instance = new target();
      for (const [member, part2] of Object.entries(instance)) {
        const [path, names] = [`${name}.${member}`, { class: name, name: member }];
        if (part2 instanceof Field) {
          place(part2, path, this.fields, names);
        } else if (part2 instanceof Method || part2 instanceof Callback) {
          place(part2, path, this.methods, names);
          this.handlers.push(synchronous(part2.handler, path));
          if (part2 instanceof Method)
            stubs.push([member, part2.place]);
        } else if (part2 instanceof Migration && !migration2) {
          migration2 = part2;
          synchronous(part2.handler, path);
        } else if (part2 instanceof Expiry && !expiry) {
          expiry = part2;
        } else if (part2 instanceof Migration || part2 instanceof Expiry) {
          throw new TypeError(`\`${path}\`: a class has one migration and one expiry at most`);
        } else {
          refuseState(path, part2);
        }
      }
      seal(name, instance, []);
      for (let it = target; it !== Function.prototype; it = Object.getPrototypeOf(it)) {
        seal(name, it, Object.entries(it).filter(([, value]) => value instanceof Object));
      }
      defineStub(target, stubs);
      this.migrations.push(migration2?.handler);
      const expireAfterMs = expiry && (expiry.milliseconds || 0);
      return { name, schema: migration2?.schema ?? 1, expireAfterMs };
    }
  };
  function refuseState(path, value) {
    if (typeof value === "function")
      return;
    throw new TypeError(`\`${path}\` would be forgotten after each turn: make it a cell with a plain name, or a constant outside the class`);
  }
  function seal(name, holder, others) {
    for (const [member, value] of [...host.privateFields(holder), ...others]) {
      refuseState(`${name}.${member}`, value);
    }
    Object.freeze(holder);
  }
  var UNLIMITED = /* @__PURE__ */ new Map([
    ["min", -Infinity],
    ["max", Infinity],
    ["expireAfterMs", Infinity],
    ["keyLifetimeMs", Infinity],
    ["maxAttempts", Infinity],
    ["maxAtOnce", Infinity],
    ["maxPerSecond", Infinity]
  ]);
  function refuseLostNumber(option, value) {
    if (typeof value !== "number" || Number.isFinite(value) || UNLIMITED.get(option) === value) {
      return value;
    }
    throw new RangeError(`\`${option}\` cannot be ${value}`);
  }
  function place(part2, path, list2, names) {
    if (part2.place !== UNLISTED)
      throw new TypeError(`\`${path}\` is listed in the app twice`);
    part2.place = list2.length;
    list2.push({ ...part2.declared, ...names });
  }
  function synchronous(handler, path) {
    if (handler.constructor === Function)
      return handler;
    throw new TypeError(`\`${path}\` cannot be async: a turn never waits, so use an effect or \`ask\``);
  }
  function link(app2) {
    if (!app2?.classes)
      throw new TypeError("the entry file must `export default app({ classes })`");
    const listing = new Listing();
    const classes = Object.entries(app2.classes).map(([name, it]) => listing.addClass(name, it));
    const { effects = [], routes = [], hosts = [] } = app2;
    const listedEffects = [];
    for (const effect2 of effects)
      place(effect2, effect2.name, listedEffects, {});
    const { fields, methods: methods2, handlers, migrations } = listing;
    return {
      description: JSON.stringify({
        classes,
        fields,
        methods: methods2,
        effects: listedEffects,
        routes: routes.map((route2) => route2.declared),
        hosts
      }, refuseLostNumber),
      methods: handlers,
      migrations,
      effects: effects.map(effectRunner),
      routes: routes.map(routeRunner),
      asksForRequests: true,
      storesWholeValues: true,
      turn,
      later,
      isRefusal: (thrown) => thrown instanceof Refusal,
      settle,
      result
    };
  }

  // roost-sdk/dist/src/app.js
  function app(parts) {
    return parts;
  }

  // roost-sdk/dist/src/effect.js
  var Effect = class extends Callable {
    name;
    constructor(options, handler) {
      const timeoutMs = Number.isFinite(options.timeoutMs ?? 0) ? options.timeoutMs : 0;
      super({ ...options, timeoutMs }, handler);
      this.name = options.name;
    }
  };
  function effect(options, handler) {
    return new Effect(options, handler);
  }
  function secret(name) {
    return host.secret(name);
  }

  // src/types.ts
  var buyer = t.string({ min: 1, max: 128 });
  var seat = t.int({ min: 0 });
  var seats = t.array(seat, { min: 1, max: 20 });
  var card = t.string({ min: 1, max: 128 });

  // src/hall.ts
  var LONGEST_HOLD_MS = 10 * 6e4;
  var LARGEST_CHART = 2e3;
  var terms = {
    seats: t.int({ min: 1 }),
    price_cents: t.withDefault(t.int({ min: 1 }), 4500),
    /** The most seats that one buyer may have. */
    per_buyer: t.optional(t.int({ min: 1 })),
    /** Whether buyers must come through the waiting room. */
    has_room: t.withDefault(t.boolean(), false)
  };
  var state = t.enum("held", "reserved", "sold");
  var ownSeats = { args: { buyer, seats }, allow: { user: "buyer" } };
  var ordersSeats = { args: { order: t.string(), buyer, seats }, allow: "internal" };
  var Hall = class {
    terms = cell(t.optional(t.object(terms)), void 0);
    totals = cell(t.object({ taken: t.int(), sold: t.int() }), { taken: 0, sold: 0 });
    /** A seat with no claim is free. */
    claims = table(t.int(), t.object({ state, buyer: t.string(), order: t.optional(t.string()) }));
    seatsByBuyer = table(t.string(), t.array(t.int()));
    /** Those whom the waiting room has let in. */
    guests = table(t.string(), t.boolean());
    create = write2({ args: terms }, (terms2) => {
      if (this.terms.get()) throw new Refusal("exists");
      this.terms.set(terms2);
    });
    welcome = write2(
      { args: { buyer }, allow: "internal" },
      ({ buyer: buyer2 }) => this.guests.set(buyer2, true)
    );
    hold = write2(
      { ...ownSeats, args: { buyer, seats, ttl_ms: t.int({ min: 1, max: LONGEST_HOLD_MS }) } },
      ({ buyer: buyer2, seats: seats2, ttl_ms }, turn2) => {
        const { per_buyer = Infinity, has_room } = this.termsFor(seats2);
        if (has_room && !this.guests.has(buyer2)) {
          throw new Refusal("not_admitted", "it is not your turn yet");
        }
        for (const seat2 of seats2) {
          const owner = this.claims.get(seat2)?.buyer;
          if (owner === buyer2) throw new Refusal("taken", "you have that seat already");
          if (owner !== void 0) throw new Refusal("taken", "that seat is taken");
          this.claims.set(seat2, { state: "held", buyer: buyer2 });
          turn2.setTimer(`hold ${seat2}`, Date.now() + ttl_ms, this.lapse, { buyer: buyer2, seat: seat2 });
        }
        const own = [...this.seatsOf(buyer2), ...seats2];
        if (own.length > per_buyer) {
          throw new Refusal("too_many", `a buyer may have ${per_buyer} seats`);
        }
        this.seatsByBuyer.set(buyer2, own);
        this.count({ taken: seats2.length });
      }
    );
    lapse = write2(
      { args: { buyer, seat }, allow: "internal" },
      ({ buyer: buyer2, seat: seat2 }) => this.free(buyer2, [seat2])
    );
    release = write2(ownSeats, ({ buyer: buyer2, seats: seats2 }, turn2) => {
      this.endHolds(buyer2, seats2, turn2);
      this.free(buyer2, seats2);
    });
    /** The box office's way to sell, with no card. Only servers may call it. */
    buy = write2({ args: { buyer, seats } }, ({ buyer: buyer2, seats: seats2 }, turn2) => {
      this.endHolds(buyer2, seats2, turn2);
      this.sell(buyer2, seats2);
    });
    /** Keeps held seats for an order until it confirms or cancels, and gives their price in cents. */
    reserve = write2({ ...ordersSeats, returns: t.int() }, ({ order, buyer: buyer2, seats: seats2 }, turn2) => {
      this.endHolds(buyer2, seats2, turn2);
      for (const seat2 of seats2) this.claims.set(seat2, { state: "reserved", buyer: buyer2, order });
      return seats2.length * this.termsFor(seats2).price_cents;
    });
    confirm = write2(ordersSeats, ({ order, buyer: buyer2, seats: seats2 }) => {
      if (!this.isReserved(order, seats2)) throw new Refusal("not_reserved");
      this.sell(buyer2, seats2, order);
    });
    cancel = write2(ordersSeats, ({ order, buyer: buyer2, seats: seats2 }) => {
      if (this.isReserved(order, seats2)) this.free(buyer2, seats2);
    });
    /** Held seats include the reserved ones. */
    counts = read2({ allow: "anyone" }, () => {
      const { taken, sold } = this.totals.get();
      return { free: (this.terms.get()?.seats ?? 0) - taken, held: taken - sold, sold };
    });
    /** It names the buyer, so only servers may call it. */
    seat = read2({ args: { seat } }, ({ seat: seat2 }) => {
      this.termsFor([seat2]);
      const claim = this.claims.get(seat2);
      if (!claim) return { state: "free", buyer: null };
      return { state: claim.state === "sold" ? "sold" : "held", buyer: claim.buyer };
    });
    /** A letter for each seat of a section: `.` is free, `h` held and `s` sold. It needs no sign-in. */
    chart = read2(
      { args: { first: seat, count: t.int({ min: 1, max: LARGEST_CHART }) }, allow: "anyone" },
      ({ first, count }) => {
        const end = Math.min(first + count, this.termsFor([first]).seats);
        const letters = new Array(end - first).fill(".");
        for (const [seat2, { state: state2 }] of this.claims.range({ from: first, before: end })) {
          letters[seat2 - first] = state2 === "sold" ? "s" : "h";
        }
        return letters.join("");
      }
    );
    mine = read2({ args: { buyer }, allow: { user: "buyer" } }, ({ buyer: buyer2 }) => {
      const { has_room, price_cents } = this.termsFor([]);
      return {
        may_hold: !has_room || this.guests.has(buyer2),
        price_cents,
        seats: this.seatsOf(buyer2).map((seat2) => ({ seat: seat2, state: this.claims.get(seat2)?.state }))
      };
    });
    termsFor(seats2) {
      const terms2 = this.terms.get();
      if (!terms2 || seats2.some((seat2) => seat2 >= terms2.seats)) throw new Refusal("no_such_seat");
      return terms2;
    }
    seatsOf(buyer2) {
      return this.seatsByBuyer.get(buyer2) ?? [];
    }
    isReserved(order, seats2) {
      return seats2.every((seat2) => {
        const claim = this.claims.get(seat2);
        return claim?.state === "reserved" && claim.order === order;
      });
    }
    endHolds(buyer2, seats2, turn2) {
      if (new Set(seats2).size < seats2.length) throw new Refusal("repeated_seat");
      for (const seat2 of seats2) {
        const claim = this.claims.get(seat2);
        if (claim?.buyer !== buyer2) throw new Refusal("not_held", "you do not hold that seat");
        if (claim.state !== "held") throw new Refusal("not_held", "you have ordered that seat");
        turn2.cancelTimer(`hold ${seat2}`);
      }
    }
    sell(buyer2, seats2, order) {
      for (const seat2 of seats2) this.claims.set(seat2, { state: "sold", buyer: buyer2, order });
      this.count({ sold: seats2.length });
    }
    free(buyer2, seats2) {
      for (const seat2 of seats2) this.claims.delete(seat2);
      const left = this.seatsOf(buyer2).filter((seat2) => !seats2.includes(seat2));
      if (left.length > 0) this.seatsByBuyer.set(buyer2, left);
      else this.seatsByBuyer.delete(buyer2);
      this.count({ taken: -seats2.length });
    }
    count({ taken = 0, sold = 0 }) {
      this.totals.update((totals) => ({ taken: totals.taken + taken, sold: totals.sold + sold }));
    }
  };

  // src/payments.ts
  var PAID = 200;
  var DECLINED = 402;
  var PAGE_LENGTH = 100;
  var bankLimits = { maxAtOnce: 50, maxPerSecond: 100 };
  var charge = effect(
    {
      name: "charge",
      args: { shop: t.string(), order: t.string(), card, cents: t.int() },
      returns: t.boolean(),
      ...bankLimits
    },
    async (args) => await askBank("charges", args, [PAID, DECLINED]) === PAID
  );
  var refund = effect(
    { name: "refund", args: { order: t.string() }, maxAttempts: Infinity, ...bankLimits },
    async (args) => {
      await askBank("refunds", args, [PAID]);
    }
  );
  var pageOfCharges = t.object({
    charges: t.array(t.object({ order: t.string(), cents: t.int({ min: 0 }) })),
    next: t.optional(t.string())
  });
  var listCharges = effect(
    {
      name: "list_charges",
      args: { shop: t.string(), since: t.int(), page: t.optional(t.string()) },
      returns: pageOfCharges,
      maxAttempts: 5
    },
    async ({ shop, since, page = "" }) => {
      const query = new URLSearchParams({ shop, since: `${since}`, page, limit: `${PAGE_LENGTH}` });
      const answer = await fetch(`${secret("BANK_URL")}/charges?${query}`, {
        headers: credentials()
      });
      if (!answer.ok) throw new Error(`the bank answered ${answer.status}`);
      return await answer.json();
    }
  );
  function credentials() {
    return { authorization: `Bearer ${secret("BANK_KEY")}` };
  }
  async function askBank(path, body, answers) {
    const { status } = await fetch(`${secret("BANK_URL")}/${path}`, {
      method: "POST",
      headers: { ...credentials(), "content-type": "application/json" },
      body: JSON.stringify(body)
    });
    if (!answers.includes(status)) throw new Error(`the bank answered ${status}`);
    return status;
  }

  // src/order.ts
  var stage = t.enum(
    "reserving",
    "paying",
    "sold",
    "not_held",
    "declined",
    "refunding",
    "refunded"
  );
  var standing = t.enum("open", "settled", "unpaid");
  var purchase = { hall: t.string({ min: 1, max: 128 }), seats };
  var context = { ...purchase, buyer: t.string() };
  var Order = class {
    stage = cell(t.optional(stage), void 0);
    /** For the books. */
    purchase = cell(t.optional(t.object({ ...purchase, cents: t.int() })), void 0);
    start = write2(
      { args: { ...purchase, card }, allow: "owner", priority: "high" },
      (args, turn2) => {
        if (this.stage.get()) throw new Refusal("started");
        const buyer2 = /^(.+)~/s.exec(turn2.id)?.[1];
        if (!buyer2)
          throw new Refusal("no_buyer", "an order's id starts with its buyer's name and `~`");
        this.stage.set("reserving");
        turn2.ask(Hall, args.hall, this.reserved, { ...args, buyer: buyer2 }).reserve({ order: turn2.id, buyer: buyer2, seats: args.seats });
      }
    );
    reserved = callback(
      { args: { ...context, card }, outcome: t.int() },
      ({ hall, seats: seats2, buyer: buyer2, card: card2, outcome }, turn2) => {
        this.stage.set(outcome.ok ? "paying" : "not_held");
        if (!outcome.ok) return;
        const cents = outcome.value;
        this.purchase.set({ hall, seats: seats2, cents });
        const payment = { shop: turn2.tenant, order: turn2.id, card: card2, cents };
        turn2.run(charge, payment, this.charged, { hall, seats: seats2, buyer: buyer2 });
      }
    );
    charged = callback(
      { args: context, outcome: t.boolean() },
      ({ hall, seats: seats2, buyer: buyer2, outcome }, turn2) => {
        const claim = { order: turn2.id, buyer: buyer2, seats: seats2 };
        if (outcome.ok && outcome.value) {
          turn2.ask(Hall, hall, this.confirmed).confirm(claim);
          return;
        }
        turn2.send(Hall, hall).cancel(claim);
        if (outcome.ok) this.stage.set("declined");
        else this.payBack(turn2);
      }
    );
    confirmed = callback({ outcome: t.json() }, ({ outcome }, turn2) => {
      if (outcome.ok) this.stage.set("sold");
      else this.payBack(turn2);
    });
    refunded = callback({ outcome: t.json() }, ({ outcome }, turn2) => {
      if (outcome.ok) this.stage.set("refunded");
      else this.payBack(turn2);
    });
    /** The audit's question. `cents` is what the bank holds, which is paid back if it buys nothing. */
    accountFor = write2(
      { args: { cents: t.int() }, returns: standing, allow: "internal" },
      ({ cents }, turn2) => {
        const stage2 = this.stage.get();
        if (stage2 === "reserving" || stage2 === "paying" || stage2 === "refunding") return "open";
        if (stage2 === "sold") return cents > 0 ? "settled" : "unpaid";
        if (stage2 === "refunded" || cents === 0) return "settled";
        this.payBack(turn2);
        return "open";
      }
    );
    status = read2({ allow: "owner", priority: "high" }, () => ({
      stage: this.stage.get(),
      ...this.purchase.get()
    }));
    payBack(turn2) {
      this.stage.set("refunding");
      turn2.run(refund, { order: turn2.id }, this.refunded);
    }
  };

  // src/audit.ts
  var MONTH_MS = 30 * 24 * 60 * 6e4;
  var BANK_CLOCK_ERROR_MS = 60 * 6e4;
  var LATE_CHARGE_MS = 6e4;
  var BETWEEN_PASSES_MS = 2e3;
  var progress = t.object({
    since: t.int(),
    /** The last pass begins no sooner. */
    quiet_at: t.int(),
    began_at: t.int(),
    /** The page, or the answers of its orders, that this pass waits for. Zero once it has ended. */
    awaited: t.int(),
    next_page: t.optional(t.string()),
    has_open_orders: t.boolean()
  });
  var Audit = class {
    expiry = expireAfter(MONTH_MS);
    progress = cell(t.optional(progress), void 0);
    /** Why some charges could not be checked. */
    failure = cell(t.optional(t.string()), void 0);
    /** Orders that are sold, though the bank has paid them back. */
    unpaid = table(t.string(), t.boolean());
    /** `roost resume` calls this until it returns true, and only then opens the shop. */
    afterRestore = write2(
      {
        args: { since: t.int(), accept: t.optional(t.array(t.enum("unlisted", "unpaid"))) },
        returns: t.boolean()
      },
      ({ since, accept = [] }, turn2) => {
        if (!this.hasEnded(since, turn2)) return false;
        const [failure2, [unpaid]] = [this.failure.get(), this.unpaid];
        if (failure2 !== void 0 && !accept.includes("unlisted")) {
          throw new Refusal("unlisted", `the bank's charges cannot be checked: ${failure2}`);
        }
        if (unpaid && !accept.includes("unpaid")) {
          throw new Refusal("unpaid", `some sold orders have been paid back, such as ${unpaid[0]}`);
        }
        return true;
      }
    );
    listed = callback({ outcome: pageOfCharges }, ({ outcome }, turn2) => {
      if (!outcome.ok) this.failure.set(outcome.detail);
      const { charges, next } = outcome.ok ? outcome.value : { charges: [], next: void 0 };
      for (const { order, cents } of charges) {
        turn2.ask(Order, order, this.answered, { order }).accountFor({ cents });
      }
      this.progress.update((it) => it && { ...it, awaited: charges.length + 1, next_page: next });
      this.countAnswer(turn2);
    });
    answered = callback(
      { args: { order: t.string() }, outcome: standing },
      ({ order, outcome }, turn2) => {
        if (!outcome.ok) this.failure.set(`${order}: ${outcome.detail}`);
        else if (outcome.value === "unpaid") this.unpaid.set(order, true);
        else if (outcome.value === "open") {
          this.progress.update((it) => it && { ...it, has_open_orders: true });
        }
        this.countAnswer(turn2);
      }
    );
    /** Begins another pass if one is due. */
    hasEnded(since, turn2) {
      const [last, now] = [this.progress.get(), Date.now()];
      if (last) {
        if (last.awaited > 0) return false;
        if (this.failure.get() !== void 0) return true;
        if (last.began_at >= last.quiet_at && !last.has_open_orders) return true;
        if (now < Math.max(last.quiet_at, last.began_at + BETWEEN_PASSES_MS)) return false;
      }
      this.progress.set({
        since: Math.max(0, since - BANK_CLOCK_ERROR_MS),
        quiet_at: last?.quiet_at ?? now + LATE_CHARGE_MS,
        began_at: now,
        awaited: 0,
        has_open_orders: false
      });
      this.list(turn2);
      return false;
    }
    countAnswer(turn2) {
      this.progress.update((it) => it && { ...it, awaited: it.awaited - 1 });
      const { awaited, next_page } = this.progress.get() ?? {};
      if (awaited === 0 && next_page !== void 0) this.list(turn2);
    }
    list(turn2) {
      const progress2 = this.progress.get();
      if (!progress2) return;
      const { since, next_page } = progress2;
      turn2.run(listCharges, { shop: turn2.tenant, since, page: next_page }, this.listed);
      this.progress.set({ ...progress2, awaited: 1 });
    }
  };

  // src/basket.ts
  var MONTH_MS2 = 30 * 24 * 60 * 6e4;
  var item = t.string({ min: 1, max: 64 });
  var Basket = class {
    expiry = expireAfter(MONTH_MS2);
    lines = table(t.string(), t.int());
    add = write2(
      { args: { item, qty: t.int({ min: 1, max: 100 }) }, allow: "owner" },
      ({ item: item2, qty }) => this.lines.set(item2, (this.lines.get(item2) ?? 0) + qty)
    );
    remove = write2({ args: { item }, allow: "owner" }, ({ item: item2 }) => {
      if (this.lines.has(item2)) this.lines.delete(item2);
    });
    items = read2({ allow: "owner" }, () => Object.fromEntries(this.lines));
  };

  // src/lounge.ts
  var post = { user: buyer, text: t.string({ min: 1, max: 280 }) };
  var Lounge = class {
    posts = list(t.object(post));
    /** Gives the post's position. */
    post = write2(
      { args: post, returns: t.int(), allow: { user: "user" } },
      (post2) => this.posts.push(post2)
    );
    /** Oldest first. */
    recent = read2({ args: { limit: t.int({ min: 1, max: 1e3 }) }, allow: "users" }, ({ limit }) => [
      ...this.posts.range({ from: this.posts.length - limit })
    ]);
  };

  // src/room.ts
  var line = t.object({ joined: t.int(), admitted: t.int() });
  var Room = class {
    line = cell(line, { joined: 0, admitted: 0 });
    positions = table(t.string(), t.int());
    /** Gives the buyer's position, counting from 0. It is the same if they join again. */
    join = write2({ args: { buyer }, returns: t.int(), allow: { user: "buyer" } }, ({ buyer: buyer2 }) => {
      const known = this.positions.get(buyer2);
      if (known !== void 0) return known;
      const { joined, admitted } = this.line.get();
      this.positions.set(buyer2, joined);
      this.line.set({ joined: joined + 1, admitted });
      return joined;
    });
    /** Admits the next in line, and gives how many are admitted in all. */
    admit = write2(
      { args: { count: t.int({ min: 0 }) }, returns: t.int() },
      ({ count }) => this.advance(count)
    );
    /** Admits this many each second from now on. Zero stops the line. */
    pace = write2({ args: { per_second: t.int({ min: 0 }) } }, ({ per_second }, turn2) => {
      this.advance(per_second);
      if (per_second === 0) turn2.cancelTimer("pace");
      else turn2.setTimer("pace", Date.now() + 1e3, this.pace, { per_second });
    });
    /** Tells the hall that this buyer's turn has come. It may be repeated. */
    enter = write2({ args: { buyer }, allow: { user: "buyer" } }, ({ buyer: buyer2 }, turn2) => {
      if (!this.placeOf(buyer2)?.admitted)
        throw new Refusal("not_admitted", "it is not your turn yet");
      turn2.send(Hall, turn2.id).welcome({ buyer: buyer2 });
    });
    /** A crowd should watch this and not `position`, since one answer serves everybody. */
    progress = read2({ returns: line, allow: "users" }, () => this.line.get());
    position = read2(
      { args: { buyer }, allow: { user: "buyer" } },
      ({ buyer: buyer2 }) => this.placeOf(buyer2)
    );
    advance(count) {
      const { joined, admitted } = this.line.get();
      const next = Math.min(joined, admitted + count);
      if (next > admitted) this.line.set({ joined, admitted: next });
      return next;
    }
    placeOf(buyer2) {
      const position = this.positions.get(buyer2);
      if (position === void 0) return null;
      return { position, admitted: position < this.line.get().admitted };
    }
  };

  // src/app.ts
  var app_default = app({
    classes: { room: Room, hall: Hall, order: Order, basket: Basket, lounge: Lounge, audit: Audit },
    effects: [charge, refund, listCharges],
    // The mock bank's. Put your own bank's here.
    hosts: ["127.0.0.1"]
  });

  // <stdin>
  globalThis.__roostApp = link(app_default);
})();
