package io.fedcat.catalog.simulation;

/** One turn of the simulation. Its details follow from the seed and the state, so any list of actions can be run. */
record Action(Kind kind, long seed) {
    enum Kind {
        PUBLISH(20),
        CORRECT(10),
        SEAL(2),
        HAND_OFF(20),
        FOLD(6),
        ALTER(14),
        ADD_LANE(1),
        ATTACH(2),
        DETACH(2),
        DROP(1),
        COMMIT_WAITING(25),
        CLAIM(5),
        PIN(3),
        TICK(5),
        RETRY(3),
        RESTORE(2),
        COLLECT(2),
        COMMIT_ELSEWHERE(1),
        NONSENSE(3);

        final int weight;

        Kind(int weight) {
            this.weight = weight;
        }
    }
}
