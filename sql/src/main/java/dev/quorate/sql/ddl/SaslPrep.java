package dev.quorate.sql.ddl;

import com.ongres.stringprep.Tables;
import java.text.Normalizer;
import java.util.Arrays;

/**
 * SASLprep (RFC 4013) as libpq applies it, since both ends must derive their keys from the same
 * bytes. libpq checks the characters before it normalizes them, where the RFC checks them
 * afterwards, and it uses a password that fails a check unchanged.
 */
final class SaslPrep {
  private SaslPrep() {}

  static String preparePassword(String password) {
    int[] mapped =
        password
            .codePoints()
            .map(codePoint -> Tables.prohibitionNonAsciiSpace(codePoint) ? ' ' : codePoint)
            .filter(codePoint -> !Tables.mapToNothing(codePoint))
            .toArray();
    if (mapped.length == 0
        || Arrays.stream(mapped).anyMatch(SaslPrep::isProhibited)
        || !hasValidDirection(mapped)) {
      return password;
    }
    return Normalizer.normalize(new String(mapped, 0, mapped.length), Normalizer.Form.NFKC);
  }

  private static boolean isProhibited(int codePoint) {
    return Tables.unassignedCodePoints(codePoint)
        || Tables.prohibitionAsciiControl(codePoint)
        || Tables.prohibitionNonAsciiControl(codePoint)
        || Tables.prohibitionPrivateUse(codePoint)
        || Tables.prohibitionNonCharacterCodePoints(codePoint)
        || Tables.prohibitionSurrogateCodes(codePoint)
        || Tables.prohibitionInappropriatePlainText(codePoint)
        || Tables.prohibitionInappropriateCanonicalRepresentation(codePoint)
        || Tables.prohibitionChangeDisplayProperties(codePoint)
        || Tables.prohibitionTaggingCharacters(codePoint);
  }

  /** Applies the rules of section 6 of RFC 3454. */
  private static boolean hasValidDirection(int[] codePoints) {
    return Arrays.stream(codePoints).noneMatch(Tables::bidirectionalPropertyRorAL)
        || (Arrays.stream(codePoints).noneMatch(Tables::bidirectionalPropertyL)
            && Tables.bidirectionalPropertyRorAL(codePoints[0])
            && Tables.bidirectionalPropertyRorAL(codePoints[codePoints.length - 1]));
  }
}
