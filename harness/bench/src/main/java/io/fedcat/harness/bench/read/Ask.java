package io.fedcat.harness.bench.read;

import io.fedcat.harness.bench.schedule.TablePlan;

/** One cut of the schedule. */
record Ask(long intendedAt, int client, TablePlan table, boolean oneShot, boolean cold, boolean held) {}
