# A repeated `override_id` set a removed override again

Found by an independent model test of the registry, in 3 of 3 runs. The override record kept the last 1,024 IDs, and the promise has no such limit.

## Options

- A longer list only moves the limit, and every relay receives the whole record at each change.
- Refusing an old ID needs its age, which a random ID does not have.
- Chosen: a hash leaves the record only after it has become a key of the store. Once the record is full, a request first looks up its key.

## Cost

From the 1,024th request with an ID, each takes one more store transaction and leaves a key of 45 bytes. A backup has only the record, so a restore forgets the older IDs.
A relay that was down for a removal and 1,024 later requests still sets its direct override again. Both fail closed.

The work also showed that the response's `is_set` came from the request's method, so a repetition without an effect said `true`. It now is the resulting state.

Test: `tests/regressions/overrides/override_id_forgotten.py`.
