# The SQL server handed out its freed memory

Date: 2027-01-06. Area: security. Status: fixed. Ids: C1.

Bug C1. Found by an independent review of security.

**How it showed.** A caller who could read no table bound a binary parameter whose batch described more bytes than it carried. The handle
came back with thousands of values of another caller's table.

**Cause.** Arrow's allocator rounds a size up and clears nothing, and Arrow checks a batch against its buffer's capacity.

**Fix.** Flight reads requests into `RequestMemory`, whose buffers have the exact size, start as zeros, and are never larger than a request
may be. Its total has no limit, since Flight leaks the bodies of some malformed messages, and one caller could then stop all binding.
Results use another allocator.

**Test.** `SqlServerIT.aParameterCannotReachBeyondTheBytesThatWereSent`.

**Cost.** Each request's body is cleared once. Not measured.
