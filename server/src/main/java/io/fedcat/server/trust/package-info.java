/** With security, which nodes a voter takes for voters. */
package io.fedcat.server.trust;
