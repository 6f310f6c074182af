# A saved commit was reported as `forbidden`

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: B27.

Bug B27. Found by an independent test of suspected weaknesses.

**How it showed.** A read replica forwarded a commit, and lost the reply with its link. The sender's grant was removed just then. The replica answered 403, which says that the commit had no effect.

**Cause.** `Resend` sent the write again by itself, and passed on the error of the last attempt as if it had been the only one.

**Fix.** Once a node has tried a write twice, any error is `unavailable`, which leaves the write in doubt. The client then asks again under the same id.

**Test.** `ResendTest`. The script that showed the bug now ends with an unknown outcome in all ten tries.

**Cost.** A write that is denied or refused for overload during a change of leader is first answered `unavailable`.
