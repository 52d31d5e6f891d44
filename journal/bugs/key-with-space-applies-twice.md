# A key that ends in a space applied twice

Report: `clients/key-with-space-applies-twice`. Found by the model tester of the clients.

- **How it showed.** One call under the key `order-7  ` went by HTTP/2 and then by HTTP/1.1, and the cart had two tickets.
- **Cause.** HTTP/1.1 drops the padding of a header. HTTP/2 and the WebSocket keep it, and the node took the key as it came.
- **Fix.** The owner names a key without the spaces and tabs round it, and also looks for the text as it came, which finds records from before. A key of padding alone is a 400.
- **Test.** `padded_keys` in `roost-node`, with a key across the upgrade.
- **Dropped.** Trimming at the gateway, where the report points. The owner would no longer see the old spelling, so a repeat of a write from before would apply again.
  Trimming at the owner at once fails too: after a failover, an owner of the last release would look only for the padded name.
- **Cost.** The fix waits for `finish-upgrade`. Keys that differ only in padding are then one key. A padded key stored before it is found only by the same spelling.
