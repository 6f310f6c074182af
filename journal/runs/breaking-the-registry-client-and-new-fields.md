# Breaking the registry client and new fields

Date: 2027-01-10. Area: stores. Status: open. Ids: outside/66, outside/67, outside/68, outside/69.

The broker and the node were real, and the registry a stand-in.

| Tried | Result |
|---|---|
| A subject's versions refused with 401, 403, 404, 405 and 501 | A renamed Protobuf field was null. [Fixed](../bugs/stores/refused-versions-made-a-renamed-field-null.md) |
| 2,000 generated JSON records with fields that are left out | `record_rest()` kept them in lists. [Fixed](../bugs/stores/the-rest-kept-an-excluded-field-in-a-list.md). Objects, dotted keys and escapes held |
| The health and the activity, asked of a node with the levels 17, 18 and none | Only level 17 [gets no `incomplete`](../bugs/catalog/an-earlier-client-could-not-parse-the-health.md) |
| A float that is promoted to a double | It rounds, `outside/66`. Refusing it when it is read would also fail the records that earlier releases have published |
| Dropping the column of a map's key | The map is added with that key, `outside/67`. The catalog would have to keep the digests of a dropped path's parents |
| An Avro alias in a later version, behind a gateway | Null, `outside/68`. Waiting would stop every Avro topic there that has ever gained a field |
| One new key in 30,000 records | It is not named, `outside/69` |

Not tried: several publishers that add columns, a pool's key on other changes, `record_rest()` under caches, `verify` and restores, and lag together with contexts.
