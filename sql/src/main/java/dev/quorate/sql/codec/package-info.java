/**
 * The stored forms of values: order-preserving index keys, and rows.
 *
 * <p>Both are disk formats. A row starts with its format version, which also versions the keys of
 * its table. Codecs are immutable and may be shared by threads.
 */
package dev.quorate.sql.codec;
