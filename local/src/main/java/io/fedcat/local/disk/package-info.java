/** Makes a node's disk slow, or makes it hang, from outside the node's own code and with nothing but a JDK. */
package io.fedcat.local.disk;
