/** Real Kafka, PostgreSQL and S3 servers on this machine, from Maven artifacts that are fetched on first use. */
package io.fedcat.local.stores;
