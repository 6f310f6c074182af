# A JWT outlived the key that signed it

Date: 2027-01-07. Area: security. Status: fixed. Ids: N153.

Bug N153. Found by reading, while settling what can be revoked.

**How it showed.** A provider withdraws a signing key, as it must once the key or a JWT has been stolen. New connections were then refused, but an open one kept its rights until its JWT expired. Whoever holds a signing key chooses that time.

**Cause.** A connection's JWT was verified once, and only its expiry was looked at afterwards. And the provider's keys were fetched only when somebody showed a JWT.

**Fix.** A connection remembers which key verified its JWT, and has rights only while that key is among the provider's. A node that has once fetched the keys fetches them again by itself when they are five minutes old.

**Test.** `JwtVerifierTest.anOpenConnectionLosesItsRightsWithTheKeyThatSignedItsJwt`.

**Cost.** One reading of the clock for each request under a JWT. Once the provider has been down for a day, open connections lose their rights, as new ones did already.

## What else can be revoked

- **One JWT** cannot be, short of removing the grants of its subject and its groups, or withdrawing its key. OIDC gives the catalog no word of a single revocation, so the JWT's lifetime is the bound. A list of refused subjects in the catalog would close this, and is not built.
- **A node's key** is revoked by [replacing the authority](../../../docs/security.md#certificates), which ends the open peer connections too. A list of refused certificates in the catalog would not do.
  The thief could still pose as the node to clients, which show their credentials before they can read any list, and as a voter could rewrite the list.
- **A running query** of the SQL server was allowed when its cut was taken, and shows only that cut, which its caller could have had in full by then. `--query-timeout` bounds it. The next query is refused.
