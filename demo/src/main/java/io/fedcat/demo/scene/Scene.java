package io.fedcat.demo.scene;

/** One failure, staged and told. It returns only once it has seen all that it tells of. */
public interface Scene {
    String title();

    /** @throws io.fedcat.demo.stage.DemoFailure if the system does not do what it promises, or not in time */
    void play(World world);
}
