# The rest kept an excluded field in a list

Date: 2027-01-10. Area: stores. Status: fixed.

**How it showed.** With `known_fields: [items.email]`, `record_rest()` kept each `email` in `{"items": [{"email": ...}]}`.

**Cause.** A list was copied as it was written.

**Fix.** The objects in a list lose what is left out, at any depth.

**Test.** `RecordRestTest`, on generated records.

**Cost.** Those objects lose their white space.
