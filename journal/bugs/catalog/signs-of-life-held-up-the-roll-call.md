# A replica's certificate could hold up the roll call

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N115.

Bug N115, which the fix of D10 caused. Found by an independent test of that fix.

**How it showed.** The holder of a replica's certificate answered a question about its status with nothing but signs of life. `/v1/nodes` then never answered.

**Cause.** Signs of life put off every call's timeout, so that a slow link can finish a large message.

**Fix.** They do not put off a question about a status, whose answer is small.

**Test.** `PeersTest.signsOfLifeDoNotHoldUpAQuestionAboutAStatus`.

**Cost.** None.
