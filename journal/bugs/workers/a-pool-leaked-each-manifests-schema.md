# A pool leaked each manifest's schema

Date: 2027-01-10. Area: workers. Status: fixed.

**Found** in a soak of 47 minutes. With 16 quiet tables a pool's live heap grew by 19 MiB a minute.

**Cause.** The collector read each manifest with Avro's global `GenericData`, which caches a reader for each schema. The keys are weak, but the values hold them. Without the fast reader, a cache of the thread does the same.

**Fix.** `SelfContainedReader` uses neither cache. Kafka's two Avro readers keep their own too.

**The second jump was no leak.** A pool that collected nothing once seemed to go from 28 to 89 MiB. Sampled every 3 s, it did so twice in 190 s, to 86 and 116 MiB, and was back at 30 in the next sample.
The histogram was full of dead iterators, and the pool had logged `GC locker is held; pre-dump GC was skipped` at the first of them. A thread was in native code, so `jcmd` counted the heap without collecting it.
The first guess, that a fold holds many manifests at once, was wrong.

**Test.** `LevelHeapsLongIT` takes the least of three looks, for that reason.
