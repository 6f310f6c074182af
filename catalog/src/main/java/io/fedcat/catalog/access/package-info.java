/** Keys and grants, and the checks that a request passes before the rules of a commit see it. */
package io.fedcat.catalog.access;
