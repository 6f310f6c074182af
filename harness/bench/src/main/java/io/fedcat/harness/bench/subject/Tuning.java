package io.fedcat.harness.bench.subject;

/**
 * The settings that put fedcat and the systems that it is compared with on equal terms.
 *
 * @param quickFailover whether etcd and ZooKeeper detect failures and hedge requests as early as fedcat always does
 * @param threadPinning whether fedcat's nodes pin their event loops and shorten their time slices, which no other
 *     system here does
 * @param thinReaders whether nine in ten readers are thin ones, which only fedcat has
 */
public record Tuning(boolean quickFailover, boolean threadPinning, boolean thinReaders) {}
