// A page makes too few calls for their cost to matter, so they all stay on HTTP.

export function callSockets(): undefined {}
