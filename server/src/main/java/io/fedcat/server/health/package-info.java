/**
 * Works around voters that are only partly broken: a disk that has stalled, or a link that is cut while other links work.
 * Nothing here bears on safety. Its decisions only drop or reroute messages, which the network may do at any time.
 */
package io.fedcat.server.health;
