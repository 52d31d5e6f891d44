// Gives the SDK's `Request` and `Response` the property `body`, so that one can be passed on. The host
// runs this after each bundle, since those that are deployed already need it too.

(() => {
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
})();
