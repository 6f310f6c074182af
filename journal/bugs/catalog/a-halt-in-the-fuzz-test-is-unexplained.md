# A halt in the fuzz test is still unexplained

Date: 2027-01-06. Area: catalog. Status: open. Ids: D17.

Bug D17, which stays open. Found by a run of the tests on a machine with a load of over 100.

**How it showed.** The node inside `HttpFuzzTest`'s JVM halted once, and its reason was lost with Surefire's buffer. `LiveNode` has written standard error unbuffered since then.

**What we tried.** We read the test and `ServerMain`. A node halts when any thread of its JVM dies of an exception, and in this test that includes the threads of the fuzzer and of the test's libraries.
So the halt need not have been the node's fault. That is a guess, and we changed nothing on it. The next halt will print its reason.

On 2027-01-09 the class ran once on a quarter of one core, and passed.
We also suspected the node's shutdown hook. Six nodes were told to stop, and then frozen for 18 s, each from another moment on. None halted.
