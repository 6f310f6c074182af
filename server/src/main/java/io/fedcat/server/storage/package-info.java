/** The data directory, the files of the log and the term, and what they durably hold. It knows nothing of the library. */
package io.fedcat.server.storage;
