/** The node as a process: its configuration file, its heap, what it takes from the machine, and how it halts. */
package io.fedcat.server.process;
