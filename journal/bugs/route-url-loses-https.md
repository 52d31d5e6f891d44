# Over HTTPS and HTTP/1.1, a route's URL began with `http://`

Found by a model tester, whose part was the assumptions that Roost makes of libraries and protocols.

**How it showed.** A redirect that was built from `request.url` sent the client, with its ticket, in the clear.

**Cause.** The scheme came from the request's target, and in HTTP/1.1 that is only a path. Over HTTP/2 the route had no `host` header instead.

**Fix.** One function tells a route how its request arrived. The scheme is a trusted proxy's `X-Forwarded-Proto`, or else `https` on a node with TLS, or else the target's. `host` is filled in from the target.

**Test.** `a_route_sees_its_host_and_the_scheme_of_its_connection_or_of_a_trusted_proxy`.
