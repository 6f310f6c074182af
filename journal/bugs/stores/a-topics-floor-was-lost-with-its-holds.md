# A topic's floor was lost with its holds

Date: 2027-01-09. Area: stores. Status: fixed.

Found by reading the code.

**How it showed.** If the holds were lost between a collector's last reading and its trim, a table that joined published records which were then deleted.

**Cause.** Only the holds' topic had the floor.

**Fix.** The roster's topic has a copy, under keys that earlier releases pass over. If both are lost in that time, the topic looks like a new one, and Kafka's deletion takes no condition. That part has no fix.

**Test.** `KafkaLongIT.aTableLearnsOfATrimUnderWayThoughTheHoldsAreLost`.

**Cost.** Each reading of the holds also reads the roster's topic.
