# The loss of the holds' topic let a collector trim another table's rows

Date: 2027-01-06. Area: stores. Status: fixed. Ids: A13.

Bug A13. Found by an independent test of the stores.

**How it showed.** A log had three replicas, and its holds' topic one. That broker got a new disk, and one table's collector trimmed rows that another still showed.
Deleting the topic did the same. A topic that an operator had created with default settings stopped all publishers once its retention had passed.

**Cause.** `TopicBoard` created the topic with the brokers' defaults, made it again whenever it was missing, and never looked at its settings.

**Fix.** It is created with the log's replicas and `min.insync.replicas`, and without unclean elections. While it has fewer replicas than the log, nothing is trimmed. Every use
requires `cleanup.policy=compact` and its first records. Only a table that has never published may create it; others fail and say how to go on.

A new table can still create a deleted topic again. Collectors [now notice that](a-new-table-made-the-holds-topic-again.md).

**Test.** `TopicChangesLongIT.theHoldsAreAsWellReplicatedAsTheLogOrNothingIsTrimmed` and `KafkaLongIT.holdsThatAreGoneAreNotMadeAgainAndNothingIsTrimmed`.

**Cost.** An existing holds' topic with too few replicas stops trimming until it is reassigned. Its users need DescribeConfigs on it. Each use takes three more requests.
