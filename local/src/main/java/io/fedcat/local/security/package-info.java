/** Makes what a secured cluster starts with: an authority, its nodes' certificates and the operator's key. */
package io.fedcat.local.security;
