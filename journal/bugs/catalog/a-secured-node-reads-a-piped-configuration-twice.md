# A secured node reads a piped configuration twice

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: catalog/30.

Found by an independent test of the nodes. It shows on 59b5f621 too.

**How it shows.** A secured voter with `--config <(envsubst < node.yaml)` exits with "malformed: expected an object; found nothing".

**Cause.** It reads the file again, to follow its replicas and peers.

**Fix.** `ConfigFile` reads again only a regular file. What a pipe gave at the start stays in force. A sole voter that adds another had the same mistake, also without security.

**Test.** `ClusterCommandsIT.aSecuredServerRunsFromAPipe`.
