/**
 * Assembles a node from the other packages, and supervises it. No other package of the server
 * depends on this one.
 */
package dev.quorate.server.bootstrap;
