# `Infinity` meant the default

Found by a model tester, whose part was TypeScript apps.

**How it showed.** With `keyLifetimeMs: Infinity` a keyed credit applied again after 16 minutes. With `maxAttempts: Infinity` a refund was given up after ten attempts.

**Cause.** An app is described in JSON, which writes an infinity as null. The host read null as "not given".

**Fix.** An option that is not given is absent from that JSON, so the host can tell the two apart, even for deployed apps. Null now means the greatest value: a thousand years, or 2³² − 1 attempts.
Effects that are stored already keep their ten. The SDK also refuses a NaN, an infinity that means nothing, and one in an initial value or a default, which needs a new deploy.

**Tests.** `an_infinite_limit_is_the_greatest_and_not_the_default`, and the cases for NaN and infinities in `loading.test.ts`.
