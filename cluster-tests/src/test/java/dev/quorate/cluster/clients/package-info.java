/**
 * Unmodified PostgreSQL clients against a five-node cluster. Each small application runs against
 * real PostgreSQL too, and both runs must produce the same output.
 */
package dev.quorate.cluster.clients;
