# A read replica's certificate was sent the operator's key

Date: 2027-01-06. Area: security. Status: fixed. Ids: C22.

Bug C22. Found by an independent test of security, and widened by a review.

**How it showed.** The holder of the certificate of a replica that never ran announced itself to a voter. The operator's next command, given only the voter's address, sent it the operator's key.
A review found that it could also announce itself as the leader, and that other replicas would then pull from it and pass it their callers' credentials.

**Cause.** The voters named whoever announced itself to all clients, and replicas believed any role that a voter passed on. `cluster status` and `node status` dialled such nodes too.

**Fix.** No voter can tell a thief from the replica, so the operator has to say where replicas are.

- A secured voter lists in `Fedcat-Nodes`, and passes on to replicas, only the members that `security.replicas` names, address included. It follows the file.
- A replica believes a voter's role only of the node that it asked, which is one of its `peers` or a voter by a voter's word.
- The two commands get a replica's status from `/v1/nodes`, for which a node asks over the peer port, without a credential.

A named replica still sees its callers' credentials, so whoever has both its key and its address does too. Ending that takes credentials that cannot be replayed.

**Test.** `NodeDirectoryTest.clientsAreSentOnlyToTheReplicasThatTheOperatorNamedAndOnlyAtThoseAddresses` and `aReplicaTakesNoOtherReplicaForAVoter`, `CertificatesIT.clientsAreSentToAReadReplicaOnlyWhileTheVotersFileNamesIt`, `UntrustedReplicaTest`.

**Cost.** On a secured cluster a replica gets no readers until it is named, also after an upgrade. An earlier release refuses a file with the new setting. No protocol changes.
