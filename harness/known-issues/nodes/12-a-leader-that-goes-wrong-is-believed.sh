#!/usr/bin/env bash
# A planted bug makes the leader save a commit that the other voters refuse. Its client must be told nothing of that commit.
# The bug is planted by a Java agent among the acceptance tests, so this runs one of those.
output=$(./mvnw --batch-mode -Dquick verify -pl acceptance -am -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false \
  -Dit.test='DivergenceIT#aLeaderThatGoesWrongWhileItRunsTellsNobody' -Dknown.issue=N150 2>&1)
if grep --quiet 'Tests run: 1, Failures: 1' <<<"$output"; then
  echo "BUG: the leader showed a commit that the other voters had refused"
  exit 1
elif grep --quiet 'Tests run: 1, Failures: 0, Errors: 0, Skipped: 0' <<<"$output"; then
  echo "CORRECT: it stopped before it told anybody"
  exit 0
fi
tail -n 30 <<<"$output"
exit 2
