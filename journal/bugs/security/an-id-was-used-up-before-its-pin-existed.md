# An id was used up before its pin existed

Date: 2027-01-09. Area: security. Status: fixed.

Found by reading [the fix for guessed ids](a-principal-used-up-anothers-request-id.md).

**How it showed.** A principal guessed another's id and its renewal or release, and sent that before the pin or claim existed. The owner's own request then got `id_reused`.

**Cause.** Only a forbidden request was kept from counting against others. This one was refused as `unknown_pin` or `claim_ended`.

**Fix.** From level 16 on, a request that names an unknown pin, or a token that is yet to be granted, counts only against its sender.

**Test.** `AccessTest.norBySendingItsRequestBeforeThePinOrClaimExists`. `BudgetTest` had used the renewal of such a token as a request that binds everybody, and now uses token 0.

**Cost.** Such a refusal is final only for its own principal, as `forbidden` is.
