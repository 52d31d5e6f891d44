// Gives the SDK's `Request` and `Response` the property `body`, so that one can be passed on, and keeps
// compressed bytes from being read as text.
// The host runs this after each bundle, since those that are deployed already need it too.

(() => {
  const { Response } = globalThis;

  // The SDK takes any bytes for a body. For code that reads a stream, these are its only chunk.
  class WholeBody extends Uint8Array {
    async *[Symbol.asyncIterator]() {
      yield new Uint8Array(this);
    }

    getReader() {
      const chunks = this[Symbol.asyncIterator]();
      return {
        read: () => chunks.next(),
        cancel: async () => void (await chunks.return()),
        releaseLock() {},
      };
    }

    async cancel() {}
  }

  // The SDK keeps the bytes under its only symbol.
  const [content] = Object.getOwnPropertySymbols(new Response());
  Object.defineProperty(Object.getPrototypeOf(Response.prototype), "body", {
    configurable: true,
    get() {
      const { buffer, byteOffset, length } = this[content];
      return length === 0 ? null : new WholeBody(buffer, byteOffset, length);
    },
    // Some routers keep the parsed body here.
    set(value) {
      const plain = { value, writable: true, enumerable: true, configurable: true };
      Object.defineProperty(this, "body", plain);
    },
  });

  // `fetch` takes this header from every answer that it can decode, and only its answers have a URL.
  const codings = /\b(gzip|deflate|br|zstd)\b/i;
  const { text } = Response.prototype;
  Object.getPrototypeOf(Response.prototype).text = async function () {
    const isFetched = this instanceof Response && this.url !== "" && this[content].length > 0;
    const coding = isFetched && this.headers.get("content-encoding");
    if (coding && codings.test(coding)) {
      throw new TypeError(`cannot decode the answer's ${coding}: it is partial, broken or too large`);
    }
    return text.call(this);
  };
})();
