# Any reader's pin stopped all collection

Date: 2027-01-06. Area: security. Status: fixed. Ids: C10.

Bug C10. Found by an independent test of security.

**How it showed.** A principal with `read` on one name that no table had took a pin for a day. Another tenant's dropped table was not freed, even after that grant was removed.

**Cause.** There is one horizon, and any reader could hold it for as long as it went on renewing.

**Fix.** Whoever may not read all tables can hold the horizon for [`max_tenant_pin_ms`](../../../docs/security.md#pins), by default six hours. Each such pin has a deadline, which later pins of its version inherit. Both clients go on renewing after the refusal, and `fedcat grant remove` names the principal's live pins. A horizon for each namespace would break the promise that any version from the horizon on can be read. Ending pins with their grant would break the promise of their lifetime.

**Test.** `TenantPinsTest`.

**Cost.** A tenant's job of over six hours needs a pin from a reader of `*`, or a higher setting. A tenant can still delay all collection by those six hours. Ticks, the voters' health reports and each pin in a snapshot carry one more number.
