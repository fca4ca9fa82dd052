package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.function.BundledExtension;
import java.util.Objects;

/** The rows that describe extensions. */
final class ExtensionRows {
  private ExtensionRows() {}

  static void writeInstalled(Catalog catalog, CatalogRowBuilder rows) {
    for (InstalledExtension extension : catalog.list(InstalledExtension.class)) {
      rows.addRow()
          .set("oid", extension.oid())
          .set("extname", extension.name())
          .set("extowner", extension.ownerOid())
          .set("extnamespace", extension.schemaOid())
          .set("extrelocatable", false)
          .set(
              "extversion",
              Objects.requireNonNull(BundledExtension.find(extension.name())).getVersion());
    }
  }

  static void writeAvailable(Catalog catalog, CatalogRowBuilder rows) {
    for (BundledExtension extension : BundledExtension.values()) {
      rows.addRow()
          .set("name", extension.getExtensionName())
          .set("default_version", extension.getVersion())
          .set(
              "installed_version",
              catalog.findExtension(extension.getExtensionName()) == null
                  ? null
                  : extension.getVersion());
    }
  }
}
