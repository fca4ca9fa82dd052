package dev.quorate.sql.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives copies of objects new OIDs and storage IDs. It works on their JSON, in which the name of a
 * field tells that it holds an ID, so it covers every kind of object.
 */
public final class IdTranslator {
  private static final Pattern ID_FIELD = Pattern.compile("oid|.*Oids?|storageId");

  /** These hold a type as its OID, its modifier and possibly its collation. */
  private static final Set<String> TYPE_FIELDS = Set.of("type", "baseType", "subtype");

  /** Matches a stored call, or else quoted text, so that no call is found within that. */
  private static final Pattern CALL_OR_QUOTED_TEXT =
      Pattern.compile("\\b" + RoutineCalls.STORED_CALL + "(?=\\.)|'[^']*+'|\"[^\"]*+\"");

  private final Map<Integer, Integer> newIdsByOld = new HashMap<>();

  /** Allocates the new IDs in the order of the old ones, on which the order of objects depends. */
  public IdTranslator(List<CatalogObject> objects, IntSupplier allocator) {
    Set<Integer> ids = new TreeSet<>();
    objects.forEach(object -> collectIds(object, ids));
    ids.forEach(id -> newIdsByOld.put(id, allocator.getAsInt()));
    for (CatalogObject object : objects) {
      if (object instanceof Relation relation && relation.hasRowType()) {
        newIdsByOld.put(
            relation.oid() ^ Relation.ARRAY_OID_BIT,
            translateId(relation.oid()) ^ Relation.ARRAY_OID_BIT);
      }
    }
  }

  /** The labels of an enum keep their OIDs, which rows store. */
  private static void collectIds(CatalogObject object, Set<Integer> ids) {
    ids.add(object.oid());
    switch (object) {
      case Table table -> {
        ids.addAll(TemporaryObjects.listOids(table));
        ids.add(table.storageId());
        table.indexes().forEach(index -> ids.add(index.storageId()));
      }
      case Sequence sequence -> ids.add(sequence.storageId());
      case UserType type -> {
        ids.add(type.arrayOid());
        if (type instanceof DomainType domain) {
          domain.checks().forEach(check -> ids.add(check.oid()));
        }
      }
      default -> {}
    }
    ids.remove(0);
  }

  /** Returns {@code id} itself if it is not that of a copied object. */
  public int translateId(int id) {
    return newIdsByOld.getOrDefault(id, id);
  }

  /** Returns the copy of {@code object}. {@code types} is the catalog that it is to be put in. */
  public CatalogObject translateObject(CatalogObject object, Catalog types) {
    CatalogObject copy =
        CatalogCodec.fromTree(
            translateNode("", CatalogCodec.toTree(object)), object.getClass(), types);
    // The name of a hidden view has the OID of the object that it is a part of.
    if (copy instanceof ViewDefinition view && view.isHidden()) {
      int ownerOid = translateId(view.getVisibleOid());
      return view.isPolicyCondition() ? view.asConditionOf(ownerOid) : view.asQueryOf(ownerOid);
    }
    return copy;
  }

  private JsonNode translateNode(String field, JsonNode node) {
    boolean holdsIds = ID_FIELD.matcher(field).matches();
    return switch (node) {
      case IntNode number when holdsIds -> IntNode.valueOf(translateId(number.intValue()));
      case TextNode text -> TextNode.valueOf(translateCalls(text.textValue()));
      case ArrayNode type when TYPE_FIELDS.contains(field) -> {
        type.set(0, translateId(type.get(0).intValue()));
        yield type;
      }
      case ArrayNode array ->
          array
              .arrayNode()
              .addAll(array.valueStream().map(element -> translateNode(field, element)).toList());
      case ObjectNode object -> {
        ObjectNode copy = object.objectNode();
        object.forEachEntry((name, value) ->
            copy.set(
                holdsIds ? Integer.toString(translateId(Integer.parseInt(name))) : name,
                translateNode(holdsIds ? field : name, value)));
        yield copy;
      }
      default -> node;
    };
  }

  private String translateCalls(String text) {
    return CALL_OR_QUOTED_TEXT
        .matcher(text)
        .replaceAll(match ->
            Optional.ofNullable(match.group(1))
                .map(digits -> newIdsByOld.get((int) Long.parseLong(digits)))
                .map(oid -> RoutineDefinition.STORED_QUALIFIER_PREFIX + oid)
                .orElseGet(() -> Matcher.quoteReplacement(match.group())));
  }
}
