# A step of the clock cut processes off from Kafka

Date: 2027-01-06. Area: stores. Status: fixed. Ids: E35.

Bug E35. Found by an independent test of clocks.

**How it showed.** The clock of a pool and a SQL server stepped back by 50 minutes while Kafka was down. Kafka came back, and both went on waiting.

**Cause.** Kafka's clients time their back-offs and deadlines by the wall clock.

**Fix.** `ClockSteps` notices a step back of 2 s or more, and `Clients` then replaces its clients. Reads and admin requests go on with the new ones. A send cannot safely be repeated, so it gets 30 s to end and then fails.
The connections that fedcat makes itself have a clock that never steps.

**Test.** `KafkaLongIT.callsOutlastAStepOfTheClockWhileTheBrokerIsDown`, which needs libfaketime.

**Cost.** One thread in a process that has a Kafka log open, and new connections after each step. Not measured.
