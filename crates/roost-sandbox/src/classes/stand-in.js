// The handler of the proxies that stand in for rows: see `stand_ins.rs`.
// The engine looks any other trap up in the prototype, and finds none, so it does as the row would.

Object.create(new Proxy({}, { get: __roost.useWholeRows }), { get: { value: __roost.useMember } });
