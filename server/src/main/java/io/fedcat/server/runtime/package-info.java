/** How busy this node's cores are, and how its threads share them. None of it bears on what is answered. */
package io.fedcat.server.runtime;
